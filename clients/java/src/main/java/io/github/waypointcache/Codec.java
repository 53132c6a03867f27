package io.github.waypointcache;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Function;

/**
 * Turns values into bytes and back. Equal values should give equal bytes, since conditions and racing loads compare
 * those.
 *
 * @param <V> the type of the values, none of which is null
 */
public interface Codec<V> {
  /** Bytes as they are. */
  Codec<byte[]> BYTES = of(bytes -> bytes, bytes -> bytes);
  /** Text in UTF-8. */
  Codec<String> STRINGS = of(text -> text.getBytes(UTF_8), bytes -> new String(bytes, UTF_8));

  /** Returns the bytes to store. */
  byte[] encode(V value);

  /** Returns the value that was stored as these bytes. */
  V decode(byte[] bytes);

  /** Makes a codec of two functions. */
  static <V> Codec<V> of(Function<V, byte[]> encoder, Function<byte[], V> decoder) {
    return new Codec<>() {
      @Override
      public byte[] encode(V value) {
        return encoder.apply(value);
      }

      @Override
      public V decode(byte[] bytes) {
        return decoder.apply(bytes);
      }
    };
  }
}
