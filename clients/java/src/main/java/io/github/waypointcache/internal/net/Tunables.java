package io.github.waypointcache.internal.net;

import java.util.concurrent.ThreadLocalRandom;

/** The limits and spans, in microseconds. Most are the Go client's, whose tunables.go gives their reasons at length. */
final class Tunables {
  static final long MS = 1000;
  static final long SECOND = 1000 * MS;

  // Safety margins. A promise rests on each.

  /** How long after its time servers take an ID. */
  static final long ID_LIFE = 60 * SECOND;
  /** The most that an ID is dated ahead. Servers allow 250 ms. */
  static final long MAX_ID_LEAD = 100 * MS;
  /** A copy of a write may be made for as long as its caller has left, within these bounds. */
  static final long LEAST_LEASE = 250 * MS;
  static final long FIRST_LEASE = 2 * SECOND;
  /** How long a write that was logged at its deadline may take to commit. */
  static final long COMMITS_WITHIN = 100 * MS;
  /** The longest round trip that tells the time well enough, and the largest leap of the wall clock that is ignored. */
  static final long MAX_DOUBT = 50 * MS;

  // Connections.

  static final long DIAL_TIMEOUT = 2 * SECOND;
  static final long FIRST_REDIAL = 2 * MS;
  /** These bound what piles up for a slow node. */
  static final int MAX_UNSENT_BYTES = 64 << 20;
  static final int MAX_QUEUED_CALLS = 1 << 18;
  /**
   * While a node has so many commands to answer, new ones wait for its next reply or the next tick, and share a write.
   */
  static final int MIN_IN_HAND = 4;

  // Noticing silence.

  /** The loop looks round every TICK while it expects answers, and otherwise every IDLE_TICK. */
  static final long TICK = MS;
  static final long IDLE_TICK = 50 * MS;
  /** The least wait before a PING, and for its answer. */
  static final long MIN_QUIET = 2 * MS;
  /** That wait is longer on a new connection, and for a node whose distance is unknown. */
  static final long DIAL_QUIET = 8 * MS;
  static final long STRANGER_QUIET = 100 * MS;
  /** A PING cannot pass large values, so it is allowed a microsecond more for so many of their bytes. */
  static final long BYTES_PER_QUIET = 8;
  static final long MAX_LARGE_QUIET = 500 * MS;
  /** Past stalls excuse a wait of this and three round trips at most. */
  static final long MAX_STALL = 20 * MS;
  /** The silence that is no longer put down to load. */
  static final long UNREACHABLE_AFTER = 250 * MS;
  /** The queueing from which nobody rests for a brief silence, since its calls would only overload the next node. */
  static final long CROWDED = 10 * MS;
  /** A node that answers again rests for half as long as it was down, or after a relapse twice as long as before. */
  static final long MAX_REST = 500 * MS;
  static final long RELAPSE_WITHIN = 500 * MS;
  static final long MAX_RELAPSE_REST = SECOND;
  static final long REST_PING = 20 * MS;

  // Retries.

  static final long FIRST_PAUSE = 25 * MS;
  static final long MAX_BACKOFF = SECOND;
  /** How long a refused write waits for another of its copies. */
  static final long COPY_PATIENCE = 500 * MS;
  /** Copies of large commands take a microsecond a byte from a ration, which may be drawn on so far ahead. */
  static final long RATION_AHEAD = 250 * MS;
  /** A call that keeps being refused pauses a millisecond for each that is, but tries once more near its deadline. */
  static final long MAX_CROWD_PAUSE = 2 * SECOND;
  static final long LAST_TRY = 200 * MS;
  /** A node rests for so long if it refuses one call in REFUSAL_SHARE that others then answer. */
  static final long REFUSER_REST = SECOND;
  static final int REFUSAL_SHARE = 32;
  /** A call goes to another region after so many refusals, or so many attempts, in its own. */
  static final int HOME_REFUSALS = 2;
  static final int HOME_ATTEMPTS = 3;
  /** A token that another region answered leads writes there for so long, and reads for less. */
  static final long TRAIL_LIFE = 10 * SECOND;
  static final long READ_TRAIL_LIFE = SECOND;

  // The region and sessions.

  /** The map and the time are read about every REFRESH_EVERY, and after a failure, but at most every REFRESH_PAUSE. */
  static final long REFRESH_EVERY = 10 * SECOND;
  static final long REFRESH_PAUSE = SECOND;
  /** How many nodes of the region are kept connected. */
  static final int WARM_NODES = 3;
  /** How many of its first nodes may be tried in place of a slow one. */
  static final int CONTENDERS = 5;
  /** A session with more parts has a node merge them, up to MAX_MERGED at a time. */
  static final int MAX_PARTS = 8;
  static final int MAX_MERGED = 512;

  private Tunables() {}

  /** Doubles a wait so many times, up to a limit, with jitter. */
  static long backoff(long first, int times) {
    return jitter(Math.min(first << Math.min(times, 10), MAX_BACKOFF));
  }

  /** Takes up to half off at random. */
  static long jitter(long span) {
    return span - ThreadLocalRandom.current().nextLong(span / 2 + 1);
  }

  static long clamp(long value, long least, long most) {
    return Math.max(least, Math.min(value, most));
  }
}
