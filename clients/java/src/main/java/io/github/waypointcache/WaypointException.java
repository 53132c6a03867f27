package io.github.waypointcache;

import io.github.waypointcache.internal.wire.Failure;
import java.util.Arrays;

/** A call has failed, after the retries that were safe. Its {@link #code} says what to do. */
public final class WaypointException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Code code;
  private final boolean turnedAway;

  /** The kinds of failure. A write was not made unless its kind says that it may have been. */
  public enum Code {
    /** A partition, or replicas that are down, allowed no right answer in time. A write may have been made. */
    TRYAGAIN,
    /** The load stayed beyond capacity. A write may have been made, unless the session was turned away. */
    BUSY,
    /** No node answered in time. A write may have been made. */
    UNAVAILABLE,
    /** The write's ID has run out, or its message has no stamp. The write may have been made. */
    BADID,
    /** The token is empty, damaged, or another cluster's. */
    BADTOKEN,
    /** The session may depend on writes that were destroyed. Only the application can decide to start a new one. */
    LOST,
    /** The memory limit is reached. Deletes still work. */
    OOM,
    /** The primary's row is below a revision that the cache knows of, or a message's write is older than its key's. */
    STALE,
    /** The key holds another type of value. */
    WRONGTYPE,
    /** The password is missing or wrong. */
    NOAUTH,
    /** The user has not been granted a key. */
    NOPERM,
    /** A node refused the call for the reason that the message gives. */
    ERR,
    /** A node gave an error that this client does not know. A write may have been made. */
    UNKNOWN,
    /** A key, value or TTL is out of range. */
    INVALID,
    /** The thread is in no session. A read without the task's token could be stale. */
    NOSESSION,
    /** A request, response or message came without its token. Something on the way has dropped it. */
    NOTOKEN,
    /** The session's token has left in a header, and so cannot cover this. */
    ANSWERED,
    /** The thread was interrupted, and still is. A write may have been made. */
    CANCELLED,
    /** The client is closed. A write may have been made. */
    CLOSED
  }

  /** Makes an exception, as a test's stand-in for the cache might. */
  public WaypointException(Code code, String detail) {
    super(code + " " + detail);
    this.code = code;
    turnedAway = false;
  }

  WaypointException(Failure failure) {
    super(failure.getMessage(), failure.getCause());
    code = codeOf(failure);
    turnedAway = failure.isTurnedAway();
  }

  /** Returns the kind of failure. */
  public Code code() {
    return code;
  }

  /** Whether the same call may succeed later. Ask {@link #isTurnedAway} first. */
  public boolean isRetryable() {
    return code == Code.TRYAGAIN || code == Code.BUSY || code == Code.UNAVAILABLE;
  }

  /** Whether overload has refused the session's first call. Fail the task, since a retry adds to the overload. */
  public boolean isTurnedAway() {
    return turnedAway;
  }

  private static Code codeOf(Failure failure) {
    if (failure.isTryAgain()) {
      return Code.TRYAGAIN;
    }
    Code otherwise = failure.is("WRONGPASS") ? Code.NOAUTH : Code.UNKNOWN;
    return Arrays.stream(Code.values()).filter(code -> failure.is(code.name())).findAny().orElse(otherwise);
  }
}
