package io.github.waypointcache.internal.net;

import java.net.InetAddress;

/**
 * The connections to one address, and what is known of its health.
 *
 * <p>A node is down from when a connection breaks or falls silent until it answers a PING. It then rests, as an outlier
 * does, and takes only calls that have nowhere better to go.
 */
final class Node {
  /** Calls and refusals are counted over about so long. */
  private static final double REFUSAL_SPAN = 200 * Tunables.MS;

  final Address address;
  final Lane main;
  /** Takes large values, which would hold others up. It is dialled when needed. */
  final Lane large;
  final Trial trial;
  private final Region region;
  private Address resolved;
  /** The quickest round trip yet. */
  private long distance;
  private boolean down;
  /** It is down, and broke or has long been silent. */
  private boolean unreachable;
  private boolean resting;
  private boolean retired;
  private long downAt;
  private long pingAt;
  /** It rests until backAt, and unless calls are crowded until trustedAt. */
  private long backAt;
  private long trustedAt;
  private long lastRest;
  private double calls;
  private double refusals;

  Node(Address address, Region region) {
    this.address = address;
    this.region = region;
    resolved = address;
    main = new Lane(this, region);
    large = new Lane(this, region);
    trial = new Trial(this, region);
  }

  /** Returns its address as the region's map gives it, once it has been dialled. */
  Address resolved() {
    return resolved;
  }

  void resolvedTo(InetAddress host) {
    resolved = new Address(host.getHostAddress(), address.port());
  }

  boolean sharesHost(Node other) {
    return address.host().equals(other.address.host()) || resolved.host().equals(other.resolved.host());
  }

  boolean isDown() {
    return down;
  }

  boolean isUnreachable() {
    return unreachable;
  }

  boolean isAway() {
    return down || resting || trial.outlierLag() > 0;
  }

  boolean isRetired() {
    return retired;
  }

  void retire() {
    retired = true;
  }

  long distance() {
    return distance;
  }

  void reachedIn(long trip) {
    distance = distance == 0 ? trip : Math.min(distance, trip);
    region.queued(trip - distance);
  }

  /** Whether it has had a call within about a second. */
  boolean hasCalls() {
    return calls > 0.01;
  }

  void noteCall() {
    calls++;
  }

  /** Takes a refusal of what another node then answered, and rests unless such are rare among its calls. */
  void refused(boolean outOfService, long now) {
    refusals++;
    if (outOfService || refusals * Tunables.REFUSAL_SHARE >= calls) {
      trustedAt = now + Tunables.REFUSER_REST;
      backAt = outOfService ? trustedAt : backAt;
      resting = rests(now);
    }
  }

  void fellSilent(long now) {
    downAt = down ? downAt : now;
    down = true;
  }

  void broke(long now) {
    fellSilent(now);
    unreachable = true;
    region.markStale();
  }

  void answered(long now) {
    if (!down) {
      return;
    }
    long rest = Math.min((now - downAt) / 2, Tunables.MAX_REST);
    boolean relapsed = downAt <= trustedAt + Tunables.RELAPSE_WITHIN;
    lastRest = Math.max(rest, relapsed ? Math.min(2 * lastRest, Tunables.MAX_RELAPSE_REST) : 0);
    trustedAt = Math.max(trustedAt, now + lastRest);
    if (unreachable) {
      backAt = Math.max(backAt, now + rest);
      region.markStale();
    }
    down = false;
    unreachable = false;
    resting = rests(now);
  }

  /** Asks after a node that is away, and ends its rest. Returns how soon to look again. */
  long tick(long now, long elapsed) {
    double kept = Math.max(0, 1 - elapsed / REFUSAL_SPAN);
    calls *= kept;
    refusals *= kept;
    main.fade(elapsed);
    large.fade(elapsed);
    resting = rests(now);
    unreachable |= down && now - downAt > Tunables.UNREACHABLE_AFTER;
    // A connection that has only just fallen silent is left to answer, since most soon do.
    if ((unreachable || resting && !down) && now >= pingAt) {
      pingAt = now + Tunables.REST_PING;
      main.connection().silence.ping();
    }
    return Math.min(trial.tick(now, elapsed), resting && !down ? 2 * Tunables.TICK : Tunables.IDLE_TICK);
  }

  private boolean rests(long now) {
    return now < backAt || now < trustedAt && region.queueing() < Tunables.CROWDED;
  }
}
