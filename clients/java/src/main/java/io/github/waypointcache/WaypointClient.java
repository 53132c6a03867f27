package io.github.waypointcache;

import io.github.waypointcache.internal.net.Engine;
import io.github.waypointcache.internal.net.Settings;
import io.github.waypointcache.internal.wire.Failure;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;

/**
 * A process's connections to a cluster. All threads share them, and their calls are pipelined. The client retries each
 * call safely, and leaves a node that fails, falls silent or stays slow.
 *
 * <pre>{@code
 * WaypointClient client = WaypointClient.builder("10.0.0.7:7379", "10.0.0.8:7379").connect();
 * Cache<String> cache = client.cache(Codec.STRINGS).using(new Session());
 * cache.set("fare", "399", Duration.ofHours(1));
 * }</pre>
 */
public final class WaypointClient implements AutoCloseable {
  final Engine engine;
  final Fallbacks fallbacks = new Fallbacks();
  final Set<Watch> watches = ConcurrentHashMap.newKeySet();
  /** Completes the application's futures, so that nothing which it chains to them can hold up the I/O. */
  private final ForkJoinPool callbacks = new ForkJoinPool(
      Runtime.getRuntime().availableProcessors(), ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);

  WaypointClient(Settings settings) {
    engine = new Engine(settings);
    try {
      Caller.await(engine.start(), () -> { });
    } catch (Failure e) {
      close();
      throw new WaypointException(e);
    }
  }

  /**
   * Begins to make a client.
   *
   * @param addresses each as {@code host:port}: two nodes of this region, the nearest first, and then one of each other
   *     region. The client finds the rest of its own region, and uses others only for calls that its own refuses.
   */
  public static ClientBuilder builder(String... addresses) {
    return builder(List.of(addresses));
  }

  /** Is {@link #builder(String...)} for a list. */
  public static ClientBuilder builder(List<String> addresses) {
    return new ClientBuilder(addresses);
  }

  /** Returns the cache, for one type of value. Each of its calls uses the session that the calling thread is in. */
  public <V> Cache<V> cache(Codec<V> codec) {
    return new Cache<>(this, new Ops<>(Objects.requireNonNull(codec), null), null);
  }

  /** Returns how many rows have come from the database without being cached. Alert on this. */
  public long fallbacks() {
    return fallbacks.count();
  }

  /** Closes every connection. Calls and watches that are under way fail with CLOSED. */
  @Override
  public void close() {
    engine.close();
    watches.forEach(Watch::disconnect);
    callbacks.shutdown();
  }

  void callBack(Runnable task) {
    try {
      callbacks.execute(task);
    } catch (RejectedExecutionException closed) {
      task.run();
    }
  }
}
