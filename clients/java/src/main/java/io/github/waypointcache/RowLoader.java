package io.github.waypointcache;

/**
 * Reads one row from the database.
 *
 * @param <V> the type of the value
 * @param <E> what it throws, which reaches the caller unchanged
 */
@FunctionalInterface
public interface RowLoader<V, E extends Exception> {
  /** Returns the row, or null if there is none. */
  Row<V> load(Source from) throws E;
}
