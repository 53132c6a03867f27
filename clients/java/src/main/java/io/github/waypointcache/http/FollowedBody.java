package io.github.waypointcache.http;

import io.github.waypointcache.Outgoing;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow.Subscription;

/**
 * A streamed response's body. Before the application gets each piece, its session is told to see what the callee had
 * done.
 *
 * @param unwanted whether to end it at once, since it might never end by itself
 */
record FollowedBody<T>(BodySubscriber<T> body, Outgoing outgoing, boolean unwanted) implements BodySubscriber<T> {
  @Override
  public CompletionStage<T> getBody() {
    return body.getBody();
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    if (unwanted) {
      body.onComplete();
      subscription.cancel();
    } else {
      body.onSubscribe(subscription);
    }
  }

  @Override
  public void onNext(List<ByteBuffer> piece) {
    outgoing.bodyRead();
    body.onNext(piece);
  }

  @Override
  public void onError(Throwable cause) {
    outgoing.bodyRead();
    body.onError(cause);
  }

  @Override
  public void onComplete() {
    outgoing.bodyRead();
    body.onComplete();
  }
}
