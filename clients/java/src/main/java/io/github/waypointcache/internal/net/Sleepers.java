package io.github.waypointcache.internal.net;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Has blocked callers wake each other. Waking a thread costs more than all the rest of a call, and the scheduler often
 * gives that thread the waker's core. A loop that woke each one would lose its core for nearly every call.
 */
final class Sleepers {
  private static final int FAN_OUT = 4;

  /** The threads whose calls have ended. */
  private final Queue<Thread> due = new ConcurrentLinkedQueue<>();

  /** Blocks until a future that the loop completes is done. */
  void await(CompletableFuture<?> result) throws InterruptedException {
    Thread thread = Thread.currentThread();
    result.whenComplete((reply, failure) -> due.add(thread));
    while (!result.isDone()) {
      LockSupport.park(this);
      wake(FAN_OUT);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  boolean anyDue() {
    return !due.isEmpty();
  }

  void wake(int most) {
    for (int i = 0; i < most; i++) {
      Thread thread = due.poll();
      if (thread == null) {
        return;
      }
      LockSupport.unpark(thread);
    }
  }
}
