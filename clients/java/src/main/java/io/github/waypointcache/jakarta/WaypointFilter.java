package io.github.waypointcache.jakarta;

import io.github.waypointcache.Scope;
import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException;
import io.github.waypointcache.internal.web.ResponseGuard;
import io.github.waypointcache.internal.web.Visit;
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
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Runs each request in its caller's session, and sends the token back. A request with a damaged token gets 400, as does
 * one with none, unless it is for an entry point. There a browser's token is kept in cookies, for a minute.
 *
 * <p>Register it first, with async support, for the dispatcher types REQUEST, ASYNC and ERROR. The token leaves when
 * the response is committed: at a flush, after 64 KiB, or when the handler ends. The session's calls then fail with
 * ANSWERED.
 */
public final class WaypointFilter implements Filter {
  private static final String GUARD = WaypointFilter.class.getName();
  private static final int BUFFER_BYTES = 64 << 10;

  private final Predicate<HttpServletRequest> isEntryPoint;
  /** Null for no cookies, and empty for those of each request's own host. */
  private final String cookieDomain;

  /** Makes a filter for a service in which no task begins. */
  public WaypointFilter() {
    this(request -> false);
  }

  /** Makes a filter that takes a request with no token for a browser's, if it is for an entry point. */
  public WaypointFilter(Predicate<HttpServletRequest> isEntryPoint) {
    this(isEntryPoint, "");
  }

  private WaypointFilter(Predicate<HttpServletRequest> isEntryPoint, String cookieDomain) {
    this.isEntryPoint = Objects.requireNonNull(isEntryPoint);
    this.cookieDomain = cookieDomain;
  }

  /** Returns a filter that shares a browser's token among the hosts of a domain, such as {@code example.com}. */
  public WaypointFilter withCookieDomain(String domain) {
    return new WaypointFilter(isEntryPoint, Visit.checkedDomain(domain));
  }

  /** Returns a filter that sets no cookies. A browser's request may then miss what its last one wrote. */
  public WaypointFilter withoutCookies() {
    return new WaypointFilter(isEntryPoint, null);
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
      serve(guard.forErrorPage(new PlainResponse(response)), request, response, chain);
    } else {
      chain.doFilter(request, response);
    }
  }

  private void accept(HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    Visit visit;
    try {
      visit = new Visit(request.getMethod(), name -> Collections.list(request.getHeaders(name)),
          () -> isEntryPoint.test(request), cookieDomain);
    } catch (WaypointException e) {
      response.setStatus(HttpServletResponse.SC_BAD_REQUEST);
      response.setContentType("text/plain");
      response.getWriter().println(e.getMessage());
      return;
    }
    if (response.getBufferSize() < BUFFER_BYTES) {
      response.setBufferSize(BUFFER_BYTES);
    }
    serve(new ResponseGuard(visit, new PlainResponse(response)), request, response, chain);
  }

  private static void serve(ResponseGuard guard, HttpServletRequest request, HttpServletResponse response,
      FilterChain chain) throws IOException, ServletException {
    request.setAttribute(GUARD, guard);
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
