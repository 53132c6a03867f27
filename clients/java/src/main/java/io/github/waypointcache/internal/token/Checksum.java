package io.github.waypointcache.internal.token;

import static java.lang.Long.rotateLeft;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;

/** Tells a damaged part from one that a server has issued, with no call. What the part says stays opaque. */
final class Checksum {
  private static final long P1 = 0x9e3779b185ebca87L;
  private static final long P2 = 0xc2b2ae3d27d4eb4fL;
  private static final long P3 = 0x165667b19e3779f9L;
  private static final long P4 = 0x85ebca77c2b2ae63L;
  private static final long P5 = 0x27d4eb2f165667c5L;
  private static final int MIN_CHARS = 22;

  private Checksum() {}

  /** Whether a part is the base64 of a body, and of the low half of that body's XXH64. */
  static boolean isSealed(String part) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(part);
    } catch (IllegalArgumentException e) {
      return false;
    }
    if (part.length() < MIN_CHARS || !Base64.getUrlEncoder().withoutPadding().encodeToString(bytes).equals(part)) {
      return false;
    }
    ByteBuffer body = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int length = bytes.length - Integer.BYTES;
    return body.getInt(length) == (int) xxh64(body.limit(length));
  }

  private static long xxh64(ByteBuffer in) {
    long state = in.limit() + (in.limit() >= 32 ? stripes(in) : P5);
    while (in.remaining() >= 8) {
      state = rotateLeft(state ^ round(0, in.getLong()), 27) * P1 + P4;
    }
    if (in.remaining() >= 4) {
      state = rotateLeft(state ^ Integer.toUnsignedLong(in.getInt()) * P1, 23) * P2 + P3;
    }
    while (in.hasRemaining()) {
      state = rotateLeft(state ^ Byte.toUnsignedLong(in.get()) * P5, 11) * P1;
    }
    state = (state ^ state >>> 33) * P2;
    state = (state ^ state >>> 29) * P3;
    return state ^ state >>> 32;
  }

  private static long stripes(ByteBuffer in) {
    long[] lanes = {P1 + P2, P2, 0, -P1};
    while (in.remaining() >= 32) {
      for (int i = 0; i < lanes.length; i++) {
        lanes[i] = round(lanes[i], in.getLong());
      }
    }
    long state = rotateLeft(lanes[0], 1) + rotateLeft(lanes[1], 7) + rotateLeft(lanes[2], 12)
        + rotateLeft(lanes[3], 18);
    for (long lane : lanes) {
      state = (state ^ round(0, lane)) * P1 + P4;
    }
    return state;
  }

  private static long round(long lane, long word) {
    return rotateLeft(lane + word * P2, 31) * P1;
  }
}
