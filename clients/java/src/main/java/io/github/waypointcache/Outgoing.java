package io.github.waypointcache;

import io.github.waypointcache.WaypointException.Code;
import io.github.waypointcache.internal.net.Task;
import io.github.waypointcache.internal.token.Parts;
import java.util.List;

/**
 * A caller's side of one request. It is for authors of interceptors, who take these steps:
 *
 * <ol>
 *   <li>Put the {@link #token} in the request's header, and call {@link #checkCovered} before each part of a streamed
 *       body.
 *   <li>Give each header and trailer of the response to {@link #merge}, errors included.
 *   <li>Call {@link #requireToken} for a response that has succeeded, and {@link #bodyRead} after each read of its
 *       body.
 * </ol>
 */
public final class Outgoing {
  private final Session session;
  private final String token;
  /** The session's gains that the callee knows of, since they were sent to it or came from it. */
  private long known;
  private boolean merged;
  private List<String> undated = List.of();

  /**
   * Begins a request.
   *
   * @param given any tokens that the application has put in its header, which are sent too
   * @throws WaypointException with ANSWERED if the session's own response has begun
   */
  public Outgoing(Session session, List<String> given) {
    if (session.task.isAnswered()) {
      throw new WaypointException(Task.tooLate());
    }
    this.session = session;
    known = session.task.past.gains();
    Session sent = given.isEmpty() ? session : session.fork();
    given.forEach(sent::merge);
    token = sent.export();
  }

  /** Returns the value for the header {@link Session#HEADER}. */
  public String token() {
    return token;
  }

  /**
   * Fails if the session has done anything since the header left.
   *
   * @throws WaypointException with ANSWERED, upon which the request should be broken off
   */
  public synchronized void checkCovered() {
    if (known != session.task.past.gains()) {
      throw new WaypointException(Code.ANSWERED, "the session has used the cache since the token of its streamed"
          + " request left; finish with the cache first, or send the request in session.fork()");
    }
  }

  /**
   * Takes each value of the response's header {@link Session#HEADER}.
   *
   * @throws WaypointException with BADTOKEN if one is damaged
   */
  public synchronized void merge(List<String> tokens) {
    if (!tokens.isEmpty()) {
      List<String> parts = Session.parse(String.join(".", tokens));
      known += session.add(parts);
      undated = undated.isEmpty() ? Parts.ofStream(parts) : undated;
      merged = true;
    }
  }

  /**
   * Fails unless a token has come back.
   *
   * @throws WaypointException with NOTOKEN, since the session could otherwise miss what the callee wrote
   */
  public synchronized void requireToken() {
    if (!merged) {
      throw new WaypointException(Code.NOTOKEN, "the response has no " + Session.HEADER + " header;"
          + " add Waypoint's middleware to that service, or call a third party without Waypoint's");
    }
  }

  /** Whether the callee may use the cache while it sends the body. If not, {@link #bodyRead} does nothing. */
  public synchronized boolean isStream() {
    return !undated.isEmpty();
  }

  /** Has the session see what the callee did before it sent the bytes that have been read. */
  public synchronized void bodyRead() {
    known += session.task.past.add(undated);
  }
}
