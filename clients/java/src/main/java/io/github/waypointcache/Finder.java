package io.github.waypointcache;

import io.github.waypointcache.Caller.Outcome;
import io.github.waypointcache.internal.net.Patience;
import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/**
 * The first half of a read-through call. It gives each key a value, or else a ticket, or finds that the cache cannot.
 */
final class Finder {
  /** A caller that waits for another's load asks again after pauses that grow between these. */
  private static final long MIN_POLL_MS = 2;
  private static final long MAX_POLL_MS = 32;

  /** The keys that have no value yet. */
  final List<Slot> missing;
  /** Why the call must do without the cache, or null. */
  Failure outage;
  /** The key whose lease it holds, if any. It is one key even for a page, or callers could each wait for the other. */
  Slot leased;
  String leaseId;
  private final Caller caller;
  private final RowOptions options;
  private final Function<String, byte[]> groupStarter;
  private boolean outOfPatience;

  Finder(Caller caller, RowOptions options, List<Slot> slots, Function<String, byte[]> groupStarter) {
    this.caller = caller;
    this.options = options;
    this.groupStarter = groupStarter;
    missing = new ArrayList<>(slots);
  }

  /** With a lease, it waits while another caller loads. */
  void find(boolean withLease) {
    try {
      read();
      if (withLease) {
        awaitTurn();
      } else {
        lookUp(missing);
      }
    } catch (Failure e) {
      if (!e.isRetryable() || outOfPatience || caller.task().past.view().needsCache()) {
        throw e;
      }
      outage = e;
    }
    missing.removeIf(Slot::isFound);
  }

  /** Takes the values and their groups' generations from one snapshot. */
  private void read() {
    if (missing.isEmpty()) {
      return;
    }
    List<String> groups = missing.stream().map(slot -> slot.groupKey).filter(Objects::nonNull).distinct().toList();
    List<String> keys = new ArrayList<>();
    missing.forEach(slot -> keys.add(slot.key));
    keys.addAll(groups);
    Object[] reply = caller.call(Ops.reading("WP.ROWS", keys), Patience.LOOKUP);
    List<Generation> generations = new ArrayList<>();
    for (int i = 0; i < groups.size(); i++) {
      byte[] prefix = (byte[]) reply[1 + missing.size() + i];
      generations.add(new Generation(prefix == null ? groupStarter.apply(groups.get(i)) : prefix));
    }
    for (int i = 0; i < missing.size(); i++) {
      Slot slot = missing.get(i);
      slot.generation = slot.groupKey == null ? Generation.NONE : generations.get(groups.indexOf(slot.groupKey));
      slot.value = slot.generation.untag((byte[]) reply[1 + i]);
    }
    missing.removeIf(Slot::isFound);
  }

  private void awaitTurn() {
    long giveUpAt = System.nanoTime()
        + Objects.requireNonNullElse(options.maxWait, RowOptions.LOADER_PATIENCE).toNanos();
    while (!missing.isEmpty() && leased == null) {
      Slot first = missing.get(0);
      awaitLease(first, giveUpAt);
      leased = first.isFound() ? null : first;
      missing.removeIf(Slot::isFound);
      if (first.value != null) { // whoever loaded it has probably filled the rest, and one command reads them all
        read();
      }
      lookUp(missing.stream().filter(slot -> slot != first).toList());
      missing.removeIf(Slot::isFound);
    }
  }

  private void awaitLease(Slot slot, long giveUpAt) {
    leaseId = Lease.newId();
    outage = null;
    for (long pause = MIN_POLL_MS; ; pause = Math.min(2 * pause, MAX_POLL_MS)) {
      try {
        slot.loaded(caller.call(withAbsences(slot.load().add("LEASE").add(leaseId)), Patience.LOOKUP));
      } catch (Failure e) {
        if (!e.is("NOPERM")) {
          throw e;
        }
        outage = e; // the user may not fill the key, but may read it
        lookUp(List.of(slot));
        return;
      }
      if (slot.value != null || slot.ticket != null) {
        return;
      }
      if (System.nanoTime() - giveUpAt >= 0) {
        outOfPatience = options.maxWait != null;
        throw new Failure("TRYAGAIN", "another caller has been loading the key for too long");
      }
      Caller.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause + 1));
    }
  }

  private void lookUp(List<Slot> slots) {
    List<Outcome> outcomes =
        caller.together(slots.stream().map(slot -> withAbsences(slot.load())).toList(), Patience.LOOKUP);
    for (int i = 0; i < slots.size(); i++) {
      if (outcomes.get(i).failure() != null) {
        throw outcomes.get(i).failure();
      }
      slots.get(i).loaded(outcomes.get(i).reply());
    }
  }

  private Command withAbsences(Command load) {
    return options.absentMillis == 0 ? load : load.add("ABSENT");
  }
}
