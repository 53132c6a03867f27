package io.github.waypointcache.grpc;

import io.github.waypointcache.Outgoing;
import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a session's token with each call, merges the one that comes back, and runs the call's listener in that session.
 *
 * <p>A call that succeeds with no token coming back fails with FAILED_PRECONDITION, whose cause is a
 * {@link WaypointException}. So does one that streams its requests, if its session uses the cache before the last.
 */
public final class WaypointClientInterceptor implements ClientInterceptor {
  /** Gives a call its session by hand, as in {@code stub.withOption(SESSION, session)}. The default is the thread's. */
  public static final CallOptions.Key<Session> SESSION = CallOptions.Key.create("waypoint-session");

  /** Makes an interceptor, which any number of channels may share. */
  public WaypointClientInterceptor() {}

  @Override
  public <Q, A> ClientCall<Q, A> interceptCall(MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
    Session given = options.getOption(SESSION);
    Session session = given == null ? Session.current() : given;
    return new Carrying<>(next.newCall(method, options), method.getType(), session);
  }

  private static final class Carrying<Q, A> extends SimpleForwardingClientCall<Q, A> {
    private final MethodDescriptor.MethodType type;
    private final Session session;
    private Outgoing outgoing;
    private volatile WaypointException failure;

    Carrying(ClientCall<Q, A> call, MethodDescriptor.MethodType type, Session session) {
      super(call);
      this.type = type;
      this.session = session;
    }

    @Override
    public void start(Listener<A> listener, Metadata headers) {
      outgoing = new Outgoing(session, Tokens.in(headers));
      Tokens.replace(headers, outgoing.token());
      super.start(new Merging(listener), headers);
    }

    @Override
    public void sendMessage(Q message) {
      if (type.clientSendsOneMessage() || passes(outgoing::checkCovered)) {
        super.sendMessage(message);
      }
    }

    @Override
    public void halfClose() {
      if (type.clientSendsOneMessage() || passes(outgoing::checkCovered)) {
        super.halfClose();
      }
    }

    /** Ends the call if a check fails. */
    private boolean passes(Runnable check) {
      if (failure == null) {
        try {
          check.run();
        } catch (WaypointException e) {
          failure = e;
          cancel(e.getMessage(), e);
        }
      }
      return failure == null;
    }

    private final class Merging extends Listener<A> {
      private final Listener<A> listener;
      /** A lone reply waits for the trailer, which may be all that has its token. */
      private final List<A> held = new ArrayList<>(1);

      Merging(Listener<A> listener) {
        this.listener = listener;
      }

      @Override
      public void onHeaders(Metadata headers) {
        if (passes(() -> outgoing.merge(Tokens.in(headers)))) {
          session.run(() -> listener.onHeaders(headers));
        }
      }

      @Override
      public void onMessage(A message) {
        if (type.serverSendsOneMessage()) {
          held.add(message);
        } else if (passes(outgoing::requireToken)) {
          outgoing.bodyRead();
          session.run(() -> listener.onMessage(message));
        }
      }

      @Override
      public void onReady() {
        session.run(listener::onReady);
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        List<String> tokens = Tokens.in(trailers);
        if (tokens.isEmpty()) {
          outgoing.bodyRead();
        }
        passes(() -> outgoing.merge(tokens));
        if (status.isOk()) {
          passes(outgoing::requireToken);
        }
        session.run(() -> listener.onClose(deliver(status), trailers));
      }

      /** Hands on any reply that has waited, and returns how the call ends. */
      private Status deliver(Status status) {
        if (failure != null) {
          return Status.FAILED_PRECONDITION.withDescription(failure.getMessage()).withCause(failure);
        }
        try {
          held.forEach(listener::onMessage);
          return status;
        } catch (RuntimeException e) {
          return Status.CANCELLED.withDescription("Failed to read message.").withCause(e);
        }
      }
    }
  }
}
