package io.github.waypointcache.internal.net;

import static io.github.waypointcache.internal.net.Tunables.ID_LIFE;
import static io.github.waypointcache.internal.net.Tunables.LEAST_LEASE;
import static io.github.waypointcache.internal.net.Tunables.MS;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.SplittableRandom;

/** Makes all the copies of a write one write, and gives each a deadline. */
final class WriteId {
  private static final ThreadLocal<SplittableRandom> RANDOM =
      ThreadLocal.withInitial(() -> new SplittableRandom(new SecureRandom().nextLong()));

  private final Clock clock;
  private final long ttl;
  /** The cluster's time that it is dated with, or zero if the next copy needs a new ID. Guarded by this. */
  private long time;
  /** Whether a token has left that puts later writes after this time, so that it must not move. Guarded by this. */
  private boolean pinned;
  private long random;
  private long lead;
  private long madeAt;
  private long madeAtWallTime;
  /** How long after its time the latest copy may be made, and the most that a copy is allowed. */
  private long lasts;
  private long lease = Tunables.FIRST_LEASE;
  private boolean lapsed;

  WriteId(Clock clock, long ttl) {
    this.clock = clock;
    this.ttl = ttl;
  }

  /** Returns the ID for a copy that leaves now, and whose caller has so long left. */
  synchronized String forCopy(long timeLeft) {
    date();
    long allowed = clock.clusterTime() - time + Math.max(Math.min(timeLeft, lease), LEAST_LEASE);
    lasts = Tunables.clamp(Math.max(lasts, allowed) / MS * MS, LEAST_LEASE, ID_LIFE);
    return time + "-" + HexFormat.of().toHexDigits(random) + "-" + lasts / MS;
  }

  /** Whether the TTL ran out during retries. Copies then say LATE, and leave a miss. */
  synchronized boolean hasLapsed() {
    return lapsed;
  }

  /** Returns the time by which any copy has been made. */
  synchronized long landsBy() {
    return time + lasts + Tunables.COMMITS_WITHIN;
  }

  /** Returns its time, which will not move any more. Any thread may call it. */
  synchronized long pin() {
    date();
    pinned = true;
    return time;
  }

  /** Prepares for the copy after a BADID, and returns false if the write must fail. */
  synchronized boolean recover(long nodeTime, boolean mayHaveLanded, long roundTrip) {
    boolean expired = ttl > 0 && time + ttl <= nodeTime;
    if (!expired && time + lasts < nodeTime && nodeTime < time + ID_LIFE) {
      lease = Math.min(2 * lease, ID_LIFE); // the ID is good, and its way may be that long
      return true;
    }
    if (!mayHaveLanded && !pinned) {
      // A TTL that is shorter than the way to the node would otherwise run out every time.
      lead = expired ? Math.min(2 * roundTrip, Tunables.MAX_ID_LEAD) : 0;
      time = 0;
      return true;
    }
    // Time that no local clock showed, as in a suspension, may have passed before the ID was made or after. A lapse
    // would drop a write that never lived in the first case, and a new ID would make it twice in the second.
    long age = Math.max(clock.now() - madeAt, Clock.wallTime() - madeAtWallTime);
    boolean unseen = time + age + Tunables.MAX_DOUBT < nodeTime;
    if (time + ID_LIFE < nodeTime || unseen && expired && !lapsed) {
      return false;
    }
    lapsed |= expired;
    return true;
  }

  private void date() {
    if (time == 0) {
      time = clock.clusterTime() + lead;
      random = RANDOM.get().nextLong();
      madeAt = clock.now();
      madeAtWallTime = Clock.wallTime();
      lasts = 0;
    }
  }
}
