package io.github.waypointcache;

import io.github.waypointcache.WaypointException.Code;
import java.util.List;
import java.util.Map;

/**
 * A write's ID that comes from a queue's message, so that a redelivery makes the same write and undoes nothing.
 *
 * <p>The write counts as made when the message was stamped, and its TTL counts from then. It fails with STALE if its
 * session knows of a later write of its key, and with BADID once the stamp is 60 s old.
 */
public final class MessageId {
  /** The header that carries a message's stamp. */
  public static final String HEADER = "waypoint-message";
  private static final int MAX_STEP = 999;

  final String text;

  private MessageId(String text) {
    this.text = text;
  }

  /**
   * Returns the ID of one of a message's writes.
   *
   * @param headers the message's, from {@link Cache#messageHeaders}
   * @param step from 0 to 999. Of the writes that one message makes to a key, the highest wins.
   * @throws WaypointException with BADID unless the message has one stamp
   */
  public static MessageId of(Map<String, String> headers, int step) {
    if (step < 0 || step > MAX_STEP) {
      throw Limits.invalid("the step is " + step + "; it must be from 0 to " + MAX_STEP);
    }
    List<String> stamps = Session.copiesOf(HEADER, headers).stream().distinct().toList();
    if (stamps.size() != 1 || stamps.get(0).startsWith("none")) {
      throw new WaypointException(Code.BADID,
          "the message needs one stamp; send it with the headers from messageHeaders()");
    }
    if (!stamps.get(0).matches("[\\w.-]{1,200}")) {
      throw Limits.invalid("the " + HEADER + " header is damaged");
    }
    return new MessageId(stamps.get(0) + "+" + step);
  }
}
