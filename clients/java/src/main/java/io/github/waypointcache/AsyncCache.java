package io.github.waypointcache;

import io.github.waypointcache.internal.net.Patience;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The calls of a {@link Cache} as futures, in one session. They share the blocking calls' connections.
 *
 * <p>A future fails with {@link WaypointException}, but an argument that is out of range is refused at once. Futures
 * are completed by a small pool of the client's, which is in no session, so give an executor to any stage that blocks.
 *
 * <p>A read reflects the calls whose futures had completed when it began. Writes of one key are made in the order of
 * their calls. Cancelling a write's own future, or timing it out, is like interrupting a blocking one.
 *
 * @param <V> the type of the values
 */
public final class AsyncCache<V> {
  private final WaypointClient client;
  private final Ops<V> ops;
  private final Session session;

  AsyncCache(WaypointClient client, Ops<V> ops, Session session) {
    this.client = client;
    this.ops = ops;
    this.session = session;
  }

  /** Returns the session of its calls. */
  public Session session() {
    return session;
  }

  /** See {@link Cache#get}. */
  public CompletableFuture<Optional<V>> get(String key) {
    return start(ops.get(key));
  }

  /** See {@link Cache#getAll}. */
  public CompletableFuture<Map<String, V>> getAll(Collection<String> keys) {
    return start(ops.getAll(keys));
  }

  /** See {@link Cache#set}. */
  public CompletableFuture<Void> set(String key, V value, Duration ttl) {
    return start(ops.set(key, value, ttl));
  }

  /** See {@link Cache#delete}. */
  public CompletableFuture<Void> delete(String key) {
    return start(ops.delete(key));
  }

  /** See {@link Cache#atomic}. */
  public CompletableFuture<Void> atomic(List<Change<V>> changes) {
    return start(ops.atomic(changes));
  }

  /** See {@link Cache#setRow}. */
  public CompletableFuture<Void> setRow(String key, Row<V> row, Duration ttl) {
    return start(ops.setRow(key, row, ttl));
  }

  /** See {@link Cache#deleteRow}. */
  public CompletableFuture<Void> deleteRow(String key, long revision) {
    return start(ops.deleteRow(key, revision));
  }

  /** See {@link Cache#invalidate}. */
  public CompletableFuture<Void> invalidate(String group) {
    return start(ops.invalidate(group));
  }

  /** See {@link Cache#messageHeaders}. */
  public CompletableFuture<Map<String, String>> messageHeaders() {
    return start(ops.messageHeaders());
  }

  /** See {@link Cache#sync}. */
  public CompletableFuture<Void> sync() {
    return CallFuture.of(client, () -> client.engine.syncAll(session.task), reply -> null);
  }

  /**
   * See {@link Cache#getOrLoad}. A hit takes no thread. A miss takes one of the executor's, which runs in the session.
   */
  public CompletableFuture<Optional<V>> getOrLoad(String key, Duration ttl, Work<V, RuntimeException> loader,
      Executor executor) {
    RowOptions options = RowOptions.ttl(ttl);
    Cache<V> blocking = new Cache<>(client, ops, session);
    return start(new Op<>(Ops.reading("WP.ROWS", List.of(key)), reply -> ops.decode(reply[1])), Patience.LOOKUP)
        .exceptionally(leftToTheBlockingCall -> Optional.empty())
        .thenCompose(hit -> hit.isPresent() ? CompletableFuture.completedFuture(hit) : CompletableFuture.supplyAsync(
            () -> blocking.getOrLoad(key, options, loader), SessionExecutors.bind(session, executor)));
  }

  /** See {@link Cache#setIfAbsent}. */
  public CompletableFuture<Boolean> setIfAbsent(String key, V value, Duration ttl) {
    return start(ops.decisions.setIfAbsent(key, value, ttl));
  }

  /** See {@link Cache#holdAll}. */
  public CompletableFuture<Boolean> holdAll(List<String> keys, V value, Duration ttl) {
    return start(ops.decisions.holdAll(keys, value, ttl));
  }

  /** See {@link Cache#setIfPresent}. */
  public CompletableFuture<Boolean> setIfPresent(String key, V value, Duration ttl) {
    return start(ops.decisions.setIfPresent(key, value, ttl));
  }

  /** See {@link Cache#getOrSet}. */
  public CompletableFuture<V> getOrSet(String key, V value, Duration ttl) {
    return start(ops.decisions.getOrSet(key, value, ttl));
  }

  /** See {@link Cache#compareAndSet}. */
  public CompletableFuture<Boolean> compareAndSet(String key, V expected, V value, Duration ttl) {
    return start(ops.decisions.compareAndSet(key, expected, value, ttl));
  }

  /** See {@link Cache#compareAndDelete}. */
  public CompletableFuture<Boolean> compareAndDelete(String key, V expected) {
    return start(ops.decisions.compareAndDelete(key, expected));
  }

  /** See {@link Cache#getAndSet}. */
  public CompletableFuture<Optional<V>> getAndSet(String key, V value, Duration ttl) {
    return start(ops.decisions.getAndSet(key, value, ttl));
  }

  /** See {@link Cache#getAndDelete}. */
  public CompletableFuture<Optional<V>> getAndDelete(String key) {
    return start(ops.decisions.getAndDelete(key));
  }

  /** See {@link Cache#increment}. */
  public CompletableFuture<Long> increment(String key, long by, Duration ttl) {
    return start(ops.decisions.increment(key, by, ttl));
  }

  /** See {@link Cache#expire}. */
  public CompletableFuture<Boolean> expire(String key, Duration ttl, ExpireIf... conditions) {
    return start(ops.decisions.expire(key, ttl, conditions));
  }

  /** See {@link Cache#persist}. */
  public CompletableFuture<Boolean> persist(String key) {
    return start(ops.decisions.persist(key));
  }

  /** See {@link Cache#hset}. */
  public CompletableFuture<Long> hset(String key, Map<String, V> fields) {
    return start(ops.decisions.hset(key, fields));
  }

  /** See {@link Cache#hsetIfAbsent}. */
  public CompletableFuture<Boolean> hsetIfAbsent(String key, String field, V value) {
    return start(ops.decisions.hsetIfAbsent(key, field, value));
  }

  /** See {@link Cache#hincrement}. */
  public CompletableFuture<Long> hincrement(String key, String field, long by) {
    return start(ops.decisions.hincrement(key, field, by));
  }

  /** See {@link Cache#hdelete}. */
  public CompletableFuture<Long> hdelete(String key, String... fields) {
    return start(ops.decisions.count(key, "HDEL", List.of(fields)));
  }

  /** See {@link Cache#hget}. */
  public CompletableFuture<Optional<V>> hget(String key, String field) {
    return start(ops.decisions.hget(key, field));
  }

  /** See {@link Cache#hgetAll}. */
  public CompletableFuture<Map<String, V>> hgetAll(String key) {
    return start(ops.decisions.hgetAll(key));
  }

  /** See {@link Cache#sadd}. */
  public CompletableFuture<Long> sadd(String key, String... members) {
    return start(ops.decisions.count(key, "SADD", List.of(members)));
  }

  /** See {@link Cache#sremove}. */
  public CompletableFuture<Long> sremove(String key, String... members) {
    return start(ops.decisions.count(key, "SREM", List.of(members)));
  }

  /** See {@link Cache#sismember}. */
  public CompletableFuture<Boolean> sismember(String key, String member) {
    return start(ops.decisions.sismember(key, member));
  }

  /** See {@link Cache#smembers}. */
  public CompletableFuture<Set<String>> smembers(String key) {
    return start(ops.decisions.smembers(key));
  }

  /** See {@link Cache#eval}. */
  public CompletableFuture<Object> eval(String key, String script, String... args) {
    return start(ops.decisions.eval(key, script, args));
  }

  /** See {@link Cache#decide}. */
  public CompletableFuture<Object> decide(String key, String command, String... args) {
    return start(ops.decisions.decideAny(key, command, args));
  }

  /** See {@link Cache#read}. */
  public CompletableFuture<Object> read(String key, String command, String... args) {
    return start(ops.decisions.readAny(key, command, args));
  }

  private <T> CompletableFuture<T> start(Op<T> op) {
    return op.command() == null ? CompletableFuture.completedFuture(op.reader().apply(null)) : start(op, Patience.FULL);
  }

  private <T> CompletableFuture<T> start(Op<T> op, Patience patience) {
    return CallFuture.of(client, () -> client.engine.submit(session.task, op.command(), patience), op.reader());
  }
}
