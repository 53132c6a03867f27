package io.github.waypointcache.http;

import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException;
import java.io.IOException;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.PushPromiseHandler;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/**
 * An HTTP client that sends a session's token with each request, and merges the one that comes back.
 *
 * <p>A successful response with no token fails with {@link WaypointException}, so call third parties with a plain
 * client. It follows redirects within one origin, and returns any other. It opens no WebSockets, and takes no pushed
 * responses.
 */
public final class WaypointHttpClient extends HttpClient {
  private final HttpClient plain;
  /** Null for that of the calling thread. */
  private final Session session;

  private WaypointHttpClient(HttpClient plain, Session session) {
    this.plain = plain;
    this.session = session;
  }

  /**
   * Wraps a client. Each request uses the session that its thread is in.
   *
   * @throws IllegalArgumentException if that follows redirects itself, since it would drop their tokens
   */
  public static WaypointHttpClient wrap(HttpClient plain) {
    if (plain.followRedirects() != Redirect.NEVER) {
      throw new IllegalArgumentException("the client would drop the tokens of redirects; build it with Redirect.NEVER");
    }
    return new WaypointHttpClient(plain, null);
  }

  /** Returns a client whose requests use this session, on any thread. */
  public WaypointHttpClient using(Session bound) {
    return new WaypointHttpClient(plain, Objects.requireNonNull(bound));
  }

  @Override
  public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> handler)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<T>> response = sendAsync(request, handler);
    try {
      return response.get();
    } catch (InterruptedException e) {
      response.cancel(true);
      throw e;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException) {
        throw (RuntimeException) e.getCause();
      }
      throw e.getCause() instanceof IOException ? (IOException) e.getCause() : new IOException(e.getCause());
    }
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(HttpRequest request, BodyHandler<T> handler) {
    return new Hop<>(plain, session == null ? Session.current() : session, request, handler, 0).send();
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(HttpRequest request, BodyHandler<T> handler,
      PushPromiseHandler<T> pushes) {
    if (pushes != null) {
      throw new UnsupportedOperationException("a pushed response carries no token");
    }
    return sendAsync(request, handler);
  }

  @Override
  public Redirect followRedirects() {
    return Redirect.NORMAL;
  }

  @Override
  public Optional<CookieHandler> cookieHandler() {
    return plain.cookieHandler();
  }

  @Override
  public Optional<Duration> connectTimeout() {
    return plain.connectTimeout();
  }

  @Override
  public Optional<ProxySelector> proxy() {
    return plain.proxy();
  }

  @Override
  public SSLContext sslContext() {
    return plain.sslContext();
  }

  @Override
  public SSLParameters sslParameters() {
    return plain.sslParameters();
  }

  @Override
  public Optional<Authenticator> authenticator() {
    return plain.authenticator();
  }

  @Override
  public Version version() {
    return plain.version();
  }

  @Override
  public Optional<Executor> executor() {
    return plain.executor();
  }
}
