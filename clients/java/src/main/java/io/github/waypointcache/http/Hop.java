package io.github.waypointcache.http;

import io.github.waypointcache.Outgoing;
import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One request and its response, which may lead on to another. */
final class Hop<T> {
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
  private static final int MAX_REDIRECTS = 5;

  private final HttpClient plain;
  private final Session session;
  private final HttpRequest request;
  private final BodyHandler<T> handler;
  private final int redirects;
  private final Outgoing outgoing;
  private volatile HttpRequest next;
  private volatile WaypointException failure;

  Hop(HttpClient plain, Session session, HttpRequest request, BodyHandler<T> handler, int redirects) {
    this.plain = plain;
    this.session = session;
    this.request = request;
    this.handler = handler;
    this.redirects = redirects;
    outgoing = new Outgoing(session, request.headers().allValues(Session.HEADER));
  }

  CompletableFuture<HttpResponse<T>> send() {
    HttpRequest.Builder carrying = copy().setHeader(Session.HEADER, outgoing.token());
    request.bodyPublisher().filter(body -> body.contentLength() < 0)
        .ifPresent(body -> carrying.method(request.method(), new CheckedBody(body, outgoing)));
    return plain.sendAsync(carrying.build(), this::receive).thenCompose(response -> {
      if (failure != null) {
        throw failure;
      }
      return next == null
          ? CompletableFuture.completedFuture(response)
          : new Hop<>(plain, session, next, handler, redirects + 1).send();
    });
  }

  /** Merges the token before the application sees any of the body. */
  private BodySubscriber<T> receive(ResponseInfo response) {
    try {
      outgoing.merge(response.headers().allValues(Session.HEADER));
      if (response.statusCode() / 100 == 2) {
        outgoing.requireToken();
      }
      next = redirected(response);
    } catch (WaypointException e) {
      failure = e;
      return new FollowedBody<>(BodySubscribers.replacing(null), outgoing, true);
    }
    BodySubscriber<T> body = next == null ? handler.apply(response) : BodySubscribers.replacing(null);
    return outgoing.isStream() ? new FollowedBody<>(body, outgoing, false) : body;
  }

  /** Returns the request to follow a response with, or null. */
  private HttpRequest redirected(ResponseInfo response) {
    int status = response.statusCode();
    String location = response.headers().firstValue("Location").orElse(null);
    if (!REDIRECTS.contains(status) || location == null || redirects == MAX_REDIRECTS) {
      return null;
    }
    URI from = request.uri();
    URI to = from.resolve(location);
    if (!from.getScheme().equals(to.getScheme()) || !Objects.equals(from.getRawAuthority(), to.getRawAuthority())) {
      return null;
    }
    boolean becomesGet = status == 303 && !request.method().equals("HEAD")
        || status < 303 && request.method().equals("POST");
    return becomesGet ? copy().uri(to).method("GET", BodyPublishers.noBody()).build() : copy().uri(to).build();
  }

  private HttpRequest.Builder copy() {
    return HttpRequest.newBuilder(request, (name, value) -> true);
  }
}
