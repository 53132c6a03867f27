package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.net.Trails.Trail;
import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.util.function.Consumer;

/**
 * Sends copies of one command, all with one token and ID, until one is answered or it must fail. The first answer wins.
 *
 * <p>A refusal speaks only for the copy that it answers. So an error says that no write was made only if every copy was
 * refused.
 */
final class Delivery implements Request {
  private final Region region;
  private final Command command;
  private final String token;
  private final WriteId id;
  private final Journey journey;
  private final Consumer<Delivery> whenDone;
  private final long beganAt;
  private long deadline;
  private boolean quick;

  private long attemptAt;
  /** The connection of the copy that it counts on, which is null during a pause. */
  private Connection latest;
  private int copiesOut;
  private int rescues;
  private long rescueAt;
  private boolean mayHaveLanded;
  private int timesTurnedAway;
  /** The last failure that a retry might cure, and its node. */
  private Failure setback;
  private Node setBackBy;
  /** A final refusal, which waits for the write's other copies. */
  private Failure refusal;

  private boolean done;
  private Object reply;
  private Failure failure;
  private Node answeredBy;

  /** The token is null for a command with no session, and the ID for one that the client does not identify. */
  Delivery(Region region, Command command, String token, WriteId id, Consumer<Delivery> whenDone) {
    this.region = region;
    this.command = command;
    this.token = token;
    this.id = id;
    this.whenDone = whenDone;
    beganAt = region.now();
    region.callBegan(beganAt);
    journey = new Journey(region, command, token, beganAt);
  }

  /** Makes the first attempt. A quick delivery makes only those that need no pause. */
  void start(long until, boolean isQuick) {
    deadline = until;
    quick = isQuick;
    attempt(null, beganAt);
  }

  boolean isDone() {
    return done;
  }

  Object reply() {
    return reply;
  }

  /** Returns why it failed, or null. */
  Failure failure() {
    return failure;
  }

  Node answeredBy() {
    return answeredBy;
  }

  long beganAt() {
    return beganAt;
  }

  /** Returns the trail that its answer came by, or null if that was not from abroad. */
  Trail trail() {
    Trail trail = journey.trail();
    return trail != null && trail.via() == answeredBy ? trail : null;
  }

  /** Whether some copy may have been made, or may yet be. */
  boolean isInDoubt() {
    return command.writes() && (mayHaveLanded || copiesOut > 0);
  }

  /** Fails if its time is up, and returns whether it is done. */
  boolean expire(long now) {
    if (!done && now >= deadline) {
      Failure told = refusal != null ? refusal : setback;
      fail(told != null
          ? told : new Failure("UNAVAILABLE", "no node answered in time; the last was " + latest.node().address));
    }
    return done;
  }

  void fail(Failure cause) {
    if (done) {
      return;
    }
    failure = !isInDoubt() || !cause.deniesWrite() ? cause : new Failure(
        cause.isTurnedAway() ? "BUSY" : "TRYAGAIN",
        "one copy of the write may have taken effect, and another was refused: " + cause.getMessage());
    finish();
  }

  @Override
  public boolean fits(Object answer) {
    return command.fits(answer);
  }

  @Override
  public int size() {
    return command.size();
  }

  @Override
  public void answered(Connection from, Object answer) {
    if (answer instanceof Failure) {
      Failure cause = (Failure) answer;
      lost(from, cause, !cause.deniesWrite() && !cause.is("BADID") && !cause.is("STALE"));
    } else if (!done) {
      reply = answer;
      answeredBy = from.node();
      blameRefuser();
      if (rescues > 0 && from == latest && command.isLarge()) {
        region.returnRation(size());
      }
      finish();
    }
  }

  @Override
  public void lost(Connection from, Failure cause, boolean mayHaveRun) {
    copiesOut--;
    mayHaveLanded |= mayHaveRun;
    if (done) {
      return;
    }
    boolean curable = cause.isRetryable() || id != null && cause.is("BADID");
    if (refusal != null || !curable) {
      refuse(refusal != null && !cause.breaksSession() ? refusal : cause);
    } else if (from == latest) {
      retry(cause, from.node());
    }
  }

  @Override
  public boolean rescue(Connection silent, long now) {
    if (done || silent != latest || refusal != null || now < rescueAt) {
      return !done;
    }
    Node node = region.routes().pick(silent.node());
    Connection other = connectionTo(node); // this dials a node that is down again
    if (!node.isDown() && other.works() && !other.isFull() && (!command.isLarge() || region.takeRation(size(), now))) {
      // Each copy waits twice as long for the next, so that a region that stalls gets few.
      rescueAt = now + (Tunables.MIN_QUIET << Math.min(++rescues, 10));
      send(other, now);
    }
    return true;
  }

  private void attempt(Node failed, long now) {
    if (done || refusal != null) {
      return;
    }
    attemptAt = now;
    Node node = journey.pick(failed);
    Connection connection = connectionTo(node);
    if (connection.failure() != null && !connection.failure().isRetryable()) {
      refuse(connection.failure());
    } else if (connection.failure() != null) {
      retry(connection.failure(), node);
    } else if (connection.isFull()) {
      retry(new Failure("BUSY", "too many of this client's calls are waiting for " + node.address), node);
    } else {
      send(connection, now);
    }
  }

  private Connection connectionTo(Node node) {
    return (command.isLarge() ? node.large : node.main).connection();
  }

  private void send(Connection connection, long now) {
    latest = connection;
    copiesOut++;
    connection.node().noteCall();
    String identity = id == null ? command.fixedId() : id.forCopy(deadline - now);
    command.writeTo(connection.send(this), token, identity, id != null && id.hasLapsed());
  }

  private void retry(Failure cause, Node failed) {
    long now = region.now();
    latest = null;
    if (cause.is("BADID") && !recoverId(cause, now)) {
      fail(cause);
      return;
    }
    setback = cause;
    setBackBy = failed;
    long pause = journey.planRetry(cause, failed, deadline - now);
    // One busy node fails no session, and a busy region is not asked again and again.
    if (now + pause >= deadline || quick && pause > 0 || cause.isTurnedAway() && ++timesTurnedAway == 2) {
      refuse(cause);
    } else if (pause == 0) {
      attempt(failed, now);
    } else {
      region.loop.after(pause, () -> attempt(failed, region.now()));
    }
  }

  private boolean recoverId(Failure badId, long now) {
    long nodeTime = badId.numberAfter("server time ");
    if (nodeTime > 0) {
      region.loop.clock.follow(nodeTime, beganAt);
    }
    return id.recover(nodeTime, isInDoubt(), now - attemptAt);
  }

  /** Fails, but first lets a write's other copies succeed or be refused too. Either spares the caller a doubt. */
  private void refuse(Failure cause) {
    if (copiesOut == 0 || !command.writes() || !cause.deniesWrite() || cause.isTryAgain()) {
      fail(cause);
    } else if (refusal == null) {
      refusal = cause;
      deadline = Math.min(deadline, region.now() + Tunables.COPY_PATIENCE);
    }
  }

  private void blameRefuser() {
    if (setback != null && setback.isTryAgain() && setBackBy != answeredBy && journey.trail() == null) {
      setBackBy.refused(!setback.is("TRYAGAIN"), region.now());
    }
  }

  private void finish() {
    done = true;
    long now = region.now();
    journey.end(now - beganAt, failure != null && failure.isRetryable(), now);
    whenDone.accept(this);
  }
}
