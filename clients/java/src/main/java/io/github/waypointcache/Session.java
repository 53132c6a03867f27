package io.github.waypointcache;

import io.github.waypointcache.WaypointException.Code;
import io.github.waypointcache.internal.net.Task;
import io.github.waypointcache.internal.token.Parts;
import io.github.waypointcache.internal.wire.Failure;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The causal past of one task, such as a booking. A read in it reflects everything that the task has written or seen,
 * on any node. Parallel branches of the task may share it, and it belongs to no client.
 *
 * <p>A call uses the session that its thread is in, or the one given to {@link Cache#using}. New threads inherit none.
 * {@link SessionExecutors} takes it along to others.
 */
public final class Session {
  /** The header, or the key of metadata, that carries a token. */
  public static final String HEADER = "waypoint-token";

  final Task task;

  /** Starts a task that has seen nothing yet. */
  public Session() {
    this(new Task());
  }

  private Session(Task task) {
    this.task = task;
  }

  /**
   * Continues the task that exported a token.
   *
   * @throws WaypointException with BADTOKEN if that is damaged, empty or null, as a dropped header would be
   */
  public static Session fromToken(String token) {
    Session session = new Session();
    session.merge(token);
    return session;
  }

  /**
   * Continues the task that gave a message its {@link Cache#messageHeaders}. Names may be in any case.
   *
   * @throws WaypointException with NOTOKEN if they have no token
   */
  public static Session fromHeaders(Map<String, String> headers) {
    List<String> tokens = copiesOf(HEADER, headers);
    if (tokens.isEmpty()) {
      throw new WaypointException(Code.NOTOKEN, "the message has no " + HEADER + " header");
    }
    return fromToken(String.join(".", tokens));
  }

  /**
   * Returns the session that this thread is in.
   *
   * @throws WaypointException with NOSESSION if there is none
   */
  public static Session current() {
    Session session = Scope.currentSession();
    if (session == null) {
      throw new WaypointException(Code.NOSESSION, "this thread is in no session; add Waypoint's filter,"
          + " wrap the executor with SessionExecutors, or pass a session to using()");
    }
    return session;
  }

  /** Returns the session that this thread is in, if any. */
  public static Optional<Session> find() {
    return Optional.ofNullable(Scope.currentSession());
  }

  /** Puts this thread in the session until the scope is closed. Use it with {@code try}. */
  public Scope enter() {
    return Scope.open(this);
  }

  /** Does some work in the session, and returns its result. */
  public <T, E extends Exception> T call(Work<T, E> work) throws E {
    return Scope.within(this, work);
  }

  /** Runs a task in the session. */
  public void run(Runnable work) {
    Scope.within(this, work);
  }

  /** Returns the token, which is URL-safe text with no time limit. */
  public String export() {
    return task.export().withMarks();
  }

  /**
   * Adds the past of a token, such as one that came back from another service.
   *
   * @throws WaypointException with BADTOKEN if that is damaged, empty or null, which changes nothing
   */
  public void merge(String token) {
    add(parse(token));
  }

  /** Returns a copy whose later calls leave this session alone. It may outlive a response. */
  public Session fork() {
    return new Session(task.fork());
  }

  /** Whether a call has failed with LOST or BADTOKEN, here or in a service that was called. No retry cures that. */
  public boolean isBroken() {
    return task.past.isBroken();
  }

  /** Returns by how much that has raised the past's gains. */
  long add(List<String> parts) {
    long gained = task.past.add(parts);
    task.shorten();
    return gained;
  }

  static List<String> parse(String token) {
    try {
      return Parts.parse(token == null ? "" : token);
    } catch (Failure e) {
      throw new WaypointException(e);
    }
  }

  static List<String> copiesOf(String name, Map<String, String> headers) {
    return headers.entrySet().stream()
        .filter(header -> name.equalsIgnoreCase(header.getKey()) && header.getValue() != null)
        .map(Map.Entry::getValue)
        .toList();
  }
}
