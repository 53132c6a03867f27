package io.github.waypointcache.grpc;

import io.github.waypointcache.Incoming;
import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.List;
import java.util.Set;

/**
 * Runs each call's handler in its caller's session, and sends the token back. A call with a damaged token fails with
 * INVALID_ARGUMENT, as does one with none, unless it is for an entry point.
 *
 * <p>The token leaves with the first message of the response. The session's calls then fail with ANSWERED.
 */
public final class WaypointServerInterceptor implements ServerInterceptor {
  private final Set<String> entryPoints;

  /**
   * Makes an interceptor.
   *
   * @param entryPoints where a task may begin: methods, as in {@code shop.Search/Find}, or whole services, as in
   *     {@code grpc.health.v1.Health}
   */
  public WaypointServerInterceptor(String... entryPoints) {
    this.entryPoints = Set.copyOf(List.of(entryPoints));
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(ServerCall<Q, A> call, Metadata headers,
      ServerCallHandler<Q, A> next) {
    String method = call.getMethodDescriptor().getFullMethodName();
    boolean entryPoint = entryPoints.contains(method) || entryPoints.contains(method.replaceFirst("/[^/]*$", ""));
    Incoming incoming;
    try {
      incoming = Incoming.accept(Tokens.in(headers), entryPoint);
    } catch (WaypointException e) {
      call.close(Status.INVALID_ARGUMENT.withDescription(method + ": " + e.getMessage()), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    Answer<Q, A> answer = new Answer<>(call, incoming);
    Listening<Q> listening = new Listening<>(answer);
    listening.handle(() -> listening.handler = next.startCall(answer, headers));
    return listening;
  }

  private static final class Answer<Q, A> extends SimpleForwardingServerCall<Q, A> {
    private final Incoming incoming;
    private volatile boolean begun;
    private volatile boolean closed;

    Answer(ServerCall<Q, A> call, Incoming incoming) {
      super(call);
      this.incoming = incoming;
    }

    @Override
    public void sendHeaders(Metadata headers) {
      Tokens.replace(headers, incoming.replyToken());
      incoming.headerSent();
      begun = true;
      super.sendHeaders(headers);
    }

    @Override
    public void sendMessage(A message) {
      if (begun) {
        incoming.checkCovered();
      }
      super.sendMessage(message);
    }

    @Override
    public void close(Status status, Metadata trailers) {
      Tokens.replace(trailers, incoming.replyToken());
      incoming.headerSent();
      closed = true;
      super.close(status, trailers);
    }
  }

  private static final class Listening<Q> extends ServerCall.Listener<Q> {
    private final Answer<Q, ?> answer;
    private final Session session;
    private ServerCall.Listener<Q> handler;

    Listening(Answer<Q, ?> answer) {
      this.answer = answer;
      session = answer.incoming.session();
    }

    @Override
    public void onMessage(Q message) {
      answer.incoming.bodyRead();
      handle(() -> handler.onMessage(message));
    }

    @Override
    public void onHalfClose() {
      answer.incoming.bodyRead();
      handle(handler::onHalfClose);
    }

    @Override
    public void onReady() {
      handle(handler::onReady);
    }

    @Override
    public void onCancel() {
      session.run(handler::onCancel);
    }

    @Override
    public void onComplete() {
      session.run(handler::onComplete);
    }

    /** A handler that throws may have written, and gRPC would end its call with no token. */
    void handle(Runnable event) {
      try {
        session.run(event);
      } catch (RuntimeException e) {
        if (!answer.closed) {
          answer.close(Status.UNKNOWN.withCause(e), new Metadata());
        }
        throw e;
      }
    }
  }
}
