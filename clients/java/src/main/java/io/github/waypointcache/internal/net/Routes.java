package io.github.waypointcache.internal.net;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The nodes that may take a call, the best first.
 *
 * @param home those of the client's region
 * @param abroad the listed ones of other regions
 */
record Routes(List<Node> home, List<Node> abroad) {
  static final Routes NONE = new Routes(List.of(), List.of());

  List<Node> all() {
    List<Node> all = new ArrayList<>(home);
    all.addAll(abroad);
    return all;
  }

  /**
   * Returns the routes for a map of the region, with the nodes of these where it can. The first so many of the listed
   * addresses count as near, whatever the map says.
   */
  Routes redrawn(List<Address> listed, int near, List<Address> mapped, Function<Address, Node> maker) {
    Map<Address, Node> known = new HashMap<>();
    all().forEach(node -> known.put(node.address, node));
    Set<Node> all = new LinkedHashSet<>();
    listed.forEach(address -> all.add(known.computeIfAbsent(address, maker)));
    // The map names a node by its IP address, not by a host's name.
    all.stream().filter(node -> !listed.contains(node.resolved())).forEach(node -> known.put(node.resolved(), node));
    Set<Node> inRegion = new LinkedHashSet<>();
    listed.subList(0, near).forEach(address -> inRegion.add(known.get(address)));
    int fixed = inRegion.size();
    mapped.forEach(address -> inRegion.add(known.computeIfAbsent(address, maker)));
    all.addAll(inRegion);

    List<Node> local = new ArrayList<>(all);
    local.retainAll(inRegion);
    all.removeAll(inRegion);
    // What silences the nearest node has often taken its whole machine.
    Node nearest = local.get(0);
    local.subList(fixed, local.size()).sort(Comparator.comparing(nearest::sharesHost));
    return new Routes(List.copyOf(local), List.copyOf(all));
  }

  /** Returns the best node but one that is not down, or null. Resting ones come late, and the slowest outlier last. */
  private Node healthy(Node except) {
    Node best = null;
    for (Node node : home) {
      if (node == except || node.isDown()) {
        continue;
      }
      if (!node.isAway()) {
        return node;
      }
      best = best == null || node.trial.outlierLag() < best.trial.outlierLag() ? node : best;
    }
    return best;
  }

  /** Returns a node for an attempt, given any that failed the last. With no healthy one, attempts take them in turn. */
  Node pick(Node failed) {
    Node healthy = healthy(failed);
    if (healthy != null) {
      return healthy;
    }
    if (failed != null && !failed.isDown() && home.contains(failed)) {
      return failed;
    }
    int next = failed == null ? 0 : home.indexOf(failed) + 1;
    for (int i = 0; i < home.size(); i++) {
      Node node = home.get((next + i) % home.size());
      if (!node.isUnreachable()) {
        return node;
      }
    }
    return abroad.stream().filter(node -> !node.isDown()).findFirst().orElse(home.get(next % home.size()));
  }

  /** Whether any node but one may yet answer. It may only be slow, as while a client starts on a busy machine. */
  boolean hasUnbroken(Node except) {
    return home.stream().anyMatch(node -> node != except && !node.main.isBroken());
  }

  /** Returns a connected node that could take another's calls, or null. One on another machine is best. */
  Node witnessFor(Node accused) {
    Node witness = null;
    for (Node other : home.contains(accused) ? home : List.<Node>of()) {
      Connection connection = other.main.peek();
      if (other == accused || other.isAway()) {
        continue;
      }
      if (connection == null && witness == null) {
        other.main.connection(); // for the next trial
        return null;
      }
      if (connection != null && connection.silence.isGreeted()) {
        if (!other.sharesHost(accused)) {
          return other;
        }
        witness = witness == null ? other : witness;
      }
    }
    return witness;
  }
}
