package io.github.waypointcache;

import io.github.waypointcache.internal.wire.Command;
import java.util.function.Function;

/**
 * A command, and how to read its reply, whose values begin at index 1. Blocking calls and futures share these.
 *
 * @param command what to send, or null if there is nothing
 */
record Op<T>(Command command, Function<Object[], T> reader) {
  static Op<Void> of(Command command) {
    return new Op<>(command, reply -> null);
  }

  static <T> Op<T> done(T result) {
    return new Op<>(null, reply -> result);
  }
}
