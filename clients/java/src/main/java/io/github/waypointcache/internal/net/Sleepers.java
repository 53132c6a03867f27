package io.github.waypointcache.internal.net;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/**
 * Has blocked callers wake each other. Waking a thread costs more than all the rest of a call, and the scheduler often
 * gives that thread the waker's core. A loop that woke each one would lose its core for nearly every call.
 *
 * <p>The loop wakes one in each round, and has a round every tick while any is due. So none depends on another's luck.
 */
final class Sleepers {
  private static final int FAN_OUT = 4;

  /** The threads whose calls have ended. One that has left by itself is null, and uses up no wake. */
  private final Queue<AtomicReference<Thread>> due = new ConcurrentLinkedQueue<>();

  /** Blocks until a future that the loop completes is done. */
  void await(CompletableFuture<?> result) throws InterruptedException {
    if (result.isDone()) {
      return;
    }
    AtomicReference<Thread> sleeper = new AtomicReference<>(Thread.currentThread());
    result.whenComplete((reply, failure) -> due.add(sleeper));
    try {
      while (!result.isDone()) {
        LockSupport.park(this);
        if (!result.isDone() && Thread.interrupted()) {
          throw new InterruptedException();
        }
      }
    } finally {
      if (sleeper.getAndSet(null) == null) {
        wake(FAN_OUT);
      }
    }
  }

  boolean anyDue() {
    return !due.isEmpty();
  }

  void wake(int most) {
    for (int woken = 0; woken < most; ) {
      AtomicReference<Thread> sleeper = due.poll();
      if (sleeper == null) {
        return;
      }
      Thread thread = sleeper.getAndSet(null);
      if (thread != null) {
        LockSupport.unpark(thread);
        woken++;
      }
    }
  }
}
