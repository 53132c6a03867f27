// Made by copy-to-javax from jakarta/SessionAsyncContext.java, which is the one to edit.
package io.github.waypointcache.javax;

import io.github.waypointcache.internal.web.ResponseGuard;
import javax.servlet.AsyncContext;
import javax.servlet.AsyncEvent;
import javax.servlet.AsyncListener;
import javax.servlet.ServletContext;
import javax.servlet.ServletException;
import javax.servlet.ServletRequest;
import javax.servlet.ServletResponse;

/** Runs an asynchronous request's tasks in its session, and sends the token however the request ends. */
final class SessionAsyncContext implements AsyncContext {
  private final AsyncContext context;
  private final ResponseGuard guard;

  SessionAsyncContext(AsyncContext context, ResponseGuard guard) {
    this.context = context;
    this.guard = guard;
    context.addListener(new Ending());
  }

  @Override
  public void start(Runnable task) {
    context.start(() -> guard.incoming().session().run(task));
  }

  @Override
  public void complete() {
    try {
      guard.finish();
    } finally {
      context.complete();
    }
  }

  @Override
  public ServletRequest getRequest() {
    return context.getRequest();
  }

  @Override
  public ServletResponse getResponse() {
    return context.getResponse();
  }

  @Override
  public boolean hasOriginalRequestAndResponse() {
    return context.hasOriginalRequestAndResponse();
  }

  @Override
  public void dispatch() {
    context.dispatch();
  }

  @Override
  public void dispatch(String path) {
    context.dispatch(path);
  }

  @Override
  public void dispatch(ServletContext target, String path) {
    context.dispatch(target, path);
  }

  @Override
  public void addListener(AsyncListener listener) {
    context.addListener(listener);
  }

  @Override
  public void addListener(AsyncListener listener, ServletRequest request, ServletResponse response) {
    context.addListener(listener, request, response);
  }

  @Override
  public <T extends AsyncListener> T createListener(Class<T> type) throws ServletException {
    return context.createListener(type);
  }

  @Override
  public void setTimeout(long millis) {
    context.setTimeout(millis);
  }

  @Override
  public long getTimeout() {
    return context.getTimeout();
  }

  private final class Ending implements AsyncListener {
    @Override
    public void onTimeout(AsyncEvent event) {
      guard.stamp();
    }

    @Override
    public void onError(AsyncEvent event) {
      guard.stamp();
    }

    @Override
    public void onComplete(AsyncEvent event) {
      guard.end();
    }

    @Override
    public void onStartAsync(AsyncEvent event) {
      // The next cycle has a context, and so a listener, of its own.
    }
  }
}
