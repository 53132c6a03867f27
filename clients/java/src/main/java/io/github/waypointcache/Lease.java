package io.github.waypointcache;

import io.github.waypointcache.internal.net.Engine;
import io.github.waypointcache.internal.net.Patience;
import io.github.waypointcache.internal.net.Task;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** A caller's turn to load a key, which it renews until it has finished. If a renewal fails, the lease soon lapses. */
final class Lease {
  /** This is under a third of a lease's term. */
  static final long RENEW_EVERY_MS = 150;
  private static final Executor TIMER =
      CompletableFuture.delayedExecutor(RENEW_EVERY_MS, TimeUnit.MILLISECONDS, Runnable::run);

  private final Engine engine;
  private final Task task;
  private final Slot slot;
  private final String id;
  private final long endsAt = System.nanoTime() + RowOptions.LOADER_PATIENCE.toNanos();
  private volatile boolean ended;

  Lease(Caller caller, Slot slot, String id) {
    engine = caller.engine();
    task = caller.task().fork();
    this.slot = slot;
    this.id = id;
    TIMER.execute(this::renew);
  }

  static String newId() {
    return Long.toUnsignedString(ThreadLocalRandom.current().nextLong(), Character.MAX_RADIX);
  }

  /** Lets another caller load at once, unless the key was filled. */
  void end(boolean filled) {
    ended = true;
    if (!filled) {
      send("RELEASE");
    }
  }

  private void renew() {
    if (!ended && !engine.isClosed() && System.nanoTime() - endsAt < 0) {
      send("RENEW").whenComplete((reply, failure) -> TIMER.execute(this::renew));
    }
  }

  private CompletableFuture<?> send(String verb) {
    return engine.submit(task, slot.load().add(verb).add(id), Patience.LOOKUP).result();
  }
}
