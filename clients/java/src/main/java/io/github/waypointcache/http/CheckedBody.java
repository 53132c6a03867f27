package io.github.waypointcache.http;

import io.github.waypointcache.Outgoing;
import io.github.waypointcache.WaypointException;
import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow.Subscriber;
import java.util.concurrent.Flow.Subscription;

/** A streamed request's body, which is broken off if the session uses the cache after its token has left. */
record CheckedBody(BodyPublisher body, Outgoing outgoing) implements BodyPublisher {
  @Override
  public long contentLength() {
    return body.contentLength();
  }

  @Override
  public void subscribe(Subscriber<? super ByteBuffer> sender) {
    body.subscribe(new Checking(sender, outgoing));
  }

  private static final class Checking implements Subscriber<ByteBuffer> {
    private final Subscriber<? super ByteBuffer> sender;
    private final Outgoing outgoing;
    private Subscription source;
    private boolean brokenOff;

    Checking(Subscriber<? super ByteBuffer> sender, Outgoing outgoing) {
      this.sender = sender;
      this.outgoing = outgoing;
    }

    @Override
    public void onSubscribe(Subscription subscription) {
      source = subscription;
      sender.onSubscribe(subscription);
    }

    @Override
    public void onNext(ByteBuffer piece) {
      if (mayGoOn()) {
        sender.onNext(piece);
      }
    }

    @Override
    public void onError(Throwable cause) {
      if (!brokenOff) {
        sender.onError(cause);
      }
    }

    @Override
    public void onComplete() {
      if (mayGoOn()) {
        sender.onComplete();
      }
    }

    private boolean mayGoOn() {
      try {
        outgoing.checkCovered();
      } catch (WaypointException e) {
        source.cancel();
        onError(e);
        brokenOff = true;
      }
      return !brokenOff;
    }
  }
}
