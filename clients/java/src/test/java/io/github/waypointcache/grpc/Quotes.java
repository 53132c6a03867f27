package io.github.waypointcache.grpc;

import io.github.waypointcache.Cache;
import io.github.waypointcache.Codec;
import io.github.waypointcache.support.Cluster;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;

/**
 * The service that grpc_test.go puts between two of Go's. It takes a node's address and the port of its callee, prints
 * its own port, and runs until its input closes.
 */
public final class Quotes {
  private Quotes() {}

  public static void main(String[] args) throws IOException {
    Cache<String> cache = Cluster.builder(args[0]).connect().cache(Codec.STRINGS);
    Channel pricing = NettyChannelBuilder.forAddress(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[1])))
        .usePlaintext().intercept(new WaypointClientInterceptor()).build();
    ServerServiceDefinition service = ServerServiceDefinition.builder("shop.Quotes")
        .addMethod(Text.method(MethodType.UNARY, "shop.Quotes/Quote"), ServerCalls.asyncUnaryCall((key, reply) -> {
          reply.onNext(quote(cache, pricing, key));
          reply.onCompleted();
        })).build();
    Server server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
        .addService(service).intercept(new WaypointServerInterceptor()).build().start();
    System.out.println(server.getPort());
    System.in.transferTo(OutputStream.nullOutputStream());
    System.exit(0);
  }

  /** Reads the key, has the callee stream its changes, reads it at the last, and then sets it. */
  private static String quote(Cache<String> cache, Channel pricing, String key) {
    StringBuilder seen = new StringBuilder(cache.get(key).orElse("nil"));
    var discounts = Text.method(MethodType.SERVER_STREAMING, "shop.Pricing/Discount");
    ClientCalls.blockingServerStreamingCall(pricing, discounts, CallOptions.DEFAULT, key).forEachRemaining(message -> {
      String fare = cache.get(key).orElse("nil");
      seen.append(message.equals("last") ? " " + fare : "");
    });
    cache.set(key, "quoted", Cache.NO_TTL);
    return seen.toString();
  }
}
