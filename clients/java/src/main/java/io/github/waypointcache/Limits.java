package io.github.waypointcache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.waypointcache.WaypointException.Code;
import java.time.Duration;

/** Refuses what a node would. Some of that would also end the connection, which all calls share. */
final class Limits {
  static final int MAX_KEYS = 4096;
  static final int MAX_VALUE_BYTES = 4 << 20;
  static final int MAX_COMMAND_BYTES = 2 << 20;
  static final int MAX_ARGUMENTS = 16_384;
  private static final int MAX_KEY_BYTES = 4096;
  private static final Duration MAX_TTL = Duration.ofDays(365_000);

  private Limits() {}

  static byte[] key(String key) {
    byte[] bytes = key.getBytes(UTF_8);
    atMost(bytes.length, MAX_KEY_BYTES, "bytes in a key");
    return bytes;
  }

  static byte[] value(byte[] value) {
    atMost(value.length, MAX_VALUE_BYTES, "bytes in a value");
    return value;
  }

  /** Returns a TTL in milliseconds, rounded up, or zero for none. */
  static long millis(Duration ttl) {
    if (ttl.equals(Cache.NO_TTL)) {
      return 0;
    }
    if (ttl.isNegative() || ttl.isZero() || ttl.compareTo(MAX_TTL) > 0) {
      throw invalid("the TTL is " + ttl + "; give one above zero and up to 1,000 years, or Cache.NO_TTL");
    }
    return ttl.plusNanos(999_999).toMillis();
  }

  static long revision(long revision) {
    if (revision < 0) {
      throw invalid("the revision is " + revision + "; it must not be negative");
    }
    return revision;
  }

  static void atMost(long count, int limit, String what) {
    if (count > limit) {
      throw invalid(count + " " + what + " are over the limit of " + limit);
    }
  }

  static WaypointException invalid(String why) {
    return new WaypointException(Code.INVALID, why);
  }
}
