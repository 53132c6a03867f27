package io.github.waypointcache.internal.web;

import io.github.waypointcache.Incoming;

/**
 * Keeps a servlet response's token up to date until the container sends the header, and then ends the session's calls.
 *
 * <p>The container's own buffer holds the body meanwhile, so its rules for charsets, resets and error pages stand.
 * Anything that might commit the response must therefore go through {@link #around}.
 */
public final class ResponseGuard {
  private final Visit visit;
  private final Incoming incoming;
  private final ResponseHeaders response;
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

  public ResponseGuard(Visit visit, ResponseHeaders response) {
    this(visit, visit.incoming(), response);
  }

  private ResponseGuard(Visit visit, Incoming incoming, ResponseHeaders response) {
    this.visit = visit;
    this.incoming = incoming;
    this.response = response;
  }

  /** Returns a guard for the error page that replaces this response. */
  public ResponseGuard forErrorPage(ResponseHeaders page) {
    return new ResponseGuard(visit, incoming.again(), page);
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
      visit.send(incoming.replyToken(), response);
      stamped = true;
    }
  }

  /** The handler has changed the headers, which may have lost the token or now forbid cookies. */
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
    if (!sent && response.isCommitted()) {
      end();
    }
  }
}
