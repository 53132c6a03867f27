package io.github.waypointcache;

import io.github.waypointcache.WaypointException.Code;
import io.github.waypointcache.internal.net.Task;
import io.github.waypointcache.internal.token.Parts;
import java.util.List;

/**
 * A service's side of one request. It is for authors of middleware, who take these steps:
 *
 * <ol>
 *   <li>{@link #accept} the request, and run its handler in the {@link #session}.
 *   <li>Call {@link #bodyRead} after each read of its body.
 *   <li>Put the {@link #replyToken} in the response's header, errors included, and call {@link #headerSent}.
 *   <li>Call {@link #checkCovered} before each later part of the response.
 * </ol>
 */
public final class Incoming {
  /** A header to copy from the request to its response, by which a proxy knows who has answered. */
  public static final String SENDER_HEADER = "waypoint-sender";

  private final Session session;
  /** What to merge again after each read, if the request is a stream. */
  private final List<String> undated;
  private volatile long covered = -1;

  private Incoming(Session session, List<String> undated) {
    this.session = session;
    this.undated = undated;
  }

  /**
   * Continues the session of a request.
   *
   * @param tokens each value of the header {@link Session#HEADER}
   * @param entryPoint whether a task may begin here, and so come with none
   * @throws WaypointException with NOTOKEN or BADTOKEN, if the request should be refused
   */
  public static Incoming accept(List<String> tokens, boolean entryPoint) {
    if (tokens.isEmpty() && !entryPoint) {
      throw new WaypointException(Code.NOTOKEN, "the request has no " + Session.HEADER
          + " header, and this is no entry point");
    }
    List<String> parts = tokens.isEmpty() ? List.of() : Session.parse(String.join(".", tokens));
    Session session = new Session();
    session.task.past.add(parts);
    return new Incoming(session, Parts.ofStream(parts));
  }

  /** Returns the same request for a second response, such as an error page that replaces the first. */
  public Incoming again() {
    Session copy = session.fork();
    if (session.isBroken()) {
      copy.task.past.markBroken();
    }
    return new Incoming(copy, undated);
  }

  /** Returns the handler's session. */
  public Session session() {
    return session;
  }

  /** Whether the caller may use the cache while it sends the body. If not, {@link #bodyRead} does nothing. */
  public boolean isStream() {
    return !undated.isEmpty();
  }

  /** Has the session see what the caller did before it sent the bytes that have been read. */
  public void bodyRead() {
    if (!session.task.isAnswered()) {
      session.task.past.add(undated);
    }
  }

  /** Returns the token for the response. It first waits for any of the session's writes that are under way. */
  public String replyToken() {
    session.task.settle();
    covered = session.task.past.gains();
    return session.isBroken() ? session.export() + "." + Parts.BROKEN : session.export();
  }

  /** Whether the last {@link #replyToken} still covers all that the session has done. */
  public boolean isCovered() {
    return covered == session.task.past.gains() && !session.task.isWriting();
  }

  /** Makes the session's later calls fail with ANSWERED, since the caller could not learn of them. */
  public void headerSent() {
    session.task.markAnswered();
  }

  /**
   * Fails if a call has outlasted the header.
   *
   * @throws WaypointException with ANSWERED, upon which the response should be broken off
   */
  public void checkCovered() {
    if (!isCovered()) {
      throw new WaypointException(Task.tooLate());
    }
  }
}
