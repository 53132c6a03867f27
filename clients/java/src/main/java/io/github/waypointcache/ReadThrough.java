package io.github.waypointcache;

import io.github.waypointcache.Caller.Outcome;
import io.github.waypointcache.internal.net.Patience;
import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One read-through call. Once its {@link Finder} has had the cache's word, it loads the missing rows and fills them.
 */
final class ReadThrough {
  /** How long nodes remember a revision, and so how far a standby may lag. */
  private static final long STANDBY_LAG_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final WaypointClient client;
  private final Session session;
  private final Caller caller;
  private final RowOptions options;
  private final boolean revised;
  private final List<Slot> slots;
  private final Finder finder;
  private Source from = Source.PRIMARY;
  private long missedAt;

  ReadThrough(WaypointClient client, Session session, Collection<String> keys, RowOptions options, boolean revised) {
    this.client = client;
    this.session = session;
    this.options = options;
    this.revised = revised;
    caller = new Caller(client.engine, session.task);
    slots = keys.stream().distinct().map(key -> new Slot(key, options.groupOf.apply(key))).toList();
    finder = new Finder(caller, options, slots, this::startGeneration);
  }

  /** Makes the whole call, and returns the values of the keys that have rows. */
  <E extends Exception> Map<String, byte[]> run(PageLoader<byte[], E> loader) throws E {
    find(true);
    if (finder.outage != null || finder.missing.isEmpty()) {
      load(loader, false);
      return values();
    }
    Slot leased = finder.leased;
    Lease lease = new Lease(caller, leased, finder.leaseId);
    try {
      from = revised && finder.missing.stream().noneMatch(this::needsPrimary) && options.allowsStandby()
          ? Source.ANY_COPY : Source.PRIMARY;
      load(loader, true);
    } finally {
      lease.end(leased.isFound() && leased.verdict == null);
    }
    return values();
  }

  /** Asks the cache, and returns whether it had every key. */
  boolean find(boolean withLease) {
    finder.find(withLease);
    missedAt = System.nanoTime();
    if (finder.outage != null && !withLease) { // its caller will read the database, and may never say what it found
      finder.missing.forEach(this::markFallback);
    }
    return finder.missing.isEmpty();
  }

  /** Gives the missing keys rows that the session may see. It asks the loader once more for those that it refuses. */
  <E extends Exception> void load(PageLoader<byte[], E> loader, boolean mayAskAgain) throws E {
    List<Slot> missing = finder.missing;
    for (boolean again = mayAskAgain; !missing.isEmpty(); again = false) {
      List<Slot> loaded = query(loader, missing);
      List<Slot> rowless = missing.stream().filter(slot -> slot.row == null && !slot.absent).toList();
      if (from == Source.PRIMARY) {
        noteNoRows(rowless);
      }
      missing = new ArrayList<>(from == Source.PRIMARY ? List.of() : rowless);
      fill(loaded);
      for (Slot slot : loaded) {
        if (!accept(slot, again)) {
          slot.known = slot.verdict.numberAfter("known revision ");
          missing.add(slot);
        }
      }
      from = Source.PRIMARY;
    }
  }

  Map<String, byte[]> values() {
    Map<String, byte[]> values = new LinkedHashMap<>();
    slots.stream().filter(slot -> slot.value != null).forEach(slot -> values.put(slot.key, slot.value));
    return values;
  }

  private byte[] startGeneration(String key) {
    ReadThrough start = new ReadThrough(client, session, List.of(key), RowOptions.ttl(Cache.NO_TTL), false);
    return start.run((source, keys) -> Map.of(key, new Row<>(Generation.beginningAt(client.engine.clusterTime()), 0)))
        .get(key);
  }

  /** Whether a standby may be behind what the session has been given, or lack the change that ended a generation. */
  private boolean needsPrimary(Slot slot) {
    return slot.ticket.startsWith("!") || slot.generation.beganAfter(client.engine.clusterTime() - STANDBY_LAG_MICROS);
  }

  /** Runs the loader, and returns the keys that have a row, or an absence to cache. */
  private <E extends Exception> List<Slot> query(PageLoader<byte[], E> loader, List<Slot> missing) throws E {
    Map<String, Row<byte[]>> rows = null;
    try {
      rows = loader.load(from, missing.stream().map(slot -> slot.key).toList());
    } finally {
      if (rows == null && missing.size() == 1) { // an exception may be how the loader says that there is no row
        noteNoRows(missing);
      }
    }
    for (Slot slot : missing) {
      slot.row = rows.get(slot.key);
      slot.absent = slot.row == null && options.absentMillis > 0 && from == Source.PRIMARY && finder.outage == null;
      if (slot.row != null && slot.row.revision() < slot.known) {
        throw new Failure("STALE", "the primary gave revision " + slot.row.revision() + ", and the cache knows of "
            + slot.known);
      }
    }
    return missing.stream().filter(slot -> slot.row != null || slot.absent).toList();
  }

  /**
   * Keeps any older rows from the session. It tells the cache, or else the token, which costs other keys their hits.
   */
  private void noteNoRows(List<Slot> rowless) {
    List<Failure> verdicts = send(rowless, slot -> slot.fill(new byte[0]).add("ABSENT"));
    for (int i = 0; i < rowless.size(); i++) {
      if (verdicts.get(i) != null) {
        markFallback(rowless.get(i));
      }
    }
  }

  /** Gives each key a verdict. The leased one goes last, so that whoever waits for it finds the rest too. */
  private void fill(List<Slot> loaded) {
    for (boolean last : new boolean[] {false, true}) {
      List<Slot> batch = loaded.stream().filter(slot -> last == slot.equals(finder.leased)).toList();
      List<Failure> verdicts = send(batch, this::fillOf);
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).verdict = verdicts.get(i);
      }
    }
  }

  private List<Failure> send(List<Slot> batch, Function<Slot, Command> maker) {
    if (finder.outage != null) {
      return Collections.nCopies(batch.size(), finder.outage);
    }
    return caller.together(batch.stream().map(maker).toList(), Patience.QUICK).stream().map(Outcome::failure).toList();
  }

  private Command fillOf(Slot slot) {
    if (slot.absent) {
      return Ops.expiring(slot.fill(slot.generation.prefix).add("ABSENT"), stretched(options.absentMillis));
    }
    Command fill = Ops.expiring(slot.fill(slot.generation.tag(slot.row.value())), stretched(options.ttlMillis));
    return revised ? fill.add("REV").add(slot.row.revision()) : fill;
  }

  /** Adds the time of a slow load to a TTL, which nodes count from the miss. */
  private long stretched(long ttlMillis) {
    long took = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - missedAt);
    return ttlMillis > 0 && took > Lease.RENEW_EVERY_MS ? ttlMillis + took : ttlMillis;
  }

  /** Gives a key its loaded row, unless that must be read again from the primary. */
  private boolean accept(Slot slot, boolean mayAskAgain) {
    Failure verdict = slot.verdict;
    if (verdict != null && !slot.absent) {
      boolean unjudged = verdict.isRetryable() || verdict.is("BADID") || verdict.is("NOPERM") || verdict.is("OOM");
      if (verdict.is("STALE") && mayAskAgain || unjudged && from != Source.PRIMARY) {
        return false;
      }
      if (!unjudged && !verdict.is("STALE")) {
        throw verdict;
      }
      if (!Generation.isKey(slot.key)) {
        client.fallbacks.note(verdict);
      }
    }
    if (verdict != null) {
      markFallback(slot);
    }
    slot.value = slot.absent ? null : slot.row.value();
    return true;
  }

  private void markFallback(Slot slot) {
    if (!Generation.isKey(slot.key)) {
      session.task.past.addFallback(slot.key);
    }
  }
}
