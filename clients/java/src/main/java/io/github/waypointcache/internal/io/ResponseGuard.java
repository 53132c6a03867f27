package io.github.waypointcache.internal.io;

import io.github.waypointcache.Incoming;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps a servlet response's token up to date until the container sends the header, and then ends the session's calls.
 *
 * <p>The container's own buffer holds the body meanwhile, so its rules for charsets, resets and error pages stand.
 * Anything that might commit the response must therefore go through {@link #around}.
 */
public final class ResponseGuard {
  private final Incoming incoming;
  private final BooleanSupplier isCommitted;
  private final Consumer<String> header;
  private boolean stamped;
  /** Once it is set, the response is left alone, since the container may have given it to another request. */
  private volatile boolean sent;

  /**
   * Something that might commit the response.
   *
   * @param <E> what it throws
   */
  @FunctionalInterface
  public interface Step<E extends Exception> {
    void run() throws E;
  }

  public ResponseGuard(Incoming incoming, BooleanSupplier isCommitted, Consumer<String> header) {
    this.incoming = incoming;
    this.isCommitted = isCommitted;
    this.header = header;
  }

  public Incoming incoming() {
    return incoming;
  }

  public <E extends Exception> void around(Step<E> step) throws E {
    stamp();
    try {
      step.run();
    } finally {
      noteIfSent();
    }
  }

  /** Brings the header up to date, or fails if it has left and is not. */
  public synchronized void stamp() {
    noteIfSent();
    if (sent) {
      incoming.checkCovered();
    } else if (!stamped || !incoming.isCovered()) {
      header.accept(incoming.replyToken());
      stamped = true;
    }
  }

  /** The response has lost its headers. */
  public synchronized void reset() {
    stamped = false;
  }

  /** The handler has finished, and the container will send what is left. */
  public synchronized void finish() {
    stamped = false; // the session may have broken since, which adds nothing to its past
    try {
      stamp();
    } finally {
      end();
    }
  }

  public void end() {
    sent = true;
    incoming.headerSent();
  }

  private void noteIfSent() {
    if (!sent && isCommitted.getAsBoolean()) {
      end();
    }
  }
}
