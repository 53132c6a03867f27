package io.github.waypointcache;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;

/** Says how a read-through call caches rows. It is immutable, so each method returns a copy. */
public final class RowOptions {
  /** The life of a miss's ticket, so no slower load could be cached. */
  static final Duration LOADER_PATIENCE = Duration.ofMinutes(1);
  /** Half of the time for which nodes remember a revision, since a report may be some seconds old. */
  private static final Duration MAX_LAG = Duration.ofSeconds(30);

  final long ttlMillis;
  final long absentMillis;
  final Function<String, String> groupOf;
  /** Null to wait for as long as a load could be cached, and then to fall back. */
  final Duration maxWait;
  private final Callable<Duration> standbyLag;

  private RowOptions(
      long ttlMillis, long absentMillis, Function<String, String> groupOf, Callable<Duration> standbyLag,
      Duration maxWait) {
    this.ttlMillis = ttlMillis;
    this.absentMillis = absentMillis;
    this.groupOf = groupOf;
    this.standbyLag = standbyLag;
    this.maxWait = maxWait;
  }

  /** Caches rows for a time, or with {@link Cache#NO_TTL} for good. */
  public static RowOptions ttl(Duration ttl) {
    return new RowOptions(Limits.millis(ttl), 0, key -> null, () -> MAX_LAG, null);
  }

  /** Caches for so long that the primary has no row. Delete the key after an insert, as after any other commit. */
  public RowOptions absentTtl(Duration ttl) {
    if (Limits.millis(ttl) == 0) {
      throw Limits.invalid("an absence needs a TTL");
    }
    return new RowOptions(ttlMillis, Limits.millis(ttl), groupOf, standbyLag, maxWait);
  }

  /** Lets {@link Cache#invalidate} drop the rows. Every read of their keys must then name this group. */
  public RowOptions group(String group) {
    Objects.requireNonNull(group);
    return groupOf(key -> group);
  }

  /** Is {@link #group} for keys of several groups. The function returns null for a key with none. */
  public RowOptions groupOf(Function<String, String> groups) {
    return new RowOptions(ttlMillis, absentMillis, Objects.requireNonNull(groups), standbyLag, maxWait);
  }

  /**
   * Lets loaders read a standby while this reports that the slowest is under 30 s behind. It is called after a miss.
   */
  public RowOptions standbyLag(Callable<Duration> lag) {
    return new RowOptions(ttlMillis, absentMillis, groupOf, Objects.requireNonNull(lag), maxWait);
  }

  /** Fails with TRYAGAIN after waiting so long for another caller's load. */
  public RowOptions maxWait(Duration limit) {
    if (limit.isNegative() || limit.compareTo(LOADER_PATIENCE) > 0) {
      throw Limits.invalid("the wait is " + limit + "; it must be from zero to a minute");
    }
    return new RowOptions(ttlMillis, absentMillis, groupOf, standbyLag, limit);
  }

  /** Whether the cache still knows of every change that a standby may lack. */
  boolean allowsStandby() {
    try {
      Duration lag = standbyLag.call();
      return !lag.isNegative() && lag.compareTo(MAX_LAG) < 0;
    } catch (InterruptedException e) {
      throw Caller.interrupted();
    } catch (Exception unknown) {
      return false;
    }
  }
}
