package io.github.waypointcache.internal.net;

import static io.github.waypointcache.internal.net.Tunables.MS;
import static io.github.waypointcache.internal.net.Tunables.clamp;

/**
 * Finds a node that stutters or crawls, and so is never silent for long.
 *
 * <p>A node whose calls become slow is put on trial: it and a witness get PINGs at the same moments. If it keeps them
 * waiting far longer than the witness does, it is an outlier, and gets no calls until that has ended. A crowd is not
 * moved onto a witness that has a queue itself. See journal/decisions/speed/the-right-witness.md.
 */
final class Trial {
  /** An outlier's PINGs wait twice as long as its witness's, and a margin more. */
  private static final long MIN_MARGIN = MS;
  private static final long MAX_MARGIN = 10 * MS;
  /** A witness that keeps PINGs waiting longer has a queue. */
  private static final long CALM_LAG = 3 * MS;
  /** Fewer calls under way are no crowd. */
  private static final int CROWD = 16;
  /** What an earlier trial has excused halves in about a second. */
  private static final double ACQUITTAL_FADE = 1.45 * Tunables.SECOND;

  private final Node node;
  private final Region region;
  /** How long its calls took as the last trial ended, and the wait that was enough to begin this one. */
  private double acquitted;
  private long charge;
  /** Null between trials. */
  private Node witness;
  private long began;
  private long probedAt;
  private long doubtAt;
  /** The mean waits of PINGs, beyond each node's distance. */
  private long lag;
  private long witnessLag;
  private long outlierLag;

  Trial(Node node, Region region) {
    this.node = node;
    this.region = region;
  }

  /** Returns the worst lag of an outlier, and zero for any other node. */
  long outlierLag() {
    return outlierLag;
  }

  /** Begins a trial if one is called for, or takes it a step further. Returns how soon to look again. */
  long tick(long now, long elapsed) {
    if (witness == null) {
      acquitted *= Math.max(0, 1 - elapsed / ACQUITTAL_FADE);
      suspect(now);
    } else if (now - probedAt >= gap(now)) {
      weigh(now);
    }
    return witness == null ? Tunables.IDLE_TICK : probedAt + gap(now) - now;
  }

  private void suspect(long now) {
    Connection connection = node.main.peek();
    if (connection == null || node.isDown() || !region.isInUse(node, now)) {
      return;
    }
    charge = 2 * Math.max((long) acquitted, node.distance()) + MIN_MARGIN;
    if (Math.max(connection.silence.quietFor(now), node.main.trip()) < charge) {
      return;
    }
    // Both begin at the usual wait, so that one PING decides nothing where all have queues.
    lag = Math.max((long) acquitted - node.distance(), 0);
    witnessLag = lag;
    acquitted = node.main.trip();
    began = now;
    doubtAt = now;
    witness = region.witnessFor(node);
    if (witness != null) {
      probe(now);
    }
  }

  private void weigh(long now) {
    long gap = gap(now);
    long latest = lagOf(node, now);
    lag += (latest - lag) / 4;
    witnessLag += (lagOf(witness, now) - witnessLag) / 4;
    Node better = witness.isAway() || witness.isRetired() ? region.witnessFor(node) : null;
    witness = better == null ? witness : better;
    long further = Math.max(witness.distance() - node.distance(), 0);
    if (Math.min(latest, lag) > (3 * witnessLag + MIN_MARGIN + further) / 2) {
      doubtAt = now;
      boolean hasRoom = !witness.isAway() && (witnessLag < CALM_LAG || region.callsUnderWay() < CROWD);
      if (hasRoom && lag > 2 * witnessLag + Math.min(MIN_MARGIN + 2 * witnessLag, MAX_MARGIN) + further) {
        outlierLag = Math.max(outlierLag, lag);
      }
    }
    // A trial outlasts its last doubt by twice as long as it had lasted. So one stall is soon forgotten, and a node
    // that stalls again and again stays out.
    long probation = clamp(2 * Math.max(doubtAt - began, gap), 8 * MS, Tunables.SECOND);
    if (now - doubtAt >= probation || !region.isInUse(node, now) || node.isUnreachable()) {
      acquit();
    } else {
      probe(now);
    }
  }

  private void acquit() {
    // If the witness queues too, PINGs add to that. So the next trial then needs twice the wait.
    acquitted = Math.max(node.main.trip(), witnessLag >= MIN_MARGIN && outlierLag == 0 ? charge : 0);
    witness = null;
    outlierLag = 0;
  }

  private void probe(long now) {
    probedAt = now;
    node.main.peek().silence.ping();
    witness.main.peek().silence.ping();
  }

  /** Returns the time between PINGs, which grows with the trial and with the witness's queue. */
  private long gap(long now) {
    return Math.max(clamp((now - began) / 16, MS, 20 * MS), Math.min(16 * (witnessLag - CALM_LAG), 200 * MS));
  }

  private long lagOf(Node of, long now) {
    return Math.max(Math.min(of.main.pingTrip(now), now - began) - of.distance(), 0);
  }
}
