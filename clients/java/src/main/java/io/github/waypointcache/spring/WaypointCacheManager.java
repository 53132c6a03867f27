package io.github.waypointcache.spring;

import io.github.waypointcache.Codec;
import io.github.waypointcache.RowOptions;
import io.github.waypointcache.WaypointClient;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.core.serializer.support.DeserializingConverter;
import org.springframework.core.serializer.support.SerializingConverter;

/**
 * Makes {@code @Cacheable} and {@code @CacheEvict} causal. Once a session has evicted a key, or has the token of one
 * that did, it never gets the old row, in any region. Each call uses the session that its thread is in.
 *
 * <p>A method's result is stored under {@code name::key}, and the cache's name is its group. A cached method must read
 * the primary database, and an eviction must follow the commit. {@code @CachePut} evicts, and the next read loads the
 * row: a value that no miss came before might be older than another caller's commit.
 */
public final class WaypointCacheManager implements CacheManager {
  private final io.github.waypointcache.Cache<byte[]> store;
  private final Function<String, Duration> ttls;
  private final Codec<Object> codec;
  private final Set<String> names = ConcurrentHashMap.newKeySet();

  /** Keeps every result for one TTL, in Java's serialized form. Whoever may write those keys must be trusted. */
  public WaypointCacheManager(WaypointClient client, Duration ttl) {
    this(client, name -> ttl, Codec.of(
        new SerializingConverter()::convert,
        new DeserializingConverter(Thread.currentThread().getContextClassLoader())::convert));
    RowOptions.ttl(ttl); // refuses a bad one at the start
  }

  /** Takes each cache's TTL from a function of its name, and stores results with a codec, which never sees null. */
  public WaypointCacheManager(WaypointClient client, Function<String, Duration> ttls, Codec<Object> codec) {
    store = client.cache(Codec.BYTES);
    this.ttls = Objects.requireNonNull(ttls);
    this.codec = Objects.requireNonNull(codec);
  }

  /**
   * Returns a new handle on a cache. Spring asks for one for each annotation on each call, so a handle's {@code put}
   * can tell whether it follows that call's own miss.
   */
  @Override
  public Cache getCache(String name) {
    names.add(name);
    return new WaypointCache(name, store, RowOptions.ttl(ttls.apply(name)).group(name), codec);
  }

  /** Returns the names that have been asked for. */
  @Override
  public Collection<String> getCacheNames() {
    return Set.copyOf(names);
  }
}
