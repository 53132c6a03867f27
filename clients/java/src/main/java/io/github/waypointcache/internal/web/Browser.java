package io.github.waypointcache.internal.web;

import io.github.waypointcache.WaypointException;
import io.github.waypointcache.internal.token.Parts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The caller of a request that came without a token, which is kept in its cookies.
 *
 * <p>A browser keeps the last cookie that it gets of a name, in whatever order responses arrive. So each part is
 * carried in a cookie's name, where no other can replace it. A response removes only cookies that came with its
 * request, and sets the parts that cover them. See journal/decisions/clients/cookies.md.
 */
final class Browser {
  static final String PREFIX = "wp.";
  /** Names the mark of a stream that another service has sent it. */
  private static final String STREAM_PREFIX = "wp-stream.";
  private static final Pattern NAME = Pattern.compile("\\s*(wp\\.|wp-stream\\.)([\\w-]+)=");
  private static final String CROSS_SITE = "; SameSite=None; Secure";
  /** Far longer than replication takes, and the longest that cookies which cannot be served hold a user up. */
  private static final int SECONDS = 60;
  /** Keeps a response's header within the 4 KB that proxies allow. */
  private static final int MAX_REMOVALS = 20;
  /** Once a site has over 180 cookies, browsers keep 150. They drop others before the latest 30 of low priority. */
  private static final int FULL_JAR = 140;
  private static final int SAFE_PARTS = 30;

  private final List<String> brought = new ArrayList<>();
  private final List<String> streams = new ArrayList<>();
  /** The request's Sec-Fetch-Site, which browsers send only to HTTPS and localhost. */
  private final List<String> site;
  private final String domain;

  /** A damaged cookie counts for nothing. It fails with BADTOKEN if some may be missing. */
  Browser(List<String> cookieHeaders, List<String> site, String domain) {
    this.site = site;
    this.domain = domain.isEmpty() ? "" : "; Domain=" + domain;
    String[] cookies = String.join(";", cookieHeaders).split(";");
    for (String cookie : cookies) {
      Matcher name = NAME.matcher(cookie);
      if (!name.lookingAt()) {
        continue;
      }
      if (name.group(1).equals(PREFIX) ? Parts.isWhole(name.group(2)) : Parts.isRegionMark(name.group(2))) {
        (name.group(1).equals(PREFIX) ? brought : streams).add(name.group(2));
      }
    }
    if (cookies.length >= FULL_JAR && brought.size() >= SAFE_PARTS) {
      throw new WaypointException(WaypointException.Code.BADTOKEN, "too many requests overlapped, so the browser"
          + " may have dropped cookies with their tokens; try again in a minute");
    }
  }

  List<String> tokens() {
    return Stream.concat(brought.stream(), streams.stream()).toList();
  }

  /** Returns the cookies that give it these parts in place of those that it brought. */
  List<String> giving(List<String> parts) {
    List<String> current = parts.stream().map(Browser::inCookie)
        .filter(part -> !part.equals(Parts.NEW) && !streams.contains(part)).distinct().toList();
    // A mark's cookie is left to expire: an overlapping response may have set it again, for later writes.
    List<String> replaced = brought.stream().filter(part -> !current.contains(part) && !Parts.isMark(part)).toList();
    List<String> cookies = new ArrayList<>();
    for (String part : current) {
      if (!replaced.isEmpty() || !brought.contains(part) || Parts.isUndated(part)) {
        String cookie = PREFIX + part + "=1; Path=/; Max-Age=" + SECONDS + "; HttpOnly; Priority=Low";
        cookies.add(cookie + "; SameSite=Lax" + domain);
        // Only a Secure cookie comes back with another site's POST. A browser that refuses it keeps the first.
        if (!site.isEmpty()) {
          cookies.add(cookie + CROSS_SITE + domain);
        }
      }
    }
    cookies.addAll(removing(PREFIX, replaced, domain));
    return cookies;
  }

  /** Returns the cookies that take a broken session away. */
  List<String> clearing() {
    List<String> cookies = new ArrayList<>(removing(PREFIX, brought, domain));
    // A stream's cookie may be from before the site had a domain.
    Stream.of("", domain).distinct().forEach(each -> cookies.addAll(removing(STREAM_PREFIX, streams, each)));
    return cookies;
  }

  /** Overlapping responses pick different ones, and so remove more between them. */
  private List<String> removing(String prefix, List<String> parts, String ofDomain) {
    List<String> shuffled = new ArrayList<>(parts);
    Collections.shuffle(shuffled);
    String ending = "=; Path=/; Max-Age=0" + (site.contains("cross-site") ? CROSS_SITE : "") + ofDomain;
    return shuffled.stream().limit(MAX_REMOVALS).map(part -> prefix + part + ending).toList();
  }

  /**
   * Nodes pass over a mark with this ending once its region has been silent for a minute, so no outage locks it out.
   */
  private static String inCookie(String part) {
    return Parts.isRegionMark(part) && !part.endsWith("-c") ? part + "-c" : part;
  }
}
