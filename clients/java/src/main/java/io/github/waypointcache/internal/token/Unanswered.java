package io.github.waypointcache.internal.token;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The writes of a session that got no answer. Servers put its later writes after them.
 *
 * @param until the cluster's time, in microseconds, until which they may land
 * @param count how many of them their longest chain has
 */
public record Unanswered(long until, int count) {
  public static final Unanswered NONE = new Unanswered(0, 0);

  private static final Pattern PART = Pattern.compile("w-(\\d{1,16})-([1-9]\\d{0,4})(-[0-9a-f]{8})?");
  private static final int MAX_COUNT = 16_383;

  /** Adds up those that a token's parts stand for. */
  public static Unanswered in(String token) {
    Unanswered all = NONE;
    if (token.contains("w-")) {
      for (String part : token.split("\\.")) {
        Matcher found = PART.matcher(part);
        if (found.matches()) {
          all = all.and(new Unanswered(Long.parseLong(found.group(1)), Integer.parseInt(found.group(2))));
        }
      }
    }
    return all;
  }

  public Unanswered and(Unanswered other) {
    return new Unanswered(Math.max(until, other.until), Math.max(count, other.count));
  }

  /** Adds one more write after these, which may land until a time. */
  public Unanswered followedBy(long time) {
    return new Unanswered(Math.max(until, time), Math.min(count + 1, MAX_COUNT));
  }

  public String part() {
    return "w-" + until + "-" + count;
  }

  static boolean isPart(String part) {
    return part.startsWith("w-") && PART.matcher(part).matches();
  }
}
