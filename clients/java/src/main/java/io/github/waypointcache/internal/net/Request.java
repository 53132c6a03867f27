package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.wire.Failure;

/** What a connection owes a reply to. Each copy of it gets one call of {@link #answered} or {@link #lost}. */
interface Request {
  boolean fits(Object reply);

  void answered(Connection from, Object reply);

  /** The connection has ended. The copy surely did nothing unless {@code mayHaveRun}. */
  default void lost(Connection from, Failure cause, boolean mayHaveRun) {}

  /** The connection is silent. Returns whether anybody still waits for this copy. */
  default boolean rescue(Connection silent, long now) {
    return false;
  }

  default int size() {
    return 0;
  }
}
