package io.github.waypointcache;

import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;

/** A read-through call's work on one key. */
final class Slot {
  final String key;
  /** The key of its group, or null. */
  final String groupKey;
  Generation generation = Generation.NONE;
  byte[] value;
  /** The cache, or else the last load, has found no row. */
  boolean absent;
  String ticket;
  /** A revision that the primary had reached before the last load began. */
  long known;
  /** What that load gave, and why the cache did not take it. */
  Row<byte[]> row;
  Failure verdict;

  Slot(String key, String group) {
    this.key = key;
    groupKey = group == null ? null : Generation.keyOf(group);
  }

  boolean isFound() {
    return value != null || absent;
  }

  /** Makes a WP.LOAD, to which options may be added. */
  Command load() {
    Command command = new Command("WP.LOAD").add(Limits.key(key)).token().returning(2);
    return generation == Generation.NONE ? command : command.add("GROUP").add(generation.prefix);
  }

  /** Takes the reply to that. */
  void loaded(Object[] reply) {
    ticket = reply[2] == null ? null : Ops.text(reply[2]);
    absent = "ABSENT".equals(ticket);
    byte[] stored = absent ? null : (byte[]) reply[1];
    value = "WRITTEN".equals(ticket) ? stored : generation.untag(stored);
  }

  Command fill(byte[] stored) {
    return new Command("WP.FILL").add(Limits.key(key)).add(Limits.value(stored)).token().add(ticket);
  }
}
