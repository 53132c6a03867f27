package io.github.waypointcache.internal.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The thread that does a client's I/O. In each round it reads, runs what is due, and then writes once to each socket.
 */
final class Loop implements Executor {
  private static final System.Logger LOG = System.getLogger("io.github.waypointcache");
  private static final int TASKS_IN_A_ROUND = 4096;

  final Clock clock = new Clock();
  final Sleepers sleepers = new Sleepers();
  private final Owner owner;
  private final Selector selector;
  private final Thread thread = new Thread(this::run, "waypoint-io");
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::at));
  private final Queue<Connection> unflushed = new ArrayDeque<>();
  private final Consumer<SelectionKey> onReady = key -> ((Connection) key.attachment()).ready(key);
  private final AtomicBoolean needsWaking = new AtomicBoolean();
  private volatile boolean stopping;
  private volatile boolean stopped;
  private Connection lastWritten;
  private long tickedAt;
  private long tickAt;

  /** What the loop runs for. */
  interface Owner {
    /**
     * Looks round, and returns how soon to do so again. The loop has been listening for so long since the last time.
     */
    long tick(long now, long listened);

    void reconnect();

    /** Ends all calls and connections. */
    void stop();
  }

  private record Timer(long at, Runnable task) {}

  Loop(Owner owner) {
    this.owner = owner;
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    thread.setDaemon(true);
  }

  void start() {
    thread.start();
  }

  /** Runs a task on the loop, from any thread. Once the loop has stopped, the caller runs it. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (stopped) {
      runLastTasks();
    } else if (needsWaking.get() && needsWaking.compareAndSet(true, false)) {
      selector.wakeup();
    }
  }

  void after(long delay, Runnable task) {
    timers.add(new Timer(clock.now() + delay, task));
  }

  void flushSoon(Connection connection) {
    unflushed.add(connection);
  }

  Selector selector() {
    return selector;
  }

  boolean isStopping() {
    return stopping;
  }

  /** Stops the loop, and waits until it has ended every call. */
  void close() {
    stopping = true;
    selector.wakeup();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try (selector) {
      while (!stopping) {
        round();
      }
    } catch (IOException e) {
      LOG.log(Level.ERROR, "Waypoint's client has stopped", e);
    } finally {
      stopping = true;
      owner.stop();
      stopped = true;
      runLastTasks();
    }
  }

  private void round() throws IOException {
    try {
      runWhatIsDue();
      sleepers.wake(1);
      listen();
    } catch (RuntimeException | OutOfMemoryError e) {
      // A command or a reply may have been cut short, so no connection can be trusted. Their calls are sent again.
      owner.reconnect();
      LOG.log(Level.ERROR, "Waypoint's client has closed its connections, and goes on", e);
    }
  }

  private void runWhatIsDue() {
    long now = clock.now();
    if (now >= tickAt) {
      // A stall of this process, as for garbage collection, is no silence of a node's.
      long listened = Math.min(now, tickAt + Tunables.TICK) - tickedAt;
      tickedAt = now;
      tickAt = now + owner.tick(now, listened);
    }
    while (!timers.isEmpty() && timers.peek().at <= now) {
      timers.remove().task.run();
    }
    for (int i = 0; i < TASKS_IN_A_ROUND && !tasks.isEmpty(); i++) {
      tasks.remove().run();
    }
    while (!unflushed.isEmpty()) {
      lastWritten = unflushed.remove();
      lastWritten.flush();
      if (tickAt > now + Tunables.TICK) {
        tickedAt = now;
        tickAt = now + Tunables.TICK;
      }
    }
  }

  private void listen() throws IOException {
    // The next reply or tick wakes the loop soon enough for a node that has work in hand.
    needsWaking.set(lastWritten == null || !lastWritten.isBusy() || tickAt - tickedAt > Tunables.TICK);
    long wait = Math.min(tickAt, timers.isEmpty() ? tickAt : timers.peek().at) - clock.now();
    wait = sleepers.anyDue() ? Math.min(wait, Tunables.TICK) : wait;
    if (wait > 0 && tasks.isEmpty()) {
      selector.select(onReady, (wait + Tunables.MS - 1) / Tunables.MS);
    } else {
      selector.selectNow(onReady);
    }
    needsWaking.set(false);
  }

  private synchronized void runLastTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
    sleepers.wake(Integer.MAX_VALUE);
  }
}
