package io.github.waypointcache.internal.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.github.waypointcache.internal.token.Past.View;
import io.github.waypointcache.internal.token.Unanswered;
import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One command in a session. Before it leaves, it resolves the session's marks, and a write waits for those that got no
 * answer. Afterwards it tells the session what became of it, and only then its caller.
 */
public final class Call {
  private static final Object[] TOKEN_ALONE = {};

  private final Engine engine;
  private final Task task;
  private final Command command;
  private final Kind kind;
  private final Patience patience;
  private final CompletableFuture<Object[]> result = new CompletableFuture<>();
  private long deadline;
  private View sent;
  private volatile WriteId id;
  private Delivery delivery;

  /** What it does with the session's parts. */
  enum Kind {
    USUAL,
    /** It takes the marks too, and replaces them. */
    SYNC,
    /** It takes so many as a node can merge, and replaces them. */
    MERGE
  }

  Call(Engine engine, Task task, Command command, Kind kind, Patience patience) {
    this.engine = engine;
    this.task = task;
    this.command = command;
    this.kind = kind;
    this.patience = patience;
    deadline = engine.clock().now() + engine.settings().timeout();
  }

  /** Returns the reply, whose values begin at index 1, or else a {@link Failure}. It completes on the loop. */
  public CompletableFuture<Object[]> result() {
    return result;
  }

  /** Blocks until the result is done. */
  public void await() throws InterruptedException {
    engine.loop().sleepers.await(result);
  }

  /** Gives the call up. Once this returns, the session puts its later writes after this one. Not for the loop. */
  public void abandon() {
    if (!result.isDone()) {
      CompletableFuture.runAsync(() -> fail(new Failure("CANCELLED", "the caller gave up")), engine.loop()).join();
    }
  }

  Command command() {
    return command;
  }

  /** Returns what puts later writes after this one, if it has left and is under way. For any thread. */
  Unanswered asUnanswered() {
    WriteId known = id;
    return known == null || result.isDone() ? Unanswered.NONE : Unanswered.in(sent.token()).followedBy(known.pin());
  }

  void begin() {
    if (kind != Kind.MERGE && task.past.size() > Tunables.MAX_MERGED) {
      engine.shorten(task).thenRun(this::resolveMarks);
    } else {
      resolveMarks();
    }
  }

  void fail(Failure cause) {
    if (delivery == null) {
      result.completeExceptionally(cause);
    } else {
      delivery.fail(cause);
    }
  }

  private void resolveMarks() {
    View view = task.past.view();
    if (kind != Kind.USUAL || view.marks().isEmpty()) {
      awaitTurn(view);
      return;
    }
    Call sync = new Call(engine, task, new Command("WP.SYNC").token(), Kind.SYNC, Patience.FULL);
    sync.deadline = deadline;
    sync.result.whenComplete((reply, failure) -> {
      if (failure == null) {
        awaitTurn(task.past.view());
      } else {
        fail((Failure) failure);
      }
    });
    sync.begin();
  }

  /**
   * A node would hold the write too. But a caller who gave up meanwhile would leave a new write in doubt, and so one
   * who always gives up soon would never get through.
   */
  private void awaitTurn(View view) {
    if (!command.writes() || command.fixedId() != null) {
      send(view);
      return;
    }
    long wait = Unanswered.in(view.token()).until() - engine.clock().clusterTime();
    // No deadline lies beyond an ID's life. Such a part is damaged, and a node is to say so at once.
    if (wait > 0 && wait <= Tunables.ID_LIFE) {
      wait = Math.min(wait, Math.max(engine.settings().timeout(), Tunables.FIRST_LEASE) + Tunables.COMMITS_WITHIN);
      deadline += wait;
      engine.pause(wait, () -> send(view));
    } else if (engine.clock().hasLeapt()) {
      engine.readTime().whenComplete((read, failure) -> send(view));
    } else {
      send(view);
    }
  }

  private void send(View view) {
    if (result.isDone()) {
      return;
    }
    sent = kind == Kind.MERGE ? view.first(Tunables.MAX_MERGED) : view;
    if (command.writes() && command.fixedId() == null) {
      id = new WriteId(engine.clock(), command.ttlMicros());
    }
    String token = kind == Kind.SYNC ? sent.withMarks() : sent.token();
    delivery = new Delivery(engine.region(), command, token, id, this::end);
    boolean quick = patience == Patience.QUICK || patience == Patience.LOOKUP && !view.needsCache();
    long until = quick ? Math.min(deadline, delivery.beganAt() + engine.settings().fallbackAfter()) : deadline;
    engine.deliver(delivery, until, quick);
  }

  private void end(Delivery ended) {
    if (ended.failure() != null) {
      noteFailure(ended);
      result.completeExceptionally(ended.failure());
      return;
    }
    Object[] reply = ended.reply() instanceof Object[] ? (Object[]) ended.reply() : TOKEN_ALONE;
    String token = new String((byte[]) (reply == TOKEN_ALONE ? ended.reply() : reply[0]), ISO_8859_1);
    switch (kind) {
      case SYNC -> task.past.resolve(sent, token);
      case MERGE -> task.past.replace(sent, token);
      default -> task.past.advance(sent, token);
    }
    if (ended.trail() != null) {
      engine.region().trails.leave(task.past.view().token(), ended.trail());
    }
    if (kind != Kind.MERGE && task.isLong()) {
      engine.shorten(task).thenRun(() -> result.complete(reply));
    } else {
      result.complete(reply);
    }
  }

  private void noteFailure(Delivery ended) {
    if (kind != Kind.MERGE && ended.failure().breaksSession()) { // a merge may have gone to another cluster
      task.past.markBroken();
    }
    if (id != null && ended.isInDoubt()) {
      task.past.add(List.of(Unanswered.in(sent.token()).followedBy(id.landsBy()).part()));
    }
  }
}
