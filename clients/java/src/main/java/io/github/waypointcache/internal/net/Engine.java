package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.wire.Command;
import io.github.waypointcache.internal.wire.Failure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A client's way to the cluster. Its public methods are for any thread, and the rest for the loop. */
public final class Engine implements AutoCloseable {
  /** Deadlines are looked at so often. */
  private static final long SWEEP_EVERY = 10 * Tunables.MS;
  private static final Queue<Engine> OPEN = new ConcurrentLinkedQueue<>();

  private final Settings settings;
  private final Loop loop = new Loop(new Chores());
  /** Looking a name up blocks, so the loop leaves it to these threads. */
  private final ExecutorService resolver = Executors.newCachedThreadPool(task -> {
    Thread thread = new Thread(task, "waypoint-resolver");
    thread.setDaemon(true);
    return thread;
  });
  private final Region region;
  private final Surveyor surveyor;
  /** Those that were under way at the last sweep, or have begun since. */
  private List<Delivery> deliveries = new ArrayList<>();
  private final Set<CompletableFuture<Void>> pauses = new HashSet<>();
  private long sweptAt;

  public Engine(Settings settings) {
    this.settings = settings;
    region = new Region(loop, settings, resolver);
    surveyor = new Surveyor(this, region);
  }

  /** Connects. The future ends once a node has answered, or none can. */
  public CompletableFuture<Void> start() {
    OPEN.add(this);
    loop.start();
    return CompletableFuture.runAsync(() -> region.redraw(null, List.of()), loop)
        .thenComposeAsync(drawn -> surveyor.survey(), loop);
  }

  public Call submit(Task task, Command command, Patience patience) {
    return submit(task, new Call(this, task, command, Call.Kind.USUAL, patience));
  }

  private Call submit(Task task, Call call) {
    task.checkNotAnswered();
    task.useByDefault(this);
    CompletableFuture<?> turn = call.command().writes() ? task.enlist(call) : null;
    if (turn == null) {
      loop.execute(call::begin);
    } else {
      turn.thenRunAsync(call::begin, loop);
    }
    return call;
  }

  /** Adds every write that any region has acknowledged to a session. */
  public Call syncAll(Task task) {
    return submit(task, new Call(this, task, new Command("WP.SYNC").token().add("ALL"), Call.Kind.SYNC, Patience.FULL));
  }

  /**
   * Returns the nodes of the client's own region that are not down, the nearest first, or all of them if none is up.
   */
  public List<Address> nodesAtHome() {
    return CompletableFuture.supplyAsync(() -> {
      List<Node> home = region.routes().home();
      boolean anyUp = !home.stream().allMatch(Node::isDown);
      return home.stream().filter(node -> !anyUp || !node.isDown()).map(node -> node.address).toList();
    }, loop).join();
  }

  /** Whether a node is of the client's own region, however well it is. This does not wait for the loop. */
  public boolean isAtHome(Address address) {
    return region.routes().home().stream().anyMatch(node -> node.address.equals(address));
  }

  /** Returns the cluster's time, in microseconds. */
  public long clusterTime() {
    return loop.clock.clusterTime();
  }

  public Settings settings() {
    return settings;
  }

  public boolean isClosed() {
    return loop.isStopping();
  }

  @Override
  public void close() {
    OPEN.remove(this);
    loop.close();
  }

  /** Returns the engine of the process's oldest client, or null. */
  static Engine oldestOpen() {
    return OPEN.peek();
  }

  Loop loop() {
    return loop;
  }

  Clock clock() {
    return loop.clock;
  }

  Region region() {
    return region;
  }

  CompletableFuture<Void> readTime() {
    return surveyor.readTime();
  }

  void deliver(Delivery delivery, long deadline, boolean quick) {
    if (isClosed()) {
      delivery.fail(Failure.closed());
    } else if (delivery.beganAt() >= deadline) {
      delivery.fail(
          new Failure("UNAVAILABLE", "its time ran out behind the session's earlier calls, and it was not sent"));
    } else {
      deliveries.add(delivery);
      delivery.start(deadline, quick);
    }
  }

  /** Runs a task after a delay, or as soon as the client is closed. */
  void pause(long delay, Runnable task) {
    if (isClosed()) {
      task.run();
      return;
    }
    CompletableFuture<Void> pause = new CompletableFuture<>();
    pauses.add(pause);
    pause.thenRun(task);
    loop.after(delay, () -> {
      pauses.remove(pause);
      pause.complete(null);
    });
  }

  /** Has a node merge a session's parts until they are few, or that fails. The future ends on this loop. */
  CompletableFuture<Void> shorten(Task task) {
    CompletableFuture<Void> own = new CompletableFuture<>();
    CompletableFuture<Void> shared = task.joinMerge(own);
    if (shared == own) {
      merge(task, own);
    }
    // Another client may be the one that merges.
    return shared.thenRunAsync(() -> { }, loop);
  }

  private void merge(Task task, CompletableFuture<Void> merged) {
    int before = task.past.size();
    long gains = task.past.gains();
    Call call = new Call(this, task, new Command("WP.MERGE").token(), Call.Kind.MERGE, Patience.QUICK);
    call.result().whenComplete((reply, failure) -> {
      boolean changed = task.past.size() < before || task.past.gains() != gains;
      if (failure == null && changed && task.isLong()) {
        merge(task, merged);
      } else {
        merged.complete(null);
      }
    });
    call.begin();
  }

  private final class Chores implements Loop.Owner {
    @Override
    public long tick(long now, long listened) {
      if (now - sweptAt >= SWEEP_EVERY) {
        sweptAt = now;
        List<Delivery> swept = deliveries;
        deliveries = new ArrayList<>();
        swept.stream().filter(delivery -> !delivery.expire(now)).forEach(deliveries::add);
      }
      return Math.min(region.tick(now, listened), deliveries.isEmpty() ? Tunables.IDLE_TICK : SWEEP_EVERY);
    }

    @Override
    public void reconnect() {
      region.close();
    }

    @Override
    public void stop() {
      deliveries.forEach(delivery -> delivery.fail(Failure.closed()));
      List.copyOf(pauses).forEach(pause -> pause.complete(null));
      region.close();
      resolver.shutdown();
    }
  }
}
