package io.github.waypointcache.internal.web;

import io.github.waypointcache.Incoming;
import io.github.waypointcache.Session;
import io.github.waypointcache.internal.token.Parts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;

/** How an HTTP request's token has come, and so how it goes back: in a header, and to a browser in cookies too. */
public final class Visit {
  private static final Pattern DOMAIN = Pattern.compile("\\.?[A-Za-z0-9-]+(\\.[A-Za-z0-9-]+)*");
  /** A browser needs no header, so one that joins many cookies is left out, for the sake of proxies. */
  private static final int MAX_BROWSER_HEADER = 1024;
  private static final String SET_COOKIE = "Set-Cookie";

  private final String method;
  private final List<String> senders;
  /** Null unless the caller keeps cookies. */
  private final Browser browser;
  private final Incoming incoming;
  /** The cookies that it has put in the response so far. */
  private volatile List<String> given = List.of();

  /**
   * Reads a request's headers, and throws a WaypointException if it is to be refused.
   *
   * @param cookieDomain null for no cookies, and empty for those of the request's own host
   */
  public Visit(String method, Function<String, List<String>> headers, BooleanSupplier isEntryPoint,
      String cookieDomain) {
    this.method = method;
    senders = headers.apply(Incoming.SENDER_HEADER);
    List<String> tokens = headers.apply(Session.HEADER);
    boolean begins = tokens.isEmpty() && isEntryPoint.getAsBoolean();
    browser = begins && cookieDomain != null
        ? new Browser(headers.apply("Cookie"), headers.apply("Sec-Fetch-Site"), cookieDomain) : null;
    incoming = Incoming.accept(browser == null ? tokens : browser.tokens(), begins);
  }

  public static String checkedDomain(String domain) {
    if (!DOMAIN.matcher(domain).matches()) {
      throw new IllegalArgumentException("the cookies' domain is \"" + domain + "\"; give a name such as example.com");
    }
    return domain;
  }

  Incoming incoming() {
    return incoming;
  }

  /** Puts a token in a response, in place of any that it has. */
  void send(String token, ResponseHeaders response) {
    if (!senders.isEmpty()) {
      response.setHeader(Incoming.SENDER_HEADER, String.join(", ", senders));
    }
    if (browser == null || token.length() <= MAX_BROWSER_HEADER || !response.getHeaders(Session.HEADER).isEmpty()) {
      response.setHeader(Session.HEADER, token);
    }
    if (browser == null) {
      return;
    }
    List<String> parts = List.of(token.split("\\."));
    if (parts.contains(Parts.BROKEN)) {
      replaceCookies(browser.clearing(), response);
    } else {
      replaceCookies(SharedCaches.mayKeep(method, response) ? List.of() : browser.giving(parts), response);
    }
  }

  /** The servlet API can replace all of a header's values, but cannot leave it with none. */
  private void replaceCookies(List<String> ours, ResponseHeaders response) {
    List<String> cookies = new ArrayList<>(response.getHeaders(SET_COOKIE));
    boolean hasOld = cookies.removeAll(given);
    given = ours;
    if (!hasOld) {
      ours.forEach(cookie -> response.addHeader(SET_COOKIE, cookie));
      return;
    }
    cookies.addAll(ours);
    response.setHeader(SET_COOKIE, cookies.isEmpty() ? Browser.PREFIX + "=; Max-Age=0" : cookies.get(0));
    cookies.stream().skip(1).forEach(cookie -> response.addHeader(SET_COOKIE, cookie));
  }
}
