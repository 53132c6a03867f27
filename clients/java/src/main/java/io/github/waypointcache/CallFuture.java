package io.github.waypointcache;

import io.github.waypointcache.internal.net.Call;
import io.github.waypointcache.internal.wire.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The future of a call. Whoever else completes it has given the call up, and the session learns of that first. */
final class CallFuture<T> extends CompletableFuture<T> {
  private final Call call;

  private CallFuture(Call call) {
    this.call = call;
  }

  static <T> CompletableFuture<T> of(WaypointClient client, Supplier<Call> starter, Function<Object[], T> reader) {
    try {
      CallFuture<T> future = new CallFuture<>(starter.get());
      future.call.result().whenComplete((reply, failure) -> client.callBack(() -> future.take(reply, failure, reader)));
      return future;
    } catch (Failure e) {
      return failedFuture(new WaypointException(e));
    }
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    call.abandon();
    return super.cancel(mayInterrupt);
  }

  @Override
  public boolean complete(T value) {
    call.abandon();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable cause) {
    call.abandon();
    return super.completeExceptionally(cause);
  }

  private void take(Object[] reply, Throwable failure, Function<Object[], T> reader) {
    if (failure == null) {
      try {
        super.complete(reader.apply(reply));
      } catch (RuntimeException | Error e) {
        take(null, e, reader);
      }
    } else if (!(failure instanceof Failure)) {
      super.completeExceptionally(failure);
    } else if (!((Failure) failure).is("CANCELLED")) { // which is for whoever gave up to report
      super.completeExceptionally(new WaypointException((Failure) failure));
    }
  }
}
