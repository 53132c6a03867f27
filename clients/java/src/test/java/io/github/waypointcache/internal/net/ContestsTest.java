package io.github.waypointcache.internal.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The rule for leaving a starved machine, in made-up time. */
class ContestsTest {
  private static final int READS = 20_000;

  private final Contests<Integer> contests = new Contests<>(() -> List.of(0, 1, 2), new Random(1));
  private long now;

  @Test
  void aNodeIsKeptWhileItIsQuickOrTheOthersAreNearlyAsSlow() {
    assertEquals(READS, readsOf(0, 40, 1, 1));
    assertTrue(readsOf(0, 100, 90, 90) > 0.9 * READS);
  }

  @Test
  void aSlowNodeIsLeftForAQuickOneUntilItRecovers() {
    assertTrue(readsOf(2, 100, 100, 30) > 0.9 * READS);
    assertEquals(READS, readsOf(0, 30, 30, 30));
  }

  /** Reads once a millisecond from nodes that take so many, and counts one node's reads in the second half. */
  private int readsOf(int counted, int... millis) {
    int reads = 0;
    for (int i = -READS; i < READS; i++) {
      Contests.Side<Integer> side = contests.sideForRead();
      int node = side == null ? Objects.requireNonNullElse(contests.chosen(), 0) : side.node;
      now += Tunables.MS;
      contests.note(side, millis[node] * Tunables.MS, false, now);
      reads += i >= 0 && node == counted ? 1 : 0;
    }
    return reads;
  }
}
