package io.github.waypointcache;

/**
 * What a {@link Watch} tells. Several changes of a key may make one event, and an event may come twice.
 *
 * @param kind what has happened
 * @param key the key that has changed, or null for a reset or progress
 * @param token covers the event, so whoever it is passed on to reads nothing older
 * @param cursor where to resume, once this event has been handled
 */
public record WatchEvent(Kind kind, String key, String token, String cursor) {
  /** The kinds of event. */
  public enum Kind {
    /** Read the keys now. It begins a watch, and comes again whenever changes may have been missed. */
    RESET,
    /** The key has been given a value or a TTL. */
    SET,
    /** The key has been deleted. */
    DELETE,
    /** The key has expired. */
    EXPIRED,
    /** There is a new cursor, as there is about twice a second. */
    PROGRESS
  }
}
