package io.github.waypointcache.internal.web;

import java.io.PrintWriter;
import java.io.Writer;

/** A servlet response's writer. It buffers nothing itself. */
public final class GuardedWriter extends PrintWriter {
  private final PrintWriter writer;

  public GuardedWriter(PrintWriter writer, ResponseGuard guard) {
    super(new Writer() {
      @Override
      public void write(char[] chars, int offset, int length) {
        guard.around(() -> writer.write(chars, offset, length));
      }

      @Override
      public void flush() {
        guard.around(writer::flush);
      }

      @Override
      public void close() {
        guard.around(writer::close);
      }
    });
    this.writer = writer;
  }

  @Override
  public boolean checkError() {
    return super.checkError() || writer.checkError();
  }
}
