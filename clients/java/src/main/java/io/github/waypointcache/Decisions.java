package io.github.waypointcache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Makes the calls that wrap one of Redis's commands on a key. Their words are bytes, or else are sent as text. */
final class Decisions<V> {
  /** Gives the sum as text, since Lua's numbers have only 53 bits. */
  private static final String INCREMENT_WITH_TTL = "redis.call('INCRBY',KEYS[1],ARGV[1])"
      + " redis.call('PEXPIRE',KEYS[1],ARGV[2],'NX') return redis.call('GET',KEYS[1])";

  private final Ops<V> ops;
  private final String id;

  Decisions(Ops<V> ops, String id) {
    this.ops = ops;
    this.id = id;
  }

  Op<Boolean> setIfAbsent(String key, V value, Duration ttl) {
    return decide(key, set(value, ttl, "NX"), "OK"::equals);
  }

  Op<Boolean> setIfPresent(String key, V value, Duration ttl) {
    return decide(key, set(value, ttl, "XX"), "OK"::equals);
  }

  Op<Boolean> holdAll(List<String> keys, V value, Duration ttl) {
    if (keys.isEmpty()) {
      throw Limits.invalid("there are no keys to hold");
    }
    List<Object> words = with(List.of("HOLDALL", ops.encode(value), Limits.millis(ttl)), keys.subList(1, keys.size()));
    Command command = new Command("WP.DO").add(Limits.key(keys.get(0))).token().id(List.copyOf(keys), id);
    return wrap(command, words, Decisions::isOne);
  }

  Op<V> getOrSet(String key, V value, Duration ttl) {
    return decide(key, set(value, ttl, "NX", "GET"), old -> ops.decode(old).orElse(value));
  }

  Op<Boolean> compareAndSet(String key, V expected, V value, Duration ttl) {
    return decide(key, set(value, ttl, "IFEQ", ops.encode(expected)), "OK"::equals);
  }

  Op<Boolean> compareAndDelete(String key, V expected) {
    return decide(key, List.of("DELIFEQ", ops.encode(expected)), Decisions::isOne);
  }

  Op<Optional<V>> getAndSet(String key, V value, Duration ttl) {
    return decide(key, set(value, ttl, "GET"), ops::decode);
  }

  Op<Optional<V>> getAndDelete(String key) {
    return decide(key, List.of("GETDEL"), ops::decode);
  }

  Op<Long> increment(String key, long by, Duration ttl) {
    long millis = Limits.millis(ttl);
    return millis == 0
        ? decide(key, List.of("INCRBY", by), Long.class::cast)
        : decide(key, List.of("EVAL", INCREMENT_WITH_TTL, by, millis), sum -> Long.valueOf(Ops.text(sum)));
  }

  Op<Boolean> expire(String key, Duration ttl, ExpireIf... conditions) {
    long millis = Limits.millis(ttl);
    if (millis == 0) {
      throw Limits.invalid("expire needs a TTL; use persist for none");
    }
    List<String> options = Arrays.stream(conditions).map(ExpireIf::option).toList();
    return decide(key, with(List.of("PEXPIRE", millis), options), Decisions::isOne);
  }

  Op<Boolean> persist(String key) {
    return decide(key, List.of("PERSIST"), Decisions::isOne);
  }

  Op<Long> hset(String key, Map<String, V> fields) {
    List<Object> pairs = new ArrayList<>();
    fields.forEach((field, value) -> pairs.addAll(List.of(field, ops.encode(value))));
    return count(key, "HSET", pairs);
  }

  Op<Boolean> hsetIfAbsent(String key, String field, V value) {
    return decide(key, List.of("HSETNX", field, ops.encode(value)), Decisions::isOne);
  }

  Op<Long> hincrement(String key, String field, long by) {
    return decide(key, List.of("HINCRBY", field, by), Long.class::cast);
  }

  Op<Optional<V>> hget(String key, String field) {
    return read(key, List.of("HGET", field), ops::decode);
  }

  Op<Map<String, V>> hgetAll(String key) {
    return read(key, List.of("HGETALL"), reply -> {
      Object[] pairs = (Object[]) reply;
      Map<String, V> fields = new LinkedHashMap<>();
      for (int i = 0; i < pairs.length; i += 2) {
        fields.put(Ops.text(pairs[i]), ops.codec.decode((byte[]) pairs[i + 1]));
      }
      return fields;
    });
  }

  Op<Boolean> sismember(String key, String member) {
    return read(key, List.of("SISMEMBER", member), Decisions::isOne);
  }

  Op<Set<String>> smembers(String key) {
    return read(key, List.of("SMEMBERS"),
        reply -> new LinkedHashSet<>(Arrays.stream((Object[]) reply).map(Ops::text).toList()));
  }

  /** Makes a decision that counts what it has added or removed. */
  Op<Long> count(String key, String name, Collection<?> items) {
    return items.isEmpty() ? Op.done(0L) : decide(key, with(List.of(name), items), Long.class::cast);
  }

  Op<Object> eval(String key, String script, String... args) {
    return decide(key, with(List.of("EVAL", script), List.of(args)), Decisions::plain);
  }

  Op<Object> decideAny(String key, String name, String... args) {
    return decide(key, with(List.of(name), List.of(args)), Decisions::plain);
  }

  Op<Object> readAny(String key, String name, String... args) {
    return read(key, with(List.of(name), List.of(args)), Decisions::plain);
  }

  private List<Object> set(V value, Duration ttl, Object... options) {
    long millis = Limits.millis(ttl);
    List<Object> words = with(List.of("SET", ops.encode(value)), List.of(options));
    return millis == 0 ? words : with(words, List.of("PX", millis));
  }

  private <T> Op<T> decide(String key, List<?> words, Function<Object, T> reader) {
    return wrap(new Command("WP.DO").add(Limits.key(key)).token().id(List.of(key), id), words, reader);
  }

  private static <T> Op<T> read(String key, List<?> words, Function<Object, T> reader) {
    return wrap(new Command("WP.READ").add(Limits.key(key)).token(), words, reader);
  }

  private static <T> Op<T> wrap(Command command, List<?> words, Function<Object, T> reader) {
    Limits.atMost(words.size() - 1, Limits.MAX_ARGUMENTS, "arguments");
    long bytes = 0;
    for (Object word : words) {
      byte[] encoded = word instanceof byte[] ? (byte[]) word : word.toString().getBytes(UTF_8);
      bytes += encoded.length;
      Limits.atMost(bytes, Limits.MAX_COMMAND_BYTES, "bytes in a command");
      command.add(encoded);
    }
    // The command's own error comes beside a good token.
    return new Op<>(command.returningAny(), reply -> {
      if (reply[1] instanceof Failure) {
        throw (Failure) reply[1];
      }
      return reader.apply(reply[1]);
    });
  }

  private static List<Object> with(List<?> first, Collection<?> more) {
    List<Object> words = new ArrayList<>(first);
    words.addAll(more);
    return words;
  }

  private static boolean isOne(Object reply) {
    return reply.equals(1L);
  }

  private static Object plain(Object reply) {
    if (reply instanceof Object[]) {
      return Arrays.stream((Object[]) reply).map(Decisions::plain).toList();
    }
    if (reply instanceof Failure) { // a script may put one in an array
      return new WaypointException((Failure) reply);
    }
    return reply instanceof byte[] ? Ops.text(reply) : reply;
  }
}
