package io.github.waypointcache.internal.web;

import java.io.IOException;
import java.io.Reader;

/** Runs a task after each read, before the reader has the text. */
public final class FollowedReader extends Reader {
  private final Reader in;
  private final Runnable afterRead;

  public FollowedReader(Reader in, Runnable afterRead) {
    this.in = in;
    this.afterRead = afterRead;
  }

  @Override
  public int read(char[] chars, int offset, int length) throws IOException {
    try {
      return in.read(chars, offset, length);
    } finally {
      afterRead.run();
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
