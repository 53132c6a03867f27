package io.github.waypointcache.internal.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Decodes RESP2 replies from bytes that come in pieces. A reply is a {@code byte[]}, a {@code Long}, a status as a
 * {@code String}, a {@link Failure}, null, or an {@code Object[]} of those.
 */
public final class Input {
  /** Enough for a TLS record. */
  private static final int MIN_ROOM = 32 << 10;
  private static final int MAX_ROOM = 256 << 10;
  private static final int MAX_KEPT_BYTES = 1 << 20;
  /** Twice what a server sends at most. */
  private static final int MAX_REPLY_BYTES = 128 << 20;
  private static final int MAX_DEPTH = 256;

  private byte[] bytes = new byte[2 * MIN_ROOM];
  private int start;
  private int end;
  /** The next reply has been scanned up to here, and lacks so many items. No byte of a value is scanned. */
  private int scanned;
  private long lacking = 1;

  /** Returns room for more bytes. Pass the same buffer to {@link #filled}. */
  public ByteBuffer room() {
    if (start == end) {
      bytes = bytes.length > MAX_KEPT_BYTES ? new byte[2 * MIN_ROOM] : bytes;
      moveTo(bytes);
    } else if (bytes.length - end < MIN_ROOM) {
      int needed = 2 * (end - start) + MIN_ROOM;
      moveTo(needed > bytes.length ? new byte[needed] : bytes);
    }
    return ByteBuffer.wrap(bytes, end, Math.min(bytes.length - end, MAX_ROOM));
  }

  public void filled(ByteBuffer room) {
    end = room.position();
  }

  /** Whether a whole reply has come. */
  public boolean hasNext() throws ProtocolException {
    while (lacking > 0) {
      if (scanned - start > MAX_REPLY_BYTES) {
        throw malformed();
      }
      int lineEnd = endOfLine(scanned);
      if (lineEnd < 0) {
        if (end - start > MAX_REPLY_BYTES) {
          throw malformed();
        }
        return false;
      }
      byte kind = bytes[scanned];
      long count = kind == '$' || kind == '*' ? number(scanned + 1, lineEnd) : -1;
      if (count > MAX_REPLY_BYTES) {
        throw malformed();
      }
      scanned = lineEnd + 2 + (kind == '$' && count >= 0 ? (int) count + 2 : 0);
      lacking += kind == '*' && count > 0 ? count - 1 : -1;
    }
    return scanned <= end;
  }

  /** Takes the reply that {@link #hasNext} has found. */
  public Object next() throws ProtocolException {
    lacking = 1;
    return decode(0);
  }

  private Object decode(int depth) throws ProtocolException {
    int from = start + 1;
    int lineEnd = endOfLine(start);
    start = lineEnd + 2;
    return switch (bytes[from - 1]) {
      case '$' -> bulk(number(from, lineEnd));
      case '*' -> array(number(from, lineEnd), depth);
      case ':' -> number(from, lineEnd);
      case '+' -> new String(bytes, from, lineEnd - from, UTF_8);
      case '-' -> Failure.parse(new String(bytes, from, lineEnd - from, UTF_8));
      default -> throw malformed();
    };
  }

  private byte[] bulk(long length) {
    if (length < 0) {
      return null;
    }
    byte[] value = Arrays.copyOfRange(bytes, start, start + (int) length);
    start += value.length + 2;
    return value;
  }

  private Object[] array(long count, int depth) throws ProtocolException {
    if (count < 0) {
      return null;
    }
    if (depth > MAX_DEPTH) {
      throw malformed();
    }
    Object[] items = new Object[(int) count];
    for (int i = 0; i < items.length; i++) {
      items[i] = decode(depth + 1);
    }
    return items;
  }

  private int endOfLine(int from) {
    for (int at = from + 1; at + 1 < end; at++) {
      if (bytes[at] == '\r' && bytes[at + 1] == '\n') {
        return at;
      }
    }
    return -1;
  }

  private long number(int from, int to) throws ProtocolException {
    boolean negative = bytes[from] == '-';
    int first = negative ? from + 1 : from;
    if (first == to || to - first > 19) {
      throw malformed();
    }
    long sum = 0;
    for (int at = first; at < to; at++) {
      if (bytes[at] < '0' || bytes[at] > '9') {
        throw malformed();
      }
      sum = 10 * sum + bytes[at] - '0';
    }
    return negative ? -sum : sum;
  }

  private void moveTo(byte[] target) {
    System.arraycopy(bytes, start, target, 0, end - start);
    bytes = target;
    end -= start;
    scanned -= start;
    start = 0;
  }

  private static ProtocolException malformed() {
    return new ProtocolException("it sent a malformed reply; is it a Waypoint node, and does it need TLS?");
  }
}
