package io.github.waypointcache;

/** Which copies of the database a loader may read. */
public enum Source {
  /** A standby will do. A loader gets this only if {@link RowOptions#standbyLag} reports under 30 s. */
  ANY_COPY,
  /** The row is wanted as it is now. */
  PRIMARY
}
