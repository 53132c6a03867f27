// Made by copy-to-javax from jakarta/GuardedResponse.java, which is the one to edit.
package io.github.waypointcache.javax;

import io.github.waypointcache.internal.web.GuardedWriter;
import io.github.waypointcache.internal.web.ResponseGuard;
import javax.servlet.ServletOutputStream;
import javax.servlet.WriteListener;
import javax.servlet.http.HttpServletResponse;
import javax.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;

/** Sends everything that might commit a response through its guard. That includes a length which has been reached. */
final class GuardedResponse extends HttpServletResponseWrapper {
  private final ResponseGuard guard;

  GuardedResponse(HttpServletResponse response, ResponseGuard guard) {
    super(response);
    this.guard = guard;
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    return new GuardedOutput(super.getOutputStream());
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    return new GuardedWriter(super.getWriter(), guard);
  }

  @Override
  public void flushBuffer() throws IOException {
    guard.around(super::flushBuffer);
  }

  @Override
  public void sendError(int status) throws IOException {
    guard.around(() -> super.sendError(status));
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    guard.around(() -> super.sendError(status, message));
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    guard.around(() -> super.sendRedirect(location));
  }

  @Override
  public void setContentLength(int length) {
    guard.around(() -> super.setContentLength(length));
  }

  @Override
  public void setContentLengthLong(long length) {
    guard.around(() -> super.setContentLengthLong(length));
  }

  @Override
  public void setHeader(String name, String value) {
    withHeader(name, () -> super.setHeader(name, value));
  }

  @Override
  public void addHeader(String name, String value) {
    withHeader(name, () -> super.addHeader(name, value));
  }

  @Override
  public void setIntHeader(String name, int value) {
    withHeader(name, () -> super.setIntHeader(name, value));
  }

  @Override
  public void addIntHeader(String name, int value) {
    withHeader(name, () -> super.addIntHeader(name, value));
  }

  @Override
  public void reset() {
    super.reset();
    guard.reset();
  }

  private void withHeader(String name, Runnable change) {
    if ("Content-Length".equalsIgnoreCase(name)) {
      guard.around(change::run);
    } else {
      change.run();
      guard.reset();
    }
  }

  private final class GuardedOutput extends ServletOutputStream {
    private final ServletOutputStream out;

    GuardedOutput(ServletOutputStream out) {
      this.out = out;
    }

    @Override
    public void write(int b) throws IOException {
      guard.around(() -> out.write(b));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      guard.around(() -> out.write(bytes, offset, length));
    }

    @Override
    public void print(String text) throws IOException {
      guard.around(() -> out.print(text));
    }

    @Override
    public void flush() throws IOException {
      guard.around(out::flush);
    }

    @Override
    public void close() throws IOException {
      guard.around(out::close);
    }

    @Override
    public boolean isReady() {
      return out.isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      out.setWriteListener(listener);
    }
  }
}
