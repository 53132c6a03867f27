package io.github.waypointcache;

import io.github.waypointcache.WatchEvent.Kind;
import io.github.waypointcache.internal.net.Address;
import io.github.waypointcache.internal.net.Feed;
import io.github.waypointcache.internal.net.Patience;
import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The changes of some keys, each once it is visible in the region. One thread takes them, and any may close the watch.
 *
 * <p>It has a connection of its own, and moves to another node of the region if that fails. A reader that falls 8 MiB
 * behind gets a reset.
 */
public final class Watch implements AutoCloseable {
  private static final Map<String, Kind> CHANGES = Map.of("set", Kind.SET, "del", Kind.DELETE, "expired", Kind.EXPIRED);
  /** The longest that it waits before it moves, so that thousands do not arrive at once. */
  private static final long MAX_PAUSE_MS = 100;

  private final WaypointClient client;
  private final Session session;
  private final List<String> topics;
  private String cursor;
  private volatile Feed feed;
  private volatile boolean closed;
  private Address failed;

  Watch(WaypointClient client, Session session, List<String> topics) {
    this.client = client;
    this.session = session;
    this.topics = topics;
    client.watches.add(this);
  }

  /**
   * Goes on from an event of an earlier watch of the same keys, in any process, within 60 s.
   *
   * @throws IllegalStateException if this one has begun
   */
  public Watch from(String earlierCursor) {
    if (feed != null || cursor != null) {
      throw new IllegalStateException("the watch has begun");
    }
    Session.parse(earlierCursor);
    cursor = earlierCursor;
    return this;
  }

  /**
   * Waits for an event. The token of a change or a reset is first merged into the session, so its reads reflect that.
   *
   * @throws WaypointException with CLOSED once it is closed, with a node's refusal, or with the last failure once no
   *     node has served it for the client's timeout
   */
  public WatchEvent next() {
    try {
      long giveUpAt = 0;
      for (int failures = 0; ; failures++) {
        try {
          return awaitEvent();
        } catch (Failure e) {
          long now = TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
          giveUpAt = failures == 0 ? now + client.engine.settings().timeout() : giveUpAt;
          recover(e, now >= giveUpAt);
        }
      }
    } catch (Failure e) {
      if (e.breaksSession()) {
        session.task.past.markBroken();
      }
      throw new WaypointException(e);
    }
  }

  /** Ends the watch, and any wait for it. */
  @Override
  public void close() {
    closed = true;
    client.watches.remove(this);
    disconnect();
  }

  void disconnect() {
    Feed open = feed;
    if (open != null) {
      open.close();
    }
  }

  private WatchEvent awaitEvent() {
    WatchEvent event = null;
    while (event == null) {
      checkWanted();
      if (feed == null) {
        connect();
      } else if (!client.engine.isAtHome(feed.address())) { // as when a nearer region has come back
        throw new Failure("UNAVAILABLE", feed.address() + " is no longer of the client's region");
      }
      event = eventOf(feed.next());
    }
    if (event.kind() != Kind.PROGRESS) {
      session.merge(event.token());
    }
    return event;
  }

  private void connect() {
    if (!session.task.past.view().marks().isEmpty()) { // any call resolves them first
      new Caller(client.engine, session.task).call(new Command("WP.SYNC").token(), Patience.FULL);
    }
    session.task.useByDefault(client.engine);
    List<String> command = new ArrayList<>(List.of("WP.WATCH", session.task.past.view().token()));
    command.addAll(cursor == null ? List.of() : List.of("FROM", cursor));
    command.addAll(topics);
    // A watch that went abroad would stay there, and no longer tell what the client's reads show.
    List<Address> nodes = new ArrayList<>(client.engine.nodesAtHome());
    if (nodes.size() > 1) {
      nodes.remove(failed);
    }
    feed = new Feed(nodes.get(failed == null ? 0 : ThreadLocalRandom.current().nextInt(nodes.size())));
    checkWanted();
    feed.open(client.engine.settings(), command);
  }

  private void recover(Failure cause, boolean outOfTime) {
    disconnect();
    failed = feed == null || cause.is("RESET") ? failed : feed.address();
    feed = null;
    checkWanted();
    if (cause.is("RESET")) {
      cursor = null;
    } else if (!cause.isRetryable() || outOfTime) {
      throw cause;
    }
    Caller.sleep(ThreadLocalRandom.current().nextLong(MAX_PAUSE_MS));
  }

  private void checkWanted() {
    if (closed || client.engine.isClosed()) {
      throw new Failure("CLOSED", "the watch or its client is closed");
    }
    if (Thread.currentThread().isInterrupted()) {
      throw Caller.interrupted();
    }
  }

  /** Returns null if the words have no news, or are of a later release's kind. */
  private WatchEvent eventOf(Object[] words) {
    String what = words.length > 1 && words[0] instanceof byte[] ? Ops.text(words[0]) : "";
    if (what.equals("change") && words.length > 3 && CHANGES.containsKey(Ops.text(words[2]))) {
      return new WatchEvent(CHANGES.get(Ops.text(words[2])), Ops.text(words[1]), Ops.text(words[3]), cursor);
    }
    if (!what.equals("progress") || Ops.text(words[1]).equals(cursor)) {
      return null;
    }
    Kind kind = cursor == null ? Kind.RESET : Kind.PROGRESS;
    cursor = Ops.text(words[1]);
    return new WatchEvent(kind, null, cursor, cursor);
  }
}
