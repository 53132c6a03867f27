package io.github.waypointcache.jakarta;

import io.github.waypointcache.Incoming;
import io.github.waypointcache.Scope;
import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException;
import io.github.waypointcache.internal.io.ResponseGuard;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Runs each request in its caller's session, and sends the token back. A request with a damaged token gets 400, as does
 * one with none, unless it is for an entry point.
 *
 * <p>Register it first, with async support, for the dispatcher types REQUEST, ASYNC and ERROR. The token leaves when
 * the response is committed: at a flush, after 64 KiB, or when the handler ends. The session's calls then fail with
 * ANSWERED.
 */
public final class WaypointFilter implements Filter {
  private static final String GUARD = WaypointFilter.class.getName();
  private static final int BUFFER_BYTES = 64 << 10;

  private final Predicate<HttpServletRequest> isEntryPoint;

  /** Makes a filter for a service in which no task begins. */
  public WaypointFilter() {
    this(request -> false);
  }

  /** Makes a filter that starts a new session for a request that has no token, if it is for an entry point. */
  public WaypointFilter(Predicate<HttpServletRequest> isEntryPoint) {
    this.isEntryPoint = Objects.requireNonNull(isEntryPoint);
  }

  /**
   * Returns a request's session, on any thread.
   *
   * @throws WaypointException with NOSESSION if the request has not passed the filter
   */
  public static Session sessionOf(ServletRequest request) {
    ResponseGuard guard = (ResponseGuard) request.getAttribute(GUARD);
    if (guard == null) {
      throw new WaypointException(WaypointException.Code.NOSESSION, "the request has not passed a WaypointFilter");
    }
    return guard.incoming().session();
  }

  @Override
  public void doFilter(ServletRequest in, ServletResponse out, FilterChain chain) throws IOException, ServletException {
    HttpServletRequest request = (HttpServletRequest) in;
    HttpServletResponse response = (HttpServletResponse) out;
    ResponseGuard guard = (ResponseGuard) request.getAttribute(GUARD);
    DispatcherType type = request.getDispatcherType();
    if (guard == null && type == DispatcherType.REQUEST) {
      accept(request, response, chain);
    } else if (guard != null && type == DispatcherType.ASYNC) {
      serve(guard, request, response, chain);
    } else if (guard != null && type == DispatcherType.ERROR && !response.isCommitted()) {
      serve(guard(guard.incoming().again(), request, response), request, response, chain);
    } else {
      chain.doFilter(request, response);
    }
  }

  private void accept(HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    List<String> tokens = Collections.list(request.getHeaders(Session.HEADER));
    Incoming incoming;
    try {
      incoming = Incoming.accept(tokens, tokens.isEmpty() && isEntryPoint.test(request));
    } catch (WaypointException e) {
      response.setStatus(HttpServletResponse.SC_BAD_REQUEST);
      response.setContentType("text/plain");
      response.getWriter().println(e.getMessage());
      return;
    }
    if (response.getBufferSize() < BUFFER_BYTES) {
      response.setBufferSize(BUFFER_BYTES);
    }
    serve(guard(incoming, request, response), request, response, chain);
  }

  private static ResponseGuard guard(Incoming incoming, HttpServletRequest request, HttpServletResponse response) {
    String senders = String.join(", ", Collections.list(request.getHeaders(Incoming.SENDER_HEADER)));
    ResponseGuard guard = new ResponseGuard(incoming, response::isCommitted, token -> {
      response.setHeader(Session.HEADER, token);
      if (!senders.isEmpty()) {
        response.setHeader(Incoming.SENDER_HEADER, senders);
      }
    });
    request.setAttribute(GUARD, guard);
    return guard;
  }

  private static void serve(ResponseGuard guard, HttpServletRequest request, HttpServletResponse response,
      FilterChain chain) throws IOException, ServletException {
    GuardedResponse guarded = new GuardedResponse(response, guard);
    SessionRequest followed = new SessionRequest(request, guarded, guard);
    Scope scope = guard.incoming().session().enter();
    Finishing finishing = () -> {
      if (!followed.wentAsync()) {
        guard.finish();
      }
    };
    try (scope; finishing) {
      chain.doFilter(followed, guarded);
    }
  }

  /** Runs however the handler ends. If both throw, the handler's exception is the one that counts. */
  private interface Finishing extends AutoCloseable {
    @Override
    void close();
  }
}
