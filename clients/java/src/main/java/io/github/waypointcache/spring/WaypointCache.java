package io.github.waypointcache.spring;

import io.github.waypointcache.Codec;
import io.github.waypointcache.Lookup;
import io.github.waypointcache.RowOptions;
import io.github.waypointcache.Session;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.springframework.cache.Cache;
import org.springframework.cache.support.SimpleValueWrapper;

/**
 * A handle on one of Spring's caches. It keeps each miss's ticket, so that the {@code put} which follows is a safe
 * fill.
 */
final class WaypointCache implements Cache {
  /** Only a handle that the application keeps has more than one. A put whose miss is forgotten evicts. */
  private static final int MAX_MISSES = 1024;
  /** A stored value begins with one of these. */
  private static final byte NULL = 'n';
  private static final byte PRESENT = 'v';

  private final String name;
  private final io.github.waypointcache.Cache<byte[]> store;
  private final RowOptions options;
  private final Codec<Object> codec;
  /** The oldest first. Guarded by itself. */
  private final Map<Miss, Lookup<byte[]>> misses = new LinkedHashMap<>();

  /** A row may be older than the ticket of another branch of its session, so each thread keeps its own. */
  private record Miss(Session session, Thread thread, String key) {
    Miss(String key) {
      this(Session.current(), Thread.currentThread(), key);
    }
  }

  WaypointCache(String name, io.github.waypointcache.Cache<byte[]> store, RowOptions options, Codec<Object> codec) {
    this.name = name;
    this.store = store;
    this.options = options;
    this.codec = codec;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public Object getNativeCache() {
    return store;
  }

  @Override
  public ValueWrapper get(Object key) {
    String stored = keyOf(key);
    Lookup<byte[]> lookup = store.lookUp(stored, options);
    synchronized (misses) {
      if (!lookup.isMiss()) {
        misses.remove(new Miss(stored));
      } else if (misses.putIfAbsent(new Miss(stored), lookup) == null && misses.size() > MAX_MISSES) {
        misses.remove(misses.keySet().iterator().next());
      }
    }
    return lookup.value().map(bytes -> new SimpleValueWrapper(decode(bytes))).orElse(null);
  }

  @Override
  @SuppressWarnings("unchecked") // Spring allows a null type
  public <T> T get(Object key, Class<T> type) {
    ValueWrapper found = get(key);
    Object value = found == null ? null : found.get();
    if (value != null && type != null && !type.isInstance(value)) {
      throw new IllegalStateException("the cached value is a " + value.getClass().getName() + ", not a "
          + type.getName());
    }
    return (T) value;
  }

  @Override
  @SuppressWarnings("unchecked") // the key's loader made the value
  public <T> T get(Object key, Callable<T> loader) {
    return (T) decode(store.getOrLoad(keyOf(key), options, () -> encode(load(key, loader))).orElseThrow());
  }

  @Override
  public void put(Object key, Object value) {
    Lookup<byte[]> miss = takeMiss(key);
    if (miss == null) {
      evict(key);
    } else {
      miss.fill(encode(value));
    }
  }

  /** Refuses, since a caller could take it for a lock, and the cache's rows can be none. */
  @Override
  public ValueWrapper putIfAbsent(Object key, Object value) {
    throw new UnsupportedOperationException(
        "use Waypoint's Cache.setIfAbsent for a hold, or get(key, loader) for a row");
  }

  @Override
  public void evict(Object key) {
    takeMiss(key);
    store.delete(keyOf(key));
  }

  @Override
  public void clear() {
    store.invalidate(name);
  }

  private Lookup<byte[]> takeMiss(Object key) {
    synchronized (misses) {
      return misses.remove(new Miss(keyOf(key)));
    }
  }

  private String keyOf(Object key) {
    String text = key.toString();
    if (text.equals(key.getClass().getName() + "@" + Integer.toHexString(key.hashCode()))) {
      throw new IllegalArgumentException("a " + key.getClass().getName()
          + " is no key, since it has no toString of its own");
    }
    return name + "::" + text;
  }

  private static Object load(Object key, Callable<?> loader) {
    try {
      return loader.call();
    } catch (Exception e) {
      throw new ValueRetrievalException(key, loader, e);
    }
  }

  private byte[] encode(Object value) {
    byte[] body = value == null ? new byte[0] : codec.encode(value);
    byte[] stored = new byte[1 + body.length];
    stored[0] = value == null ? NULL : PRESENT;
    System.arraycopy(body, 0, stored, 1, body.length);
    return stored;
  }

  private Object decode(byte[] stored) {
    if (stored.length == 0 || stored[0] != NULL && stored[0] != PRESENT) {
      throw new IllegalStateException("the cache " + name + " has a value that no WaypointCacheManager stored");
    }
    return stored[0] == NULL ? null : codec.decode(Arrays.copyOfRange(stored, 1, stored.length));
  }
}
