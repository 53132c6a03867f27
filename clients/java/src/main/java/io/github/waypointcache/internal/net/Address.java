package io.github.waypointcache.internal.net;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a node takes clients. */
public record Address(String host, int port) {
  private static final Pattern FORM = Pattern.compile("(?:\\[([^\\]\\s]+)]|([^:/,\\s]+)):(\\d{1,5})");

  /** Reads {@code host:port}, where an IPv6 host is in brackets. */
  public static Address parse(String text) {
    Matcher found = FORM.matcher(text);
    int port = found.matches() ? Integer.parseInt(found.group(3)) : 0;
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("the address \"" + text + "\" is not host:port");
    }
    return new Address(found.group(found.group(1) == null ? 2 : 1), port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
