package io.github.waypointcache;

import static io.github.waypointcache.support.Cluster.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.github.waypointcache.WaypointException.Code;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SessionTest {
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final ExecutorService following = SessionExecutors.following(thread);
  private final Session first = new Session();
  private final Session second = new Session();

  @AfterEach
  void stop() {
    following.shutdown();
  }

  @Test
  void aTaskRunsInTheSessionOfWhoeverSubmitsIt() throws Exception {
    assertSame(first, first.call(() -> following.submit(Session::current).get()));
    assertSame(second, second.call(() -> following.submit(Session::current).get()));
    assertEquals(Optional.empty(), following.submit(Session::find).get());
  }

  @Test
  void aThreadInheritsNoSession() throws Exception {
    assertEquals(Optional.empty(), first.call(() -> thread.submit(Session::find).get()));
  }

  @Test
  void aPooledThreadKeepsNoSessionThatATaskLeftOpen() throws Exception {
    assertThrows(ExecutionException.class, () -> first.call(() -> following.submit(() -> {
      second.enter();
      throw new IllegalStateException();
    }).get()));
    assertEquals(Optional.empty(), thread.submit(Session::find).get());
  }

  @Test
  void aTaskWithNoSessionDoesNotBorrowItsThreads() {
    Runnable task = SessionExecutors.wrap((Runnable) Session::current);
    assertFails(Code.NOSESSION, () -> first.run(task));
  }

  @Test
  void aScopeThatIsClosedLateBringsNoSessionBack() {
    Scope outer = first.enter();
    Scope inner = second.enter();
    outer.close();
    inner.close();
    assertEquals(Optional.empty(), Session.find());
  }

  @Test
  void anotherThreadCannotCloseAScope() {
    try (Scope scope = first.enter()) {
      Throwable cause = assertThrows(ExecutionException.class, () -> thread.submit(scope::close).get()).getCause();
      assertInstanceOf(IllegalStateException.class, cause);
    }
  }

  @Test
  void aBoundStageKeepsItsSessionWhoeverEndsTheOneBefore() {
    CompletableFuture<Void> shared = new CompletableFuture<>();
    CompletableFuture<Session> seen =
        shared.thenApplyAsync(done -> Session.current(), SessionExecutors.bind(first, following));
    second.run(() -> shared.complete(null));
    assertSame(first, seen.join());
  }

  @Test
  void aMissingOrDamagedTokenStartsNoSession() {
    for (String token : new String[] {null, "", "garbage", "new.", "AXjgPJT9441ec2QGAAMCAOZTRvB"}) {
      assertFails(Code.BADTOKEN, () -> Session.fromToken(token));
    }
    assertEquals("AXjgPJT9441ec2QGAAMCAOZTRvA", Session.fromToken("new, AXjgPJT9441ec2QGAAMCAOZTRvA").export());
  }
}
