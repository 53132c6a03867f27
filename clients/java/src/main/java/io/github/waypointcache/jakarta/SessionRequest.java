package io.github.waypointcache.jakarta;

import io.github.waypointcache.Incoming;
import io.github.waypointcache.internal.web.FollowedInput;
import io.github.waypointcache.internal.web.FollowedReader;
import io.github.waypointcache.internal.web.ResponseGuard;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpUpgradeHandler;
import jakarta.servlet.http.Part;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.Enumeration;
import java.util.Map;

/** Keeps a session with a request that goes asynchronous, and tells it of each read of a streamed body. */
final class SessionRequest extends HttpServletRequestWrapper {
  private final GuardedResponse response;
  private final ResponseGuard guard;
  private final Incoming incoming;
  private volatile SessionAsyncContext async;
  private BufferedReader reader;

  SessionRequest(HttpServletRequest request, GuardedResponse response, ResponseGuard guard) {
    super(request);
    this.response = response;
    this.guard = guard;
    incoming = guard.incoming();
  }

  boolean wentAsync() {
    return async != null;
  }

  @Override
  public AsyncContext startAsync() {
    return startAsync(this, response);
  }

  @Override
  public AsyncContext startAsync(ServletRequest in, ServletResponse out) {
    async = new SessionAsyncContext(super.startAsync(in, out), guard);
    return async;
  }

  @Override
  public AsyncContext getAsyncContext() {
    return async == null ? super.getAsyncContext() : async;
  }

  @Override
  public <T extends HttpUpgradeHandler> T upgrade(Class<T> handler) throws IOException, ServletException {
    guard.finish();
    return super.upgrade(handler);
  }

  @Override
  public ServletInputStream getInputStream() throws IOException {
    return incoming.isStream() ? new FollowedBody(super.getInputStream()) : super.getInputStream();
  }

  @Override
  public BufferedReader getReader() throws IOException {
    if (reader == null) {
      reader = incoming.isStream()
          ? new BufferedReader(new FollowedReader(super.getReader(), incoming::bodyRead)) : super.getReader();
    }
    return reader;
  }

  // The container reads a form's body for these.

  @Override
  public String getParameter(String name) {
    return read(super.getParameter(name));
  }

  @Override
  public String[] getParameterValues(String name) {
    return read(super.getParameterValues(name));
  }

  @Override
  public Map<String, String[]> getParameterMap() {
    return read(super.getParameterMap());
  }

  @Override
  public Enumeration<String> getParameterNames() {
    return read(super.getParameterNames());
  }

  @Override
  public Part getPart(String name) throws IOException, ServletException {
    return read(super.getPart(name));
  }

  @Override
  public Collection<Part> getParts() throws IOException, ServletException {
    return read(super.getParts());
  }

  private <T> T read(T result) {
    incoming.bodyRead();
    return result;
  }

  private final class FollowedBody extends ServletInputStream {
    private final ServletInputStream in;
    private final InputStream followed;

    FollowedBody(ServletInputStream in) {
      this.in = in;
      followed = new FollowedInput(in, incoming::bodyRead);
    }

    @Override
    public int read() throws IOException {
      return followed.read();
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return followed.read(bytes, offset, length);
    }

    @Override
    public void close() throws IOException {
      in.close();
    }

    @Override
    public boolean isFinished() {
      return in.isFinished();
    }

    @Override
    public boolean isReady() {
      return in.isReady();
    }

    @Override
    public void setReadListener(ReadListener listener) {
      in.setReadListener(listener);
    }
  }
}
