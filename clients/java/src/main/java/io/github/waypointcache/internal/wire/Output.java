package io.github.waypointcache.internal.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A queue of bytes that commands are encoded into. */
public final class Output {
  private static final int MAX_KEPT_BYTES = 1 << 20;
  /** A channel copies all that it is offered, however little it then takes. */
  private static final int MAX_OFFER_BYTES = 256 << 10;

  private byte[] bytes = new byte[64];
  private int start;
  private int end;

  public int size() {
    return end - start;
  }

  /** Adds a whole command. */
  public Output command(String... words) {
    header('*', words.length);
    for (String word : words) {
      bulk(word);
    }
    return this;
  }

  /** Returns the oldest bytes. Pass the same buffer to {@link #taken} before adding more. */
  public ByteBuffer offer() {
    return ByteBuffer.wrap(bytes, start, Math.min(size(), MAX_OFFER_BYTES));
  }

  /** Drops the bytes that have been read from an offer. */
  public void taken(ByteBuffer offer) {
    start = offer.position();
    if (start == end) {
      start = 0;
      end = 0;
      bytes = bytes.length > MAX_KEPT_BYTES ? new byte[64] : bytes;
    }
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(bytes, start, end);
  }

  void bulk(String word) {
    bulk(word.getBytes(UTF_8));
  }

  void bulk(byte[] word) {
    header('$', word.length);
    reserve(word.length + 2);
    System.arraycopy(word, 0, bytes, end, word.length);
    end += word.length;
    endLine();
  }

  void header(char kind, int count) {
    reserve(13);
    bytes[end++] = (byte) kind;
    for (int rest = count; rest >= 10; rest /= 10) {
      end++;
    }
    int at = end++;
    int rest = count;
    do {
      bytes[at--] = (byte) ('0' + rest % 10);
      rest /= 10;
    } while (rest > 0);
    endLine();
  }

  void append(Output other, int from, int to) {
    reserve(to - from);
    System.arraycopy(other.bytes, from, bytes, end, to - from);
    end += to - from;
  }

  private void endLine() {
    bytes[end++] = '\r';
    bytes[end++] = '\n';
  }

  private void reserve(int more) {
    if (end + more > bytes.length) {
      int size = size();
      bytes = Arrays.copyOfRange(bytes, start, start + Math.max(2 * size, size + more) + 64);
      start = 0;
      end = size;
    }
  }
}
