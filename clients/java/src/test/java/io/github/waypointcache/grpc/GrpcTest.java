package io.github.waypointcache.grpc;

import static io.github.waypointcache.Cache.NO_TTL;
import static io.github.waypointcache.support.Cluster.assertFails;
import static io.github.waypointcache.support.Cluster.east;
import static io.github.waypointcache.support.Cluster.west;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException;
import io.github.waypointcache.WaypointException.Code;
import io.github.waypointcache.support.Cluster;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The service is in the east, and its caller in the west. */
class GrpcTest {
  private final Session session = new Session();
  private final CallOptions inSession = CallOptions.DEFAULT.withOption(WaypointClientInterceptor.SESSION, session);
  private final String key = Cluster.newKey();
  private MethodDescriptor<String, String> method;
  private Server server;
  private ManagedChannel plain;
  private Channel channel;

  @BeforeEach
  void needCluster() {
    east();
  }

  @AfterEach
  void stop() {
    if (server != null) {
      plain.shutdownNow();
      server.shutdownNow();
    }
  }

  @Test
  void aTokenGoesThereAndBack() throws IOException {
    serve(MethodType.UNARY, ServerCalls.asyncUnaryCall((request, reply) -> {
      String old = east().get(key).orElse("nil");
      east().set(key, "399", NO_TTL);
      end(reply, old);
    }), new WaypointServerInterceptor());
    session.run(() -> {
      west().set(key, "480", NO_TTL);
      assertEquals("480", ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, "go"));
      assertEquals(Optional.of("399"), west().get(key));
    });
  }

  @Test
  void anObserverRunsInTheSessionAndSeesTheCalleesWrite() throws IOException {
    serve(MethodType.UNARY, ServerCalls.asyncUnaryCall((request, reply) -> {
      east().set(key, "399", NO_TTL);
      end(reply, "done");
    }), new WaypointServerInterceptor());
    List<String> seen = new ArrayList<>();
    Observer observer = new Observer(reply -> seen.add(west().get(key).orElse("nil")));
    ClientCalls.asyncUnaryCall(channel.newCall(method, inSession), "go", observer);
    observer.ended.join();
    assertEquals(List.of("399"), seen);
  }

  @Test
  void aHandlerThatThrowsStillSendsItsToken() throws IOException {
    serve(MethodType.UNARY, ServerCalls.asyncUnaryCall((request, reply) -> {
      east().set(key, "399", NO_TTL);
      throw new IllegalStateException("as the test has it");
    }), new WaypointServerInterceptor());
    assertThrows(StatusRuntimeException.class, () -> ClientCalls.blockingUnaryCall(channel, method, inSession, "go"));
    assertEquals(Optional.of("399"), west().using(session).get(key));
  }

  @Test
  void aStreamsCallsFailAfterItsFirstMessage() throws IOException {
    serve(MethodType.SERVER_STREAMING, ServerCalls.asyncServerStreamingCall((request, replies) -> {
      east().set(key, "399", NO_TTL);
      replies.onNext("first");
      end(replies, assertThrows(WaypointException.class, () -> east().delete(key)).code().name());
    }), new WaypointServerInterceptor());
    List<String> seen = new ArrayList<>();
    ClientCalls.blockingServerStreamingCall(channel, method, inSession, "go")
        .forEachRemaining(reply -> seen.add(reply + " " + west().using(session).get(key).orElse("nil")));
    assertEquals(List.of("first 399", "ANSWERED 399"), seen);
  }

  @Test
  void streamedRequestsEndIfTheirSessionUsesTheCache() throws IOException {
    List<String> heard = new ArrayList<>();
    serve(MethodType.CLIENT_STREAMING, ServerCalls.asyncClientStreamingCall(reply -> new Observer(heard::add)),
        new WaypointServerInterceptor());
    Observer reply = new Observer(heard::add);
    StreamObserver<String> requests = ClientCalls.asyncClientStreamingCall(channel.newCall(method, inSession), reply);
    west().using(session).set(key, "480", NO_TTL);
    requests.onNext("uncovered");
    assertFails(Code.ANSWERED, reply.ended::join);
    assertEquals(List.of(), heard);
  }

  @Test
  void aServiceWithNoInterceptorIsNoticed() throws IOException {
    serve(MethodType.UNARY, ServerCalls.asyncUnaryCall((request, reply) -> end(reply, "done")));
    assertFails(Code.NOTOKEN, () -> ClientCalls.blockingUnaryCall(channel, method, inSession, "go"));
    assertFails(Code.NOSESSION, () -> ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, "go"));
  }

  @Test
  void aCallWithNoTokenIsRefused() throws IOException {
    serve(MethodType.UNARY, ServerCalls.asyncUnaryCall((request, reply) -> end(reply, "done")),
        new WaypointServerInterceptor());
    assertEquals(Status.Code.INVALID_ARGUMENT, assertThrows(StatusRuntimeException.class,
        () -> ClientCalls.blockingUnaryCall(plain, method, CallOptions.DEFAULT, "go")).getStatus().getCode());
  }

  @Test
  void anEntryPointStartsASession() throws IOException {
    serve(MethodType.UNARY, ServerCalls.asyncUnaryCall((request, reply) -> end(reply, Session.current().export())),
        new WaypointServerInterceptor("shop.Pricing"));
    assertEquals("new", ClientCalls.blockingUnaryCall(plain, method, CallOptions.DEFAULT, "go"));
  }

  private void serve(MethodType type, ServerCallHandler<String, String> handler,
      WaypointServerInterceptor... interceptors)
      throws IOException {
    method = Text.method(type, "shop.Pricing/Quote");
    ServerServiceDefinition service = ServerServiceDefinition.builder("shop.Pricing").addMethod(method, handler)
        .build();
    server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
        .addService(ServerInterceptors.intercept(service, interceptors)).build().start();
    plain = NettyChannelBuilder.forAddress(new InetSocketAddress("127.0.0.1", server.getPort())).usePlaintext().build();
    channel = ClientInterceptors.intercept(plain, new WaypointClientInterceptor());
  }

  private static void end(StreamObserver<String> replies, String last) {
    replies.onNext(last);
    replies.onCompleted();
  }

  private static final class Observer implements StreamObserver<String> {
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final Consumer<String> each;

    Observer(Consumer<String> each) {
      this.each = each;
    }

    @Override
    public void onNext(String message) {
      each.accept(message);
    }

    @Override
    public void onError(Throwable cause) {
      ended.completeExceptionally(cause);
    }

    @Override
    public void onCompleted() {
      ended.complete(null);
    }
  }
}
