package io.github.waypointcache.internal.net;

import static io.github.waypointcache.internal.net.Tunables.MS;
import static io.github.waypointcache.internal.net.Tunables.SECOND;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Leaves a node whose machine is short of processors, which PINGs do not show.
 *
 * <p>While reads are slow, a share of them is lent to a rival, and both sides are timed over the same moments. A rival
 * that is quicker for a whole second gets all calls, and the usual node gets them back once it is about as quick. See
 * journal/decisions/clients/leaving-a-starved-machine.md.
 *
 * @param <N> a node
 */
final class Contests<N> {
  private static final long SLOW = 50 * MS;
  /** Each time counts as this much longer, so that small ones are all alike. */
  private static final long MARGIN = 5 * MS;
  private static final long FAILURE_COST = 250 * MS;
  /** The span of the running mean, and the fewest reads on each side of a contest. */
  private static final int SAMPLES = 32;
  private static final int LEND_ONE_IN = 4;
  private static final int MAX_LENT = 64;
  private static final long MIN_CONTEST = SECOND;
  private static final long MAX_CONTEST = 60 * SECOND;
  /** The share of the holder's time that a rival must beat: any other, the usual node, and a second fallback. */
  private static final double LEAVE_BELOW = 0.8;
  private static final double RETURN_BELOW = 1.05;
  private static final double SWAP_BELOW = 0.7;
  private static final double WELL_BEHIND = 1.2;
  private static final long FIRST_PAUSE = 500 * MS;
  private static final long MAX_PAUSE = 8 * SECOND;

  private final Supplier<List<N>> sound;
  private final Random random;
  private N chosen;
  private Match<N> match;
  private double meanLog = Math.log(MARGIN);
  /** How slow reads were at the last contest. Twice that calls for another at once. */
  private double known = Double.POSITIVE_INFINITY;
  private int held;
  private long pause;
  private long nextAt;

  /** A node, and the reads that it was given. Times are summed as logarithms, which a few long waits hardly move. */
  static final class Side<N> {
    final N node;
    private int begun;
    private int ended;
    private double logs;

    Side(N node) {
      this.node = node;
    }
  }

  private record Match<N>(Side<N> holder, Side<N> rival, double bar, long began, boolean returns) {}

  /** The supplier gives the nodes that are fit for calls, the usual one first. */
  Contests(Supplier<List<N>> sound, Random random) {
    this.sound = sound;
    this.random = random;
  }

  /** Returns the node for first attempts, or null while that is the usual one. */
  N chosen() {
    return chosen;
  }

  /** Returns the side that takes a read, or null if there is no contest. */
  Side<N> sideForRead() {
    if (match == null) {
      return null;
    }
    boolean lent = random.nextInt(LEND_ONE_IN) == 0 && match.rival.begun - match.rival.ended < MAX_LENT;
    Side<N> side = lent ? match.rival : match.holder;
    side.begun++;
    return side;
  }

  /** Takes a read that has ended. */
  void note(Side<N> side, long took, boolean failed, long now) {
    double log = Math.log(took + MARGIN + (failed ? FAILURE_COST : 0));
    meanLog += failed ? 0 : (log - meanLog) / SAMPLES;
    if (side != null) {
      side.ended++;
      side.logs += log;
    }
    double typical = Math.exp(meanLog) - MARGIN;
    if (match != null) {
      judge(typical, now);
      return;
    }
    boolean slow = typical > SLOW;
    if (slow && typical > 2 * known) {
      pause = 0;
      nextAt = now;
    }
    if (now >= nextAt && (slow || chosen != null)) {
      begin(slow, now);
    }
  }

  private void begin(boolean slow, long now) {
    List<N> nodes = sound.get();
    chosen = chosen != null && nodes.indexOf(chosen) > 0 ? chosen : null;
    if (nodes.size() < 2 || !slow && chosen == null) {
      return;
    }
    N usual = nodes.get(0);
    N holder = chosen == null ? usual : chosen;
    List<N> rivals = slow ? nodes.stream().filter(node -> node != holder).toList() : List.of(usual);
    N rival = rivals.get(held++ % rivals.size());
    boolean returns = rival == usual;
    // A client that is slow itself finds all nodes alike, so it returns easily only once its reads are quick.
    double bar = !slow ? RETURN_BELOW : returns || chosen == null ? LEAVE_BELOW : SWAP_BELOW;
    match = new Match<>(new Side<>(holder), new Side<>(rival), bar, now, returns);
  }

  private void judge(double typical, long now) {
    if (now - match.began < MAX_CONTEST) {
      int reads = Math.min(Math.min(match.holder.ended, match.rival.ended), SAMPLES);
      if (reads == 0) {
        return;
      }
      double ratio = Math.exp(match.rival.logs / match.rival.ended - match.holder.logs / match.holder.ended);
      // The further a rival is behind, the fewer reads show that.
      boolean lost = ratio > match.bar * Math.pow(WELL_BEHIND, (double) SAMPLES / reads);
      if (!lost && (reads < SAMPLES || now - match.began < MIN_CONTEST)) {
        return;
      }
      if (ratio < match.bar) {
        chosen = match.returns ? null : match.rival.node;
      }
    }
    match = null;
    known = typical;
    pause = Tunables.clamp(2 * pause, FIRST_PAUSE, MAX_PAUSE);
    nextAt = now + random.nextLong(pause / 2, pause);
  }
}
