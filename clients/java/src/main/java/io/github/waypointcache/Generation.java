package io.github.waypointcache;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The value of a group's key: a time, a dash, 16 hex digits and a colon. A row of the group is stored behind it, and is
 * a miss under any other. Only a fill makes one, so it survives only if its miss saw every invalidation.
 */
final class Generation {
  /** Stands for no group. */
  static final Generation NONE = new Generation(new byte[0]);
  private static final String KEY_PREFIX = "waypoint:group:";
  private static final SecureRandom RANDOM = new SecureRandom();

  final byte[] prefix;

  Generation(byte[] prefix) {
    this.prefix = prefix;
  }

  static String keyOf(String group) {
    if (group.isEmpty()) {
      throw Limits.invalid("the group's name is empty");
    }
    return KEY_PREFIX + group;
  }

  static boolean isKey(String key) {
    return key.startsWith(KEY_PREFIX);
  }

  static byte[] beginningAt(long time) {
    return (time + "-" + HexFormat.of().toHexDigits(RANDOM.nextLong()) + ":").getBytes(UTF_8);
  }

  /** Whether the last one may have been invalidated since a time. */
  boolean beganAfter(long time) {
    try {
      return this != NONE && Long.parseLong(Ops.text(prefix).split("-")[0]) > time;
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      return true;
    }
  }

  /** Returns a value as it is stored. */
  byte[] tag(byte[] value) {
    byte[] stored = Arrays.copyOf(prefix, prefix.length + value.length);
    System.arraycopy(value, 0, stored, prefix.length, value.length);
    return stored;
  }

  /** Returns a stored value if it is of this generation, and otherwise null. */
  byte[] untag(byte[] stored) {
    if (stored == null || this == NONE) {
      return stored;
    }
    boolean ours = stored.length >= prefix.length && Arrays.equals(stored, 0, prefix.length, prefix, 0, prefix.length);
    return ours ? Arrays.copyOfRange(stored, prefix.length, stored.length) : null;
  }
}
