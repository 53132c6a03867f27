package io.github.waypointcache;

/**
 * Something to do, which may throw a checked exception.
 *
 * @param <T> its result
 * @param <E> what it throws, which reaches the caller unchanged
 */
@FunctionalInterface
public interface Work<T, E extends Exception> {
  /** Does it. */
  T call() throws E;
}
