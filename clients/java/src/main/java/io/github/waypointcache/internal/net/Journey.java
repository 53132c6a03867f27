package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.net.Trails.Trail;
import io.github.waypointcache.internal.wire.Failure;
import java.util.List;

/** Where a call's attempts go, and how long it pauses between them. */
final class Journey {
  private final Region region;
  private final boolean mayTravel;
  /** The way abroad that the latest attempt takes, or null. */
  private Trail trail;
  private int attempts = 1;
  private int refusals;
  /** How many of the ways abroad it has taken since it was last at home. */
  private int tried;
  private int pauses;
  private boolean stranded;

  Journey(Region region, boolean mayTravel, Trail trail) {
    this.region = region;
    this.mayTravel = mayTravel;
    this.trail = trail;
    refusals = trail == null ? 0 : Tunables.HOME_REFUSALS;
  }

  Trail trail() {
    return trail;
  }

  boolean isStranded() {
    return stranded;
  }

  /** Returns the node for an attempt, given any that failed the last. */
  Node pick(Node failed) {
    return trail != null && !trail.via().isDown() && !trail.via().isRetired()
        ? trail.via() : region.routes().pick(failed);
  }

  /** Plans the attempt after a failure, and returns the pause before it. */
  long planRetry(Failure cause, Node failed, long timeLeft) {
    if (!cause.is("BADID")) { // which is no fault of the node's
      trail = nextWayAbroad(cause);
    }
    int round = attempts++;
    if (trail != null && !cause.is("BADID")) {
      return 0;
    }
    // The first retry goes elsewhere at once, unless the cause is load. So does one that can leave a broken connection.
    Routes routes = region.routes();
    boolean canLeave = cause.is("UNAVAILABLE") && round < routes.home().size() && routes.healthy(failed) != null;
    if (round == 1 && !cause.is("BUSY") || canLeave) {
      return 0;
    }
    long pause = Tunables.backoff(Tunables.FIRST_PAUSE, pauses++);
    if (pauses > 1 && cause.isTryAgain()) {
      // Thousands that a partition refuses should retry little more often than hundreds.
      long crowd = Tunables.jitter(Math.min(region.stranded(!stranded) * Tunables.MS, Tunables.MAX_CROWD_PAUSE));
      stranded = true;
      return timeLeft > Tunables.LAST_TRY ? Math.min(Math.max(pause, crowd), timeLeft - Tunables.LAST_TRY) : pause;
    }
    return pause;
  }

  /** Each way abroad is tried once, and then home again. */
  private Trail nextWayAbroad(Failure cause) {
    refusals += cause.isTryAgain() ? 1 : 0;
    if (!mayTravel || cause.is("BUSY") || refusals < Tunables.HOME_REFUSALS && attempts < Tunables.HOME_ATTEMPTS) {
      return null;
    }
    List<Node> abroad = region.routes().abroad();
    while (tried < abroad.size()) {
      Node via = abroad.get(tried++);
      if (!via.isDown()) {
        return new Trail(via, region.now());
      }
    }
    tried = 0;
    return null;
  }
}
