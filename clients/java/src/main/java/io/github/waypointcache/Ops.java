package io.github.waypointcache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.waypointcache.internal.wire.Command;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Makes the reads and the plain writes. */
final class Ops<V> {
  final Codec<V> codec;
  final Decisions<V> decisions;
  /** The ID of every write, or null if the client makes them. */
  private final String id;

  Ops(Codec<V> codec, String id) {
    this.codec = codec;
    this.id = id;
    decisions = new Decisions<>(this, id);
  }

  Op<Optional<V>> get(String key) {
    return new Op<>(new Command("WP.GET").add(Limits.key(key)).token().returning(1), reply -> decode(reply[1]));
  }

  Op<Map<String, V>> getAll(Collection<String> keys) {
    List<String> asked = List.copyOf(keys);
    if (asked.isEmpty()) {
      return Op.done(new LinkedHashMap<>());
    }
    return new Op<>(reading("WP.MGET", asked), reply -> {
      Map<String, V> found = new LinkedHashMap<>();
      for (int i = 0; i < asked.size(); i++) {
        if (reply[i + 1] != null) {
          found.put(asked.get(i), codec.decode((byte[]) reply[i + 1]));
        }
      }
      return found;
    });
  }

  Op<Void> set(String key, V value, Duration ttl) {
    return Op.of(setting(key, value, ttl).id(List.of(key), id));
  }

  Op<Void> setRow(String key, Row<V> row, Duration ttl) {
    return Op.of(setting(key, row.value(), ttl).add("REV").add(row.revision()).id(List.of(key), id));
  }

  Op<Void> delete(String key) {
    return Op.of(new Command("WP.DEL").add(Limits.key(key)).token().id(List.of(key), id));
  }

  Op<Void> deleteRow(String key, long revision) {
    Command command = new Command("WP.DEL").add(Limits.key(key)).token();
    return Op.of(command.add("REV").add(Limits.revision(revision)).id(List.of(key), id));
  }

  Op<Void> invalidate(String group) {
    return delete(Generation.keyOf(group));
  }

  Op<Void> atomic(List<Change<V>> changes) {
    if (changes.isEmpty()) {
      return Op.done(null);
    }
    Limits.atMost(changes.size(), Limits.MAX_KEYS, "changes");
    Command command = new Command("WP.ATOMIC").token().id(changes.stream().map(Change::key).toList(), id);
    long bytes = 0;
    for (Change<V> change : changes) {
      byte[] key = Limits.key(change.key());
      byte[] value = change.value() == null ? null : encode(change.value());
      bytes += key.length + (value == null ? 0 : value.length);
      Limits.atMost(bytes, Limits.MAX_VALUE_BYTES, "bytes in an atomic write");
      if (value == null) {
        command.add("DEL").add(key);
      } else {
        expiring(command.add("SET").add(key).add(value), Limits.millis(change.ttl()));
      }
    }
    return Op.of(command);
  }

  Op<Map<String, String>> messageHeaders() {
    return new Op<>(new Command("WP.STAMP").token().returning(1),
        reply -> Map.of(Session.HEADER, text(reply[0]), MessageId.HEADER, text(reply[1])));
  }

  byte[] encode(V value) {
    return Limits.value(codec.encode(Objects.requireNonNull(value, "the value is null")));
  }

  Optional<V> decode(Object bytes) {
    return bytes == null ? Optional.empty() : Optional.of(codec.decode((byte[]) bytes));
  }

  static Command reading(String name, List<String> keys) {
    Limits.atMost(keys.size(), Limits.MAX_KEYS, "keys");
    Command command = new Command(name);
    keys.forEach(key -> command.add(Limits.key(key)));
    return command.token().returning(keys.size());
  }

  static Command expiring(Command command, long millis) {
    return millis == 0 ? command : command.add("PX").add(millis).expiringAfter(millis);
  }

  static String text(Object bytes) {
    return new String((byte[]) bytes, UTF_8);
  }

  private Command setting(String key, V value, Duration ttl) {
    return expiring(new Command("WP.SET").add(Limits.key(key)).add(encode(value)).token(), Limits.millis(ttl));
  }
}
