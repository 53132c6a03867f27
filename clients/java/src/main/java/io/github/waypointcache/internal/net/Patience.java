package io.github.waypointcache.internal.net;

/** How long a call tries. A quick one has the time for a fallback, and makes only the retries that need no pause. */
public enum Patience {
  FULL,
  /** Quick if the database could answer the session instead. */
  LOOKUP,
  QUICK
}
