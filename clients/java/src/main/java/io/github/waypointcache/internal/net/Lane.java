package io.github.waypointcache.internal.net;

import static io.github.waypointcache.internal.net.Tunables.MIN_QUIET;

/** One of a node's two connections, and what it and those before it have shown to be usual. */
final class Lane {
  /** The remembered stall halves in about 3 s. */
  private static final double STALL_FADE = 4.3 * Tunables.SECOND;

  final Node node;
  private final Region region;
  private Connection connection;
  private int dials;
  private long dialAt;
  /** The mean round trip, which is zero until one is known. */
  private long trip;
  /** The slowest PING of late, and the last. */
  private double stall;
  private long lastPong;

  Lane(Node node, Region region) {
    this.node = node;
    this.region = region;
  }

  /** Returns the connection. One that has ended or is silent is replaced, as soon as the back-off allows. */
  Connection connection() {
    if (connection == null) {
      trip = node.main.trip;
      connection = region.dial(this, 0);
    } else if (!connection.works() && region.now() >= dialAt) {
      dialAt = region.now() + Tunables.backoff(Tunables.FIRST_REDIAL, dials++);
      connection = region.dial(this, dials);
    }
    return connection;
  }

  /** Returns the connection as it is, or null if there has been none. */
  Connection peek() {
    return connection;
  }

  boolean isBroken() {
    return connection != null && connection.failure() != null;
  }

  boolean uses(Connection other) {
    return other == connection && !node.isRetired();
  }

  long trip() {
    return trip;
  }

  /** Returns how long PINGs take. One that is still out counts with its age. */
  long pingTrip(long now) {
    return Math.max(lastPong, connection.silence.pingAge(now));
  }

  long waitBeforePing() {
    return Math.max(Math.max(usual(), region.queueing()), MIN_QUIET);
  }

  /** Returns how long a PING may be out with nothing heard. */
  long patience(Connection of) {
    // What is known of a node that gets few calls may be from calmer times.
    long patience = Math.max(Math.max(2 * usual(), 4 * region.queueing()), MIN_QUIET);
    if (!of.silence.isGreeted()) {
      patience = node.main.trip == 0
          ? Tunables.STRANGER_QUIET : Math.max(patience, 4 * node.main.usual()) + Tunables.DIAL_QUIET;
    }
    if (this != node.main) {
      long bytes = of.unanswered().stream().mapToLong(Request::size).sum();
      patience += Math.min(bytes / Tunables.BYTES_PER_QUIET, Tunables.MAX_LARGE_QUIET);
    }
    return patience;
  }

  /** Takes a round trip into the mean, and returns what it counted as. One stall counts for little. */
  long took(long sample) {
    long mean = trip == 0 ? Math.min(sample, Tunables.UNREACHABLE_AFTER) : trip;
    long counted = Math.min(sample, 3 * Math.max(Math.max(usual(), mean), MIN_QUIET));
    trip = Math.max(mean + (counted - mean) / 8, 1);
    if (this == node.main) {
      node.reachedIn(counted);
    }
    return counted;
  }

  void ponged(Connection from, long sample, long now) {
    // A connection's first PING has waited for its handshakes, which say nothing of later trips.
    if (from.silence.isGreeted()) {
      lastPong = sample;
      stall = Math.max(stall, took(sample));
    }
    if (from == connection) {
      dials = 0;
      dialAt = Math.min(dialAt, now + Tunables.FIRST_REDIAL);
      if (this == node.main) {
        node.answered(now);
      }
    }
  }

  void fellSilent(Connection which, long now) {
    if (which == connection && this == node.main) {
      node.fellSilent(now);
    }
  }

  void ended(Connection which) {
    if (which == connection) {
      node.broke(region.now());
    }
  }

  void fade(long elapsed) {
    stall *= Math.max(0, 1 - elapsed / STALL_FADE);
  }

  /** Returns the longest wait for an answer that is no surprise. */
  private long usual() {
    return Math.max(trip + trip / 2, Math.min((long) stall, Tunables.MAX_STALL + 3 * trip));
  }
}
