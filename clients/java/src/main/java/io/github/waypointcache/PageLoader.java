package io.github.waypointcache;

import java.util.List;
import java.util.Map;

/**
 * Reads several rows from the database.
 *
 * @param <V> the type of the values
 * @param <E> what it throws, which reaches the caller unchanged
 */
@FunctionalInterface
public interface PageLoader<V, E extends Exception> {
  /** Returns the rows of these keys, and leaves out the keys that have none. */
  Map<String, Row<V>> load(Source from, List<String> keys) throws E;
}
