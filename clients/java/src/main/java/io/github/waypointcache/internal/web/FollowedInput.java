package io.github.waypointcache.internal.web;

import java.io.IOException;
import java.io.InputStream;

/** Runs a task after each read, before the reader has the bytes. */
public final class FollowedInput extends InputStream {
  private final InputStream in;
  private final Runnable afterRead;

  public FollowedInput(InputStream in, Runnable afterRead) {
    this.in = in;
    this.afterRead = afterRead;
  }

  @Override
  public int read() throws IOException {
    try {
      return in.read();
    } finally {
      afterRead.run();
    }
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    try {
      return in.read(bytes, offset, length);
    } finally {
      afterRead.run();
    }
  }

  @Override
  public int available() throws IOException {
    return in.available();
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
