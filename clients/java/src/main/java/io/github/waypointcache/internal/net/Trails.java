package io.github.waypointcache.internal.net;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets a session's calls follow a token that another region answered. Home would accept a write whose past it lacks,
 * and then no region could answer the session's reads.
 */
final class Trails {
  private final Map<String, Trail> byToken = new HashMap<>();

  /** Says that a call went to a node abroad at some time, after home had refused. */
  record Trail(Node via, long since) {}

  /** Returns the trail that a call should follow, or null. */
  Trail find(String token, boolean writes, long now) {
    Trail trail = byToken.isEmpty() ? null : byToken.get(token);
    long life = writes ? Tunables.TRAIL_LIFE : Tunables.READ_TRAIL_LIFE;
    return trail != null && now - trail.since < life ? trail : null;
  }

  void leave(String token, Trail trail) {
    byToken.put(token, trail);
  }

  void prune(long now) {
    byToken.values().removeIf(trail -> now - trail.since > Tunables.TRAIL_LIFE);
  }
}
