package io.github.waypointcache;

import io.github.waypointcache.internal.wire.Failure;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the rows that callers were given and that the cache did not take, and tells the operator. */
final class Fallbacks {
  private static final System.Logger LOG = System.getLogger(Fallbacks.class.getPackageName());
  /** An outage makes a fallback of every read. */
  private static final Duration WARN_EVERY = Duration.ofSeconds(10);

  private final AtomicLong count = new AtomicLong();
  private final AtomicLong warnAt = new AtomicLong(System.nanoTime());

  long count() {
    return count.get();
  }

  void note(Failure cause) {
    long total = count.incrementAndGet();
    long due = warnAt.get();
    long now = System.nanoTime();
    if (now - due >= 0 && warnAt.compareAndSet(due, now + WARN_EVERY.toNanos())) {
      // The text of NOPERM quotes the key.
      LOG.log(Level.WARNING, "Rows are coming from the database without being cached: {0} so far, the last after {1}",
          total, cause.is("NOPERM") ? cause.prefix() : cause.getMessage());
    }
  }
}
