package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.wire.Failure;
import java.net.SocketTimeoutException;

/**
 * Finds a connection silent, which is the only reason for a second copy of a call.
 *
 * <p>A call may rightly wait, for its token or for other nodes, but a PING passes it. So a connection that owes an
 * answer and has been quiet for its usual trip gets a PING. It is silent if nothing at all then comes for twice as
 * long.
 */
final class Silence implements Request {
  private static final long NEVER = -1;

  private final Connection connection;
  private final Clock clock;
  private final long dialledAt;
  private long quietSince;
  private long pingAt = NEVER;
  /** How long the loop has listened in vain while the PING was out. */
  private long unheard;
  private boolean greeted;
  private long silentAt = NEVER;
  private long rescueAt;
  /** The request whose round trip is being measured, or null. */
  private Request timed;
  private long timedAt;

  Silence(Connection connection, Clock clock) {
    this.connection = connection;
    this.clock = clock;
    dialledAt = clock.now();
    quietSince = dialledAt;
  }

  boolean isSilent() {
    return silentAt != NEVER;
  }

  boolean isGreeted() {
    return greeted;
  }

  /** Returns how long it has owed an answer and sent nothing. */
  long quietFor(long now) {
    return connection.owes() ? now - quietSince : 0;
  }

  /** Returns the age of the PING that is out, or zero. */
  long pingAge(long now) {
    return pingAt == NEVER ? 0 : now - pingAt;
  }

  /** Sends a PING, unless one is out. */
  void ping() {
    if (pingAt == NEVER && connection.failure() == null) {
      connection.send(this).command("PING");
      pingAt = clock.now();
      unheard = 0;
      timed = null;
    }
  }

  void sent(Request request, boolean owed) {
    if (!owed) {
      quietSince = clock.now();
    }
    if (timed == null && pingAt == NEVER) {
      timed = request;
      timedAt = owed ? clock.now() : quietSince;
    }
  }

  void heard(long now) {
    quietSince = now;
    unheard = 0;
  }

  void reached(Request request, long now) {
    if (request == timed) {
      timed = null;
      connection.lane.took(now - timedAt);
    }
  }

  /** Takes one look, and returns how soon it needs the next. */
  long listen(long now, long listened) {
    if (!connection.isConnected() && now - dialledAt > Tunables.DIAL_TIMEOUT) {
      connection.breakOff(new SocketTimeoutException("it took no connection"));
    }
    if (!connection.owes()) {
      return Tunables.IDLE_TICK;
    }
    if (isSilent()) {
      return rescueCalls(now);
    }
    if (pingAt == NEVER) {
      if (now - quietSince >= connection.lane.waitBeforePing()) {
        ping();
      }
      return Tunables.TICK;
    }
    unheard += Tunables.clamp(now - Math.max(quietSince, pingAt), 0, listened);
    if (unheard >= connection.lane.patience(connection)) {
      silentAt = now;
      connection.lane.fellSilent(connection, now);
      return rescueCalls(now);
    }
    return Tunables.TICK;
  }

  @Override
  public boolean fits(Object reply) {
    return reply instanceof String || reply instanceof Failure;
  }

  @Override
  public void answered(Connection from, Object reply) {
    long now = clock.now();
    long trip = now - pingAt;
    pingAt = NEVER;
    silentAt = NEVER;
    connection.lane.ponged(connection, trip, now);
    // The first PING has waited for the handshakes too, so a second tells the distance.
    if (!greeted) {
      greeted = true;
      ping();
    }
  }

  private long rescueCalls(long now) {
    if (now >= rescueAt) {
      rescueAt = now + Tunables.clamp((now - silentAt) / 8, Tunables.TICK, Tunables.IDLE_TICK);
      boolean awaited = false;
      for (Request request : connection.unanswered()) {
        awaited |= request.rescue(connection, now);
      }
      if (!awaited && !connection.lane.uses(connection)) {
        connection.close();
      }
    }
    return rescueAt - now;
  }
}
