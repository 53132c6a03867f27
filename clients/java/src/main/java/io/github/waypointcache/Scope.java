package io.github.waypointcache;

/**
 * A thread's stay in a session. Closing it puts the thread back as it was, even if scopes inside it were left open. So
 * a pooled thread keeps no session from an earlier request.
 */
public final class Scope implements AutoCloseable {
  private static final ThreadLocal<Scope> INNERMOST = new ThreadLocal<>();

  private final Thread thread = Thread.currentThread();
  private final Scope outer = INNERMOST.get();
  private final Session session;

  private Scope(Session session) {
    this.session = session;
  }

  /** With null, the thread is in no session. */
  static Scope open(Session session) {
    Scope scope = new Scope(session);
    INNERMOST.set(scope);
    return scope;
  }

  static Session currentSession() {
    Scope scope = INNERMOST.get();
    return scope == null ? null : scope.session;
  }

  static <T, E extends Exception> T within(Session session, Work<T, E> work) throws E {
    Scope scope = open(session);
    try (scope) {
      return work.call();
    }
  }

  static void within(Session session, Runnable work) {
    Scope scope = open(session);
    try (scope) {
      work.run();
    }
  }

  /**
   * Leaves the session, unless that has been done.
   *
   * @throws IllegalStateException on any thread but the one that entered
   */
  @Override
  public void close() {
    if (Thread.currentThread() != thread) {
      throw new IllegalStateException(
          "a scope must be closed by the thread that opened it, which is still in its session");
    }
    for (Scope open = INNERMOST.get(); open != null; open = open.outer) {
      if (open == this) {
        INNERMOST.set(outer);
        return;
      }
    }
  }
}
