package io.github.waypointcache;

import io.github.waypointcache.internal.wire.Failure;
import java.util.Map;
import java.util.Optional;

/**
 * A read-through call in two halves, for a framework that runs the loader itself. Prefer {@link Cache#getOrLoad}, which
 * also lets callers share a load. It is not for several threads at once.
 *
 * @param <V> the type of the value
 */
public final class Lookup<V> {
  private final ReadThrough call;
  private final Ops<V> ops;
  private final String key;
  private boolean missed;

  Lookup(ReadThrough call, Ops<V> ops, String key) {
    this.call = call;
    this.ops = ops;
    this.key = key;
    missed = !call.find(false);
  }

  /** Whether the row has yet to be read from the primary database, and given to {@link #fill}. */
  public boolean isMiss() {
    return missed;
  }

  /** Returns the row, which is empty after a miss, or if there is known to be none. */
  public Optional<V> value() {
    return ops.decode(call.values().get(key));
  }

  /**
   * Caches a row that was read after the miss. That loses to every write or delete that the miss did not see.
   *
   * @param value the row, or null if there is none
   * @throws IllegalStateException unless it {@link #isMiss}
   */
  public void fill(V value) {
    if (!missed) {
      throw new IllegalStateException("only a miss can be filled, and only once");
    }
    missed = false;
    try {
      call.load((from, keys) -> value == null ? Map.of() : Map.of(key, new Row<>(ops.encode(value), 0)), false);
    } catch (Failure e) {
      throw new WaypointException(e);
    }
  }
}
