package io.github.waypointcache.conformance;

import io.github.waypointcache.Cache;
import io.github.waypointcache.ExpireIf;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The step "decide", as clients/conformance/decisions_test.go describes it. */
final class TypedCalls {
  private static final Map<String, ExpireIf> CONDITIONS = Map.of(
      "noTtl", ExpireIf.NO_TTL, "hasTtl", ExpireIf.HAS_TTL, "later", ExpireIf.LATER, "earlier", ExpireIf.EARLIER);

  private TypedCalls() {}

  static String run(Cache<String> cache, Step step) {
    String key = step.key();
    String[] args = step.args().toArray(new String[0]);
    String[] rest = step.args().stream().skip(1).toArray(String[]::new);
    return show(switch (step.value()) {
      case "do" -> cache.decide(key, args[0], rest);
      case "read" -> cache.read(key, args[0], rest);
      case "eval" -> cache.eval(key, args[0], rest);
      case "setIfAbsent" -> cache.setIfAbsent(key, args[0], step.ttl());
      case "holdAll" -> cache.holdAll(Stream.concat(Stream.of(key), Stream.of(rest)).toList(), args[0], step.ttl());
      case "setIfPresent" -> cache.setIfPresent(key, args[0], step.ttl());
      case "getOrSet" -> cache.getOrSet(key, args[0], step.ttl());
      case "compareAndSet" -> cache.compareAndSet(key, args[0], args[1], step.ttl());
      case "compareAndDel" -> cache.compareAndDelete(key, args[0]);
      case "getSet" -> cache.getAndSet(key, args[0], step.ttl());
      case "getDel" -> cache.getAndDelete(key);
      case "incr" -> cache.increment(key, Long.parseLong(args[0]), step.ttl());
      case "expire" -> cache.expire(key, step.ttl(), Stream.of(args).map(CONDITIONS::get).toArray(ExpireIf[]::new));
      case "persist" -> cache.persist(key);
      case "hset" -> cache.hset(key, pairs(step.args()));
      case "hsetIfAbsent" -> cache.hsetIfAbsent(key, args[0], args[1]);
      case "hincr" -> cache.hincrement(key, args[0], Long.parseLong(args[1]));
      case "hdel" -> cache.hdelete(key, args);
      case "hget" -> cache.hget(key, args[0]);
      case "hgetAll" ->
          cache.hgetAll(key).entrySet().stream().map(field -> field.getKey() + ":" + field.getValue()).toList();
      case "sadd" -> cache.sadd(key, args);
      case "srem" -> cache.sremove(key, args);
      case "sismember" -> cache.sismember(key, args[0]);
      case "smembers" -> cache.smembers(key);
      default -> throw new IllegalArgumentException("there is no call " + step.value());
    });
  }

  private static Map<String, String> pairs(List<String> words) {
    Map<String, String> pairs = new HashMap<>();
    for (int i = 1; i < words.size(); i += 2) {
      pairs.put(words.get(i - 1), words.get(i));
    }
    return pairs;
  }

  private static String show(Object result) {
    if (result instanceof Optional) {
      return show(((Optional<?>) result).orElse(null));
    }
    if (result instanceof Collection) {
      return ((Collection<?>) result).stream().map(Object::toString).sorted().collect(Collectors.joining(","));
    }
    return result == null ? "nil" : result.toString();
  }
}
