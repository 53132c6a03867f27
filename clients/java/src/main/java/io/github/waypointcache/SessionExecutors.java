package io.github.waypointcache;

import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Takes a session along to other threads. A task runs in the session of the thread that wrapped or submitted it, or in
 * none if that had none. Its thread is then as it was before.
 *
 * <p>A later stage of a {@code CompletableFuture} is submitted by whichever thread ends the stage before it. Give such
 * a stage an executor from {@link #bind}, or a cache from {@link Cache#using}.
 */
public final class SessionExecutors {
  private SessionExecutors() {}

  /** Ties a task to this thread's session. It also serves as a {@code TaskDecorator} of Spring's. */
  public static Runnable wrap(Runnable task) {
    Session session = Scope.currentSession();
    return () -> Scope.within(session, task);
  }

  /** Ties a task to this thread's session. */
  public static <T> Callable<T> wrap(Callable<T> task) {
    Session session = Scope.currentSession();
    return () -> Scope.within(session, task::call);
  }

  /** Returns an executor that runs each task in the session of the thread that submits it. */
  public static Executor following(Executor executor) {
    return task -> executor.execute(wrap(task));
  }

  /** Returns a service that runs each task in the session of the thread that submits it. Shutting it down ends both. */
  public static ExecutorService following(ExecutorService service) {
    return new Following(service);
  }

  /** Returns an executor that runs every task in one session, whoever submits it. */
  public static Executor bind(Session session, Executor executor) {
    return task -> executor.execute(() -> session.run(task));
  }

  private static final class Following extends AbstractExecutorService {
    private final ExecutorService service;

    Following(ExecutorService service) {
      this.service = service;
    }

    @Override
    public void execute(Runnable task) {
      service.execute(wrap(task));
    }

    @Override
    public void shutdown() {
      service.shutdown();
    }

    @Override
    public List<Runnable> shutdownNow() {
      return service.shutdownNow();
    }

    @Override
    public boolean isShutdown() {
      return service.isShutdown();
    }

    @Override
    public boolean isTerminated() {
      return service.isTerminated();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
      return service.awaitTermination(timeout, unit);
    }
  }
}
