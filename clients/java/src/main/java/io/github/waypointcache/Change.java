package io.github.waypointcache;

import java.time.Duration;
import java.util.Objects;

/**
 * One part of an {@link Cache#atomic} write.
 *
 * @param <V> the type of the value
 * @param key the key to change
 * @param value its new value, or null to delete it
 * @param ttl how long that value lives
 */
public record Change<V>(String key, V value, Duration ttl) {
  /** Stores a value for a time, or with {@link Cache#NO_TTL} for good. */
  public static <V> Change<V> set(String key, V value, Duration ttl) {
    return new Change<>(key, Objects.requireNonNull(value, "the value is null"), ttl);
  }

  /** Deletes a key. */
  public static <V> Change<V> delete(String key) {
    return new Change<>(key, null, Cache.NO_TTL);
  }
}
