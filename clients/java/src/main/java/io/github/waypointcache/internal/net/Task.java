package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.token.Past;
import io.github.waypointcache.internal.token.Unanswered;
import io.github.waypointcache.internal.wire.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What is behind a session: its past, and its writes that are under way. It is safe for concurrent use. */
public final class Task {
  public final Past past = new Past();
  /** The engine that it last used, which merges its parts. Any will do for a session that only calls other services. */
  private volatile Engine home;
  private volatile boolean answered;
  /** For each key that is being written, what ends when all those writes have. Guarded by this, as are the rest. */
  private Map<String, CompletableFuture<?>> turns = Map.of();
  private Map<Call, CompletableFuture<?>> writes = Map.of();
  private CompletableFuture<Void> merge;

  public Task fork() {
    Task fork = new Task();
    fork.past.add(export());
    fork.home = home;
    return fork;
  }

  /** Returns its past for somebody else, whose writes then come after those that are under way here. */
  public Past.View export() {
    List<Call> underWay;
    synchronized (this) {
      underWay = List.copyOf(writes.keySet());
    }
    Unanswered all = underWay.stream().map(Call::asUnanswered).reduce(Unanswered.NONE, Unanswered::and);
    // A write that has ended meanwhile is in the past by now, so that is read last.
    return all.count() == 0 ? past.view() : past.view().with(all.part());
  }

  public void useByDefault(Engine engine) {
    if (home != engine) {
      home = engine;
    }
  }

  public boolean isLong() {
    return past.size() > Tunables.MAX_PARTS;
  }

  /** Has a node merge the parts, if they are many. It never fails, since a long token is still right. */
  public CompletableFuture<Void> shorten() {
    Engine engine = home == null ? Engine.oldestOpen() : home;
    if (engine == null || !isLong()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.supplyAsync(() -> engine.shorten(this), engine.loop()).thenCompose(merged -> merged);
  }

  /** Waits for the writes that are under way, each of which has a timeout, and then for a short token. */
  public void settle() {
    CompletableFuture<?>[] underWay;
    synchronized (this) {
      underWay = writes.values().toArray(new CompletableFuture<?>[0]);
    }
    CompletableFuture.allOf(underWay).join();
    shorten().join();
  }

  /** Notes that a response has taken the token, which can therefore cover no more. */
  public void markAnswered() {
    answered = true;
  }

  public boolean isAnswered() {
    return answered;
  }

  public synchronized boolean isWriting() {
    return writes.keySet().stream().anyMatch(write -> !write.result().isDone());
  }

  public void checkNotAnswered() {
    if (answered) {
      throw tooLate();
    }
  }

  public static Failure tooLate() {
    return new Failure("ANSWERED", "the response has begun, so its token cannot cover this; use the cache before"
        + " you flush or stream, or use session.fork() for work that the caller need not see");
  }

  /**
   * Notes a write, and returns what ends when the session's earlier writes of its keys have, or null if there are none.
   */
  CompletableFuture<?> enlist(Call write) {
    List<String> keys = write.command().writtenKeys();
    List<CompletableFuture<?>> earlier = new ArrayList<>(0);
    CompletableFuture<Void> turn = new CompletableFuture<>();
    synchronized (this) {
      if (writes.isEmpty()) {
        writes = new HashMap<>(4);
        turns = new HashMap<>(4);
      }
      writes.put(write, turn);
      for (String key : keys) {
        CompletableFuture<?> before = turns.put(key, turn);
        if (before != null && before != turn) {
          earlier.add(before);
        }
      }
    }
    CompletableFuture<?> ready = earlier.isEmpty()
        ? null : CompletableFuture.allOf(earlier.toArray(new CompletableFuture<?>[0]));
    // A write that is given up while it waits must not let the next one pass those before it.
    (ready == null ? write.result() : CompletableFuture.allOf(ready, write.result())).whenComplete((reply, failure) -> {
      synchronized (this) {
        writes.remove(write);
        keys.forEach(key -> turns.remove(key, turn));
      }
      turn.complete(null);
    });
    return ready;
  }

  /** Returns the merge that is under way, or else makes the given one that. */
  synchronized CompletableFuture<Void> joinMerge(CompletableFuture<Void> own) {
    merge = merge == null || merge.isDone() ? own : merge;
    return merge;
  }
}
