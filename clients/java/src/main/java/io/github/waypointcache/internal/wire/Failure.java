package io.github.waypointcache.internal.wire;

import java.util.Set;

/** An error reply, or the client's own reason why a call failed. It has no stack, since it crosses threads. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final Set<String> REFUSED_FOR_NOW = Set.of("TRYAGAIN", "CLUSTERDOWN", "LOADING");
  private static final Set<String> DENIALS =
      Set.of("OOM", "BADTOKEN", "NOPERM", "NOAUTH", "WRONGPASS", "ERR", "CLUSTERDOWN");

  private final String prefix;
  private final String detail;

  /** Makes a failure from an error's first word, such as TRYAGAIN, and the rest. */
  public Failure(String prefix, String detail, Throwable cause) {
    super(prefix + " " + detail, cause, false, false);
    this.prefix = prefix;
    this.detail = detail;
  }

  public Failure(String prefix, String detail) {
    this(prefix, detail, null);
  }

  static Failure parse(String line) {
    String[] words = line.split(" ", 2);
    return new Failure(words[0], words.length > 1 ? words[1] : "");
  }

  public static Failure unavailable(String address, Throwable cause) {
    return new Failure("UNAVAILABLE", address + ": " + cause, cause);
  }

  public static Failure closed() {
    return new Failure("CLOSED", "the client is closed");
  }

  public String prefix() {
    return prefix;
  }

  public boolean is(String other) {
    return prefix.equals(other);
  }

  /** Whether a node could give no right answer just now, as during a partition. */
  public boolean isTryAgain() {
    return REFUSED_FOR_NOW.contains(prefix);
  }

  public boolean isRetryable() {
    return isTryAgain() || is("BUSY") || is("UNAVAILABLE");
  }

  /** Whether overload has refused a session's first call. */
  public boolean isTurnedAway() {
    return is("BUSY") && detail.startsWith("new sessions");
  }

  /** Whether a caller would take this to mean that no write was made. */
  public boolean deniesWrite() {
    return DENIALS.contains(prefix) || isTurnedAway();
  }

  /** Whether servers have refused the session for good. */
  public boolean breaksSession() {
    return is("LOST") || is("BADTOKEN");
  }

  /** Returns the number that follows these words at the end of the text, or zero. */
  public long numberAfter(String words) {
    int at = detail.lastIndexOf(words);
    String digits = at < 0 ? "" : detail.substring(at + words.length());
    try {
      return Long.parseLong(digits);
    } catch (NumberFormatException e) {
      return 0;
    }
  }
}
