package io.github.waypointcache.internal.web;

import java.util.Locale;
import java.util.regex.Pattern;

/** Tells whether a CDN may give a response to others without asking again, so that no cookie may hold a token. */
final class SharedCaches {
  private static final Pattern ALLOWED = Pattern.compile("public|s-maxage");
  private static final Pattern FORBIDDEN = Pattern.compile("(private|no-store|no-cache)\\s*(,|$)");
  private static final Pattern SHARED_LIFE =
      Pattern.compile("s-maxage=\"?0*[1-9]|stale-(while-revalidate|if-error)(=\"?0*[1-9]|\\s*(,|$))");
  private static final Pattern SOME_LIFE = Pattern.compile("max-age=\"?0*[1-9]");
  private static final Pattern NO_LIFE = Pattern.compile("max-?age=\"?0+\\b");
  private static final Pattern FOR_CDNS = Pattern.compile("(?i)(-cache|surrogate|edge)-control$");

  private SharedCaches() {}

  /** File servers say "public, max-age=0" by themselves. A header for CDNs alone may overrule that. */
  static boolean mayKeep(String method, ResponseHeaders response) {
    String control = valueOf("Cache-Control", response);
    if (!method.equals("GET") && !method.equals("HEAD") || !ALLOWED.matcher(control).find()) {
      return false;
    }
    return isKept(control, !NO_LIFE.matcher(control).find()) || response.getHeaderNames().stream()
        .filter(FOR_CDNS.asPredicate())
        .map(name -> valueOf(name, response))
        .anyMatch(own -> isKept(own, SOME_LIFE.matcher(own).find()));
  }

  private static boolean isKept(String control, boolean lives) {
    return !FORBIDDEN.matcher(control).find() && (lives || SHARED_LIFE.matcher(control).find());
  }

  private static String valueOf(String name, ResponseHeaders response) {
    return String.join(",", response.getHeaders(name)).toLowerCase(Locale.ROOT);
  }
}
