package io.github.waypointcache.internal.net;

/** Follows the cluster's time on the monotonic clock. The local wall clock only says when to ask again. */
final class Clock {
  private final long startNanos = System.nanoTime();
  /** The cluster's time at the start. */
  private volatile long offset;
  /** How far the wall clock was ahead of the monotonic one at the last reading. */
  private long wallLead;

  /** Returns the time since the client was made. */
  long now() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  long clusterTime() {
    return offset + now();
  }

  static long wallTime() {
    return System.currentTimeMillis() * Tunables.MS;
  }

  /**
   * Takes in a node's time, which it read at some moment since a command was sent. The clock moves only as far as that
   * proves it wrong, so a reply that sat out a stall does no harm. The first reading errs on the early side, where an
   * ID has 60 s of room instead of 250 ms.
   */
  void follow(long nodeTime, long sentAt) {
    offset = Tunables.clamp(offset, nodeTime - now(), nodeTime - sentAt);
    wallLead = wallTime() - now();
  }

  /**
   * Whether the wall clock has leapt ahead, as after a suspension of the machine, which the monotonic one leaves out.
   */
  boolean hasLeapt() {
    return wallTime() - now() - wallLead > Tunables.MAX_DOUBT;
  }
}
