package io.github.waypointcache;

import io.github.waypointcache.internal.net.Patience;
import io.github.waypointcache.internal.wire.Failure;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The cache's blocking calls. It is immutable, cheap to make, and safe for concurrent use.
 *
 * <p>Each call is made in a {@link Session}, and throws {@link WaypointException} if it fails. A write that fails or is
 * interrupted may still take effect, but only before its session's later writes.
 *
 * <p>The calls from {@link #setIfAbsent} on are <em>decisions</em>. A key's decisions happen one at a time, in its home
 * region, and the client's retries never make one twice. With several regions, first give the key's prefix a home.
 *
 * @param <V> the type of the values
 */
public final class Cache<V> {
  /** The TTL of a value that does not expire. */
  public static final Duration NO_TTL = ChronoUnit.FOREVER.getDuration();

  private final WaypointClient client;
  private final Ops<V> ops;
  /** Null for that of the calling thread. */
  private final Session session;

  Cache(WaypointClient client, Ops<V> ops, Session session) {
    this.client = client;
    this.ops = ops;
    this.session = session;
  }

  /** Returns a cache whose calls use this session, on any thread. Pass it by hand in reactive code. */
  public Cache<V> using(Session bound) {
    return new Cache<>(client, ops, Objects.requireNonNull(bound));
  }

  /** Returns a cache whose writes have a message's ID. Make a new one for each step. */
  public Cache<V> withId(MessageId id) {
    return new Cache<>(client, new Ops<>(ops.codec, id.text), session);
  }

  /** Returns the same calls as futures. They keep the session that this cache has now, on any thread. */
  public AsyncCache<V> async() {
    return new AsyncCache<>(client, ops, session());
  }

  /** Returns the value of a key, which reflects every write in the session's past. */
  public Optional<V> get(String key) {
    return run(ops.get(key));
  }

  /** Reads up to 4,096 keys from one causal snapshot, and returns those that have values. */
  public Map<String, V> getAll(Collection<String> keys) {
    return run(ops.getAll(keys));
  }

  /**
   * Stores a value, and returns once two replicas have it. To cache a database's row, use {@link #getOrLoad} instead.
   */
  public void set(String key, V value, Duration ttl) {
    run(ops.set(key, value, ttl));
  }

  /** Deletes a key. That beats the loads of it that are under way, so call it after each commit of its row. */
  public void delete(String key) {
    run(ops.delete(key));
  }

  /** Makes changes that become visible together, on any shards. If several name one key, the last counts. */
  public void atomic(List<Change<V>> changes) {
    run(ops.atomic(changes));
  }

  /** Stores a row that has been committed. Read-through calls load it once more, so a late one does no harm. */
  public void setRow(String key, Row<V> row, Duration ttl) {
    run(ops.setRow(key, row, ttl));
  }

  /** Deletes a key, and keeps rows below a revision out of the cache. */
  public void deleteRow(String key, long revision) {
    run(ops.deleteRow(key, revision));
  }

  /** Drops every row of a {@linkplain RowOptions#group group}, in one write. */
  public void invalidate(String group) {
    run(ops.invalidate(group));
  }

  /** Returns the headers for one message of a queue. Its worker gives them to {@link Session#fromHeaders}. */
  public Map<String, String> messageHeaders() {
    return run(ops.messageHeaders());
  }

  /**
   * Adds every write that any region has acknowledged to the session. It is for a task that came without a token, such
   * as a webhook's. It takes a round trip to the furthest region, and fails while one is cut off.
   */
  public void sync() {
    reporting(() -> Caller.await(client.engine.syncAll(session().task)));
  }

  /**
   * Returns the value of a key. On a miss this thread runs the loader, and caches the row that it returns. That loses
   * to every write or delete that the miss did not see, so a slow load cannot bring back a replaced row.
   *
   * <p>Callers in a region that miss a key together share one load. If the cache is full or out of reach, the row is
   * returned uncached. But a session that has set or read a value, which no database has, then waits as {@link #get}
   * does.
   *
   * @param loader reads the primary database, and returns null if that has no row
   */
  public <E extends Exception> Optional<V> getOrLoad(String key, Duration ttl, Work<V, E> loader) throws E {
    return getOrLoad(key, RowOptions.ttl(ttl), loader);
  }

  /** Is {@link #getOrLoad(String, Duration, Work)} with options. */
  public <E extends Exception> Optional<V> getOrLoad(String key, RowOptions options, Work<V, E> loader) throws E {
    return readOne(key, options, false, from -> {
      V value = loader.call();
      return value == null ? null : new Row<>(value, 0);
    });
  }

  /**
   * Is {@link #getOrLoad} for a row with a revision, which may come from a standby. If a standby's row is missing, or
   * below a revision that the cache knows of, the loader is asked for the primary's.
   */
  public <E extends Exception> Optional<V> getOrLoadRow(String key, RowOptions options, RowLoader<V, E> loader)
      throws E {
    return readOne(key, options, true, loader);
  }

  /**
   * Is {@link #getOrLoadRow} for a page of keys, with one load for all the misses. It returns the keys that have rows.
   */
  public <E extends Exception> Map<String, V> getOrLoadRows(
      Collection<String> keys, RowOptions options, PageLoader<V, E> loader) throws E {
    return readThrough(keys, options, true, loader);
  }

  /** Makes the first half of {@link #getOrLoad}, for a framework that runs the loader itself. */
  public Lookup<V> lookUp(String key, RowOptions options) {
    return reporting(() -> new Lookup<>(new ReadThrough(client, session(), List.of(key), options, false), ops, key));
  }

  /** Watches up to 4,096 keys. The watch begins at its first {@link Watch#next}. */
  public Watch watch(Collection<String> keys) {
    if (keys.isEmpty()) {
      throw Limits.invalid("there are no keys to watch");
    }
    Limits.atMost(keys.size(), Limits.MAX_KEYS, "keys");
    keys.forEach(Limits::key);
    List<String> topics = new ArrayList<>(List.of("KEY"));
    topics.addAll(keys);
    return new Watch(client, session(), topics);
  }

  /** Watches every key that begins with a prefix. The watch begins at its first {@link Watch#next}. */
  public Watch watchPrefix(String prefix) {
    if (Limits.key(prefix).length == 0) {
      throw Limits.invalid("the prefix is empty");
    }
    return new Watch(client, session(), List.of("PREFIX", prefix));
  }

  /** Stores a value unless the key has one, and tells whether it did. Of callers in any regions, only one succeeds. */
  public boolean setIfAbsent(String key, V value, Duration ttl) {
    return run(ops.decisions.setIfAbsent(key, value, ttl));
  }

  /** Is {@link #setIfAbsent} for up to 16 keys of one hash tag. It stores the value in all of them or in none. */
  public boolean holdAll(List<String> keys, V value, Duration ttl) {
    return run(ops.decisions.holdAll(keys, value, ttl));
  }

  /** Stores a value if the key has one, and tells whether it did. */
  public boolean setIfPresent(String key, V value, Duration ttl) {
    return run(ops.decisions.setIfPresent(key, value, ttl));
  }

  /** Is {@link #setIfAbsent}, but returns what the key then has. That says who holds it, even after a failed call. */
  public V getOrSet(String key, V value, Duration ttl) {
    return run(ops.decisions.getOrSet(key, value, ttl));
  }

  /** Stores a value if the key has the expected one, and tells whether it did. */
  public boolean compareAndSet(String key, V expected, V value, Duration ttl) {
    return run(ops.decisions.compareAndSet(key, expected, value, ttl));
  }

  /** Deletes the key if it has the expected value, and tells whether it did. Release a hold with this. */
  public boolean compareAndDelete(String key, V expected) {
    return run(ops.decisions.compareAndDelete(key, expected));
  }

  /** Stores a value, and returns the one that it replaced. */
  public Optional<V> getAndSet(String key, V value, Duration ttl) {
    return run(ops.decisions.getAndSet(key, value, ttl));
  }

  /** Deletes a key, and returns its value. Only one caller gets that. */
  public Optional<V> getAndDelete(String key) {
    return run(ops.decisions.getAndDelete(key));
  }

  /** Adds to a counter, which starts at zero, and returns the sum. A counter with no TTL gets this one. */
  public long increment(String key, long by, Duration ttl) {
    return run(ops.decisions.increment(key, by, ttl));
  }

  /** Has a key end after a time, if it has a value and meets the conditions. Tells whether it did. */
  public boolean expire(String key, Duration ttl, ExpireIf... conditions) {
    return run(ops.decisions.expire(key, ttl, conditions));
  }

  /** Removes a key's TTL, and tells whether it had one. */
  public boolean persist(String key) {
    return run(ops.decisions.persist(key));
  }

  /** Sets fields of a hash, and returns how many are new. */
  public long hset(String key, Map<String, V> fields) {
    return run(ops.decisions.hset(key, fields));
  }

  /** Sets a field of a hash unless it has a value, and tells whether it did. */
  public boolean hsetIfAbsent(String key, String field, V value) {
    return run(ops.decisions.hsetIfAbsent(key, field, value));
  }

  /** Adds to a field of a hash, and returns the sum. */
  public long hincrement(String key, String field, long by) {
    return run(ops.decisions.hincrement(key, field, by));
  }

  /** Deletes fields of a hash, and returns how many it had. */
  public long hdelete(String key, String... fields) {
    return run(ops.decisions.count(key, "HDEL", List.of(fields)));
  }

  /** Reads a field of a hash, in this region. */
  public Optional<V> hget(String key, String field) {
    return run(ops.decisions.hget(key, field));
  }

  /** Reads a whole hash, in this region. */
  public Map<String, V> hgetAll(String key) {
    return run(ops.decisions.hgetAll(key));
  }

  /** Adds members to a set, and returns how many are new. */
  public long sadd(String key, String... members) {
    return run(ops.decisions.count(key, "SADD", List.of(members)));
  }

  /** Removes members from a set, and returns how many it had. */
  public long sremove(String key, String... members) {
    return run(ops.decisions.count(key, "SREM", List.of(members)));
  }

  /** Tells whether a set has a member, in this region. */
  public boolean sismember(String key, String member) {
    return run(ops.decisions.sismember(key, member));
  }

  /** Reads a whole set, in this region. */
  public Set<String> smembers(String key) {
    return run(ops.decisions.smembers(key));
  }

  /** Runs a Lua script as one decision, and returns what {@link #decide} would. Its {@code KEYS[1]} is the key. */
  public Object eval(String key, String script, String... args) {
    return run(ops.decisions.eval(key, script, args));
  }

  /** Runs one of Redis's commands, less its key, as a decision. Returns null, a Long, a String or a List of those. */
  public Object decide(String key, String command, String... args) {
    return run(ops.decisions.decideAny(key, command, args));
  }

  /** Is {@link #decide} for a command that only reads. It is answered in this region. */
  public Object read(String key, String command, String... args) {
    return run(ops.decisions.readAny(key, command, args));
  }

  private Session session() {
    return session == null ? Session.current() : session;
  }

  private <T> T run(Op<T> op) {
    Caller caller = new Caller(client.engine, session().task);
    return reporting(() -> op.reader().apply(op.command() == null ? null : caller.call(op.command(), Patience.FULL)));
  }

  private <E extends Exception> Optional<V> readOne(
      String key, RowOptions options, boolean revised, RowLoader<V, E> loader) throws E {
    return Optional.ofNullable(readThrough(List.of(key), options, revised, (from, keys) -> {
      Row<V> row = loader.load(from);
      return row == null ? Map.of() : Map.of(key, row);
    }).get(key));
  }

  private <E extends Exception> Map<String, V> readThrough(
      Collection<String> keys, RowOptions options, boolean revised, PageLoader<V, E> loader) throws E {
    ReadThrough call = new ReadThrough(client, session(), keys, options, revised);
    Map<String, byte[]> stored = reporting(() -> call.run((from, missing) -> {
      Map<String, Row<byte[]>> rows = new LinkedHashMap<>();
      loader.load(from, missing)
          .forEach((key, row) -> rows.put(key, new Row<>(ops.encode(row.value()), row.revision())));
      return rows;
    }));
    Map<String, V> values = new LinkedHashMap<>();
    stored.forEach((key, bytes) -> values.put(key, ops.codec.decode(bytes)));
    return values;
  }

  /** Gives a failure the caller's stack. */
  private static <T, E extends Exception> T reporting(Work<T, E> work) throws E {
    try {
      return work.call();
    } catch (Failure e) {
      throw new WaypointException(e);
    }
  }
}
