package io.github.waypointcache;

import java.util.Objects;

/**
 * A row of the database.
 *
 * @param <V> the type of the value
 * @param value what to cache
 * @param revision a number that is not negative, and never falls for a key
 */
public record Row<V>(V value, long revision) {
  /** Checks both. */
  public Row {
    Objects.requireNonNull(value, "the value is null");
    Limits.revision(revision);
  }
}
