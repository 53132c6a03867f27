package io.github.waypointcache;

import io.github.waypointcache.internal.net.Call;
import io.github.waypointcache.internal.net.Engine;
import io.github.waypointcache.internal.net.Patience;
import io.github.waypointcache.internal.net.Task;
import io.github.waypointcache.internal.token.Past.View;
import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Makes blocking calls in one session. They throw {@link Failure}. */
record Caller(Engine engine, Task task) {
  /** What became of one of several commands. One of the two is null. */
  record Outcome(Object[] reply, Failure failure) {}

  Object[] call(Command command, Patience patience) {
    if (Thread.currentThread().isInterrupted()) { // a write that left now would only be put in doubt
      throw interrupted();
    }
    return await(engine.submit(task, command, patience));
  }

  /**
   * Sends commands side by side. Each reply has a token of its own. If those cannot be merged, every command counts as
   * failed, since the session's token would be too long for a header.
   */
  List<Outcome> together(List<Command> commands, Patience patience) {
    if (commands.size() <= 1) {
      return outcomes(commands, patience);
    }
    task.checkNotAnswered();
    View before = task.past.view();
    Task branch = new Task();
    branch.past.add(new View(before.token(), "", 0));
    List<Outcome> outcomes = new Caller(engine, branch).outcomes(commands, patience);
    if (branch.past.isBroken()) {
      task.past.markBroken();
    }
    if (branch.isLong() && branch.past.size() > task.past.size()) {
      return Collections.nCopies(commands.size(),
          new Outcome(null, new Failure("TRYAGAIN", "no node merged the page's tokens")));
    }
    task.past.advance(before, branch.past.view().token());
    return outcomes;
  }

  static Object[] await(Call call) {
    try {
      call.await();
    } catch (InterruptedException e) {
      call.abandon();
      throw interrupted();
    }
    return await(call.result(), call::abandon);
  }

  static <T> T await(CompletableFuture<T> result, Runnable giveUp) {
    try {
      return result.get();
    } catch (InterruptedException e) {
      giveUp.run();
      throw interrupted();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Failure ? (Failure) e.getCause() : new IllegalStateException(e.getCause());
    }
  }

  static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  static Failure interrupted() {
    Thread.currentThread().interrupt();
    return new Failure("CANCELLED", "the thread was interrupted");
  }

  private List<Outcome> outcomes(List<Command> commands, Patience patience) {
    List<Call> calls = commands.stream().map(command -> engine.submit(task, command, patience)).toList();
    List<Outcome> outcomes = new ArrayList<>();
    for (Call call : calls) {
      try {
        outcomes.add(new Outcome(await(call), null));
      } catch (Failure e) {
        outcomes.add(new Outcome(null, e));
      }
    }
    return outcomes;
  }
}
