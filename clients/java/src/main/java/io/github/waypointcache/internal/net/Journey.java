package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.net.Trails.Trail;
import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.util.List;

/** Where a call's attempts go, and how long it pauses between them. */
final class Journey {
  private final Region region;
  private final boolean mayTravel;
  /** Whether it is a usual read, and its side in any contest. */
  private final boolean timed;
  private final Contests.Side<Node> side;
  /** The way abroad that the latest attempt takes, or null. */
  private Trail trail;
  private int attempts = 1;
  private int refusals;
  /** How many of the ways abroad it has taken since it was last at home. */
  private int tried;
  private int pauses;
  private boolean stranded;

  /** The token is null for a command with no session, which stays at home. */
  Journey(Region region, Command command, String token, long now) {
    this.region = region;
    mayTravel = token != null;
    trail = token == null ? null : region.trails.find(token, command.writes(), now);
    refusals = trail == null ? 0 : Tunables.HOME_REFUSALS;
    timed = token != null && trail == null && !command.writes() && !command.isLarge();
    side = timed ? region.contests.sideForRead() : null;
  }

  Trail trail() {
    return trail;
  }

  void end(long took, boolean failed, long now) {
    region.callEnded(stranded);
    if (timed) {
      region.contests.note(side, took, failed, now);
    }
  }

  /** Returns the node for an attempt, given any that failed the last. */
  Node pick(Node failed) {
    if (trail != null && !trail.via().isDown() && !trail.via().isRetired()) {
      return trail.via();
    }
    Node preferred = side == null ? region.contests.chosen() : side.node;
    boolean takesIt = failed == null && preferred != null && !preferred.isAway()
        && region.routes().home().contains(preferred);
    return takesIt ? preferred : region.routes().pick(failed);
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
    boolean canLeave = cause.is("UNAVAILABLE") && round < routes.home().size() && routes.hasUnbroken(failed);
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
