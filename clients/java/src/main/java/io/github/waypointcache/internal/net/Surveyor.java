package io.github.waypointcache.internal.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Keeps the cluster's time and the region's map fresh. If that fails the old ones stand; calls report an outage. */
final class Surveyor {
  private static final int TIME_TRIES = 3;

  private final Engine engine;
  private final Region region;
  private CompletableFuture<Void> readingTime = CompletableFuture.completedFuture(null);
  private long surveyAt;

  Surveyor(Engine engine, Region region) {
    this.engine = engine;
    this.region = region;
  }

  /** Reads both, and goes on doing so. */
  CompletableFuture<Void> survey() {
    surveyAt = region.now() + Tunables.REFRESH_EVERY / 2 + ThreadLocalRandom.current().nextLong(Tunables.REFRESH_EVERY);
    return readTime()
        .thenCompose(timed -> ask(new Command("CLUSTER").add("SLOTS")))
        .thenAccept(this::takeMap)
        .whenComplete((surveyed, failure) -> region.loop.after(Tunables.REFRESH_PAUSE, this::surveyIfDue));
  }

  /** Sets the clock by a node's. Callers share a reading that is under way. */
  CompletableFuture<Void> readTime() {
    if (readingTime.isDone()) {
      readingTime = readTime(TIME_TRIES);
    }
    return readingTime;
  }

  private CompletableFuture<Void> readTime(int tries) {
    return ask(new Command("TIME")).thenCompose(asked -> {
      if (asked.failure() != null) {
        throw asked.failure();
      }
      region.loop.clock.follow(timeOf((Object[]) asked.reply()), asked.beganAt());
      boolean slow = region.now() - asked.beganAt() > Tunables.MAX_DOUBT;
      return slow && tries > 1 ? readTime(tries - 1) : CompletableFuture.completedFuture(null);
    });
  }

  private void surveyIfDue() {
    region.trails.prune(region.now());
    if (region.takeStale() || region.now() >= surveyAt) {
      survey();
    } else {
      region.loop.after(Tunables.REFRESH_PAUSE, this::surveyIfDue);
    }
  }

  /** A node with no map yet still takes any key. */
  private void takeMap(Delivery asked) {
    if (asked.failure() == null && !region.routes().abroad().contains(asked.answeredBy())) {
      List<Address> mapped = replicasIn((Object[]) asked.reply(), asked.answeredBy().address);
      if (!mapped.isEmpty()) {
        region.redraw(asked.answeredBy(), mapped);
      }
    }
  }

  private CompletableFuture<Delivery> ask(Command command) {
    CompletableFuture<Delivery> asked = new CompletableFuture<>();
    Delivery delivery = new Delivery(region, command, null, null, asked::complete);
    engine.deliver(delivery, region.now() + region.settings.timeout(), true);
    return asked;
  }

  private static long timeOf(Object[] reply) {
    try {
      return Long.parseLong(text(reply[0])) * Tunables.SECOND + Long.parseLong(text(reply[1]));
    } catch (RuntimeException e) {
      throw new Failure("UNAVAILABLE", "a node sent a malformed reply to TIME", e);
    }
  }

  private static List<Address> replicasIn(Object[] ranges, Address asked) {
    Set<Address> replicas = new LinkedHashSet<>();
    try {
      for (Object range : ranges) {
        Object[] entry = (Object[]) range;
        for (int i = 2; i < entry.length; i++) {
          Object[] replica = (Object[]) entry[i];
          String host = replica[0] == null ? "" : text(replica[0]);
          replicas.add(new Address(host.isEmpty() ? asked.host() : host, ((Long) replica[1]).intValue()));
        }
      }
    } catch (RuntimeException e) {
      throw new Failure("UNAVAILABLE", asked + " sent a malformed reply to CLUSTER SLOTS", e);
    }
    return new ArrayList<>(replicas);
  }

  private static String text(Object bulk) {
    return new String((byte[]) bulk, UTF_8);
  }
}
