package io.github.waypointcache.internal.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;

/** The nodes that a client knows, its connections to them, and what all its calls share. */
final class Region {
  /** Nodes are put on trial, and kept on it, only while calls came so recently. */
  private static final long IN_USE_FOR = Tunables.SECOND;

  final Loop loop;
  final Settings settings;
  final Trails trails = new Trails();
  final Contests<Node> contests = new Contests<>(this::contenders, new Random());
  private final Executor resolver;
  private final List<Connection> connections = new ArrayList<>();
  /** Orders the nodes differently in each client, to spread them, but the same way each time. */
  private final long seed = ThreadLocalRandom.current().nextLong() | 1;
  private volatile Routes routes = Routes.NONE;
  private List<Node> nodes = List.of();
  /** How many of the listed addresses count as near: those up to the earliest that has given a map. */
  private int near;
  private boolean hasMap;
  private boolean stale;
  private long tickedAt;
  private long queueing;
  private long rationUsedUntil;
  private int callsUnderWay;
  private long calledAt = -IN_USE_FOR;
  private int stranded;

  Region(Loop loop, Settings settings, Executor resolver) {
    this.loop = loop;
    this.settings = settings;
    this.resolver = resolver;
    near = settings.addresses().size();
  }

  long now() {
    return loop.clock.now();
  }

  Routes routes() {
    return routes;
  }

  /** Takes a map of the region from one of its nodes. At the start there is neither. */
  void redraw(Node from, List<Address> mapped) {
    int listedAt = from == null ? -1 : settings.addresses().indexOf(from.address);
    near = listedAt < 0 ? near : Math.min(near, listedAt + 1);
    hasMap = from != null;
    List<Address> shuffled = mapped.stream().sorted(Comparator.comparingLong(this::rank)).toList();
    routes = routes.redrawn(settings.addresses(), near, shuffled, address -> new Node(address, this));
    List<Node> kept = routes.all();
    nodes.stream().filter(node -> !kept.contains(node)).forEach(Node::retire);
    nodes = kept;
    routes.home().stream().limit(Tunables.WARM_NODES).forEach(node -> node.main.connection());
    routes.abroad().forEach(node -> node.main.connection());
  }

  /** Opens a connection. If its host has several addresses, attempts take them in turn. */
  Connection dial(Lane lane, int attempt) {
    Connection connection = new Connection(lane, loop, settings);
    connections.add(connection);
    Address address = lane.node.address;
    resolver.execute(() -> {
      try {
        InetAddress[] hosts = InetAddress.getAllByName(address.host());
        InetAddress host = hosts[attempt % hosts.length];
        loop.execute(() -> {
          lane.node.resolvedTo(host);
          connection.dial(new InetSocketAddress(host, address.port()));
        });
      } catch (UnknownHostException e) {
        loop.execute(() -> connection.breakOff(e));
      }
    });
    return connection;
  }

  /** Looks at every connection and node, and returns how soon to do so again. */
  long tick(long now, long listened) {
    long again = Tunables.IDLE_TICK;
    // A rescue may add connections.
    for (int i = 0; i < connections.size(); i++) {
      Connection connection = connections.get(i);
      again = Math.min(again, connection.silence.listen(now, listened));
      if (!connection.owes() && !connection.lane.uses(connection)) {
        connection.close();
      }
    }
    connections.removeIf(connection -> connection.failure() != null);
    for (Node node : nodes) {
      again = Math.min(again, node.tick(now, now - tickedAt));
    }
    tickedAt = now;
    return Math.max(again, Tunables.TICK);
  }

  void close() {
    List.copyOf(connections).forEach(Connection::close);
  }

  void markStale() {
    stale = true;
  }

  /** Returns whether the map should be read again soon, and forgets that. */
  boolean takeStale() {
    // A map from a later address may be a far region's, which a nearer node will correct.
    boolean was = stale || near > 1 && nodes.size() > settings.addresses().size() && !nodes.get(0).isDown();
    stale = false;
    return was;
  }

  /** Returns by how much round trips usually exceed their nodes' distance. */
  long queueing() {
    return queueing;
  }

  void queued(long wait) {
    queueing += (Math.min(wait, 2 * queueing + Tunables.MS) - queueing) / 64;
  }

  Node witnessFor(Node accused) {
    return routes.witnessFor(accused);
  }

  boolean isInUse(Node node, long now) {
    return now - calledAt < IN_USE_FOR && (node.hasCalls() || node.trial.outlierLag() > 0);
  }

  int callsUnderWay() {
    return callsUnderWay;
  }

  void callBegan(long now) {
    callsUnderWay++;
    calledAt = now;
  }

  void callEnded(boolean wasStranded) {
    callsUnderWay--;
    stranded -= wasStranded ? 1 : 0;
  }

  /** Returns the number of calls that a partition keeps refusing, with a new one counted. */
  int stranded(boolean isNew) {
    stranded += isNew ? 1 : 0;
    return stranded;
  }

  /** Whether a large command may be copied now. A slow link looks like silence, and copies would choke it. */
  boolean takeRation(int bytes, long now) {
    if (rationUsedUntil >= now + Tunables.RATION_AHEAD) {
      return false;
    }
    rationUsedUntil = Math.max(rationUsedUntil, now) + bytes;
    return true;
  }

  /** A copy was answered first, which shows that the link had room. */
  void returnRation(int bytes) {
    rationUsedUntil -= bytes;
  }

  /** Without a map, the others may be far off. */
  private List<Node> contenders() {
    return routes.home().stream().limit(hasMap ? Tunables.CONTENDERS : 0).filter(node -> !node.isAway()).toList();
  }

  private long rank(Address address) {
    long mixed = (address.hashCode() ^ seed) * 0x9e3779b97f4a7c15L;
    return (mixed ^ mixed >>> 32) * seed;
  }
}
