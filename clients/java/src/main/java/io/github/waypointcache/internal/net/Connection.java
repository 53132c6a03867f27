package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.wire.Failure;
import io.github.waypointcache.internal.wire.Input;
import io.github.waypointcache.internal.wire.Output;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.channels.SelectionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Pipelines the commands of all sessions to one node, and gives each its reply. A command that waits holds up no other.
 */
final class Connection {
  final Lane lane;
  final Silence silence;
  private final Loop loop;
  private final Settings settings;
  private final Link link = new Link();
  private final Output out = new Output();
  private final Input in = new Input();
  private final Queue<Request> inLine = new ArrayDeque<>();
  /** The requests that got LATER, by their number. */
  private final Map<Long, Request> deferred = new HashMap<>();
  private long deferrals;
  /** The deferred request whose reply comes next, or null. */
  private Request announced;
  private boolean unflushed;
  private Failure failure;

  Connection(Lane lane, Loop loop, Settings settings) {
    this.lane = lane;
    this.loop = loop;
    this.settings = settings;
    silence = new Silence(this, loop.clock);
    int greetings = settings.logIn(out) + 1;
    out.command("WP.UNORDERED");
    for (int i = 0; i < greetings; i++) {
      inLine.add(new Greeting());
    }
    silence.ping();
  }

  Node node() {
    return lane.node;
  }

  /** Returns why it has ended, or null. */
  Failure failure() {
    return failure;
  }

  boolean works() {
    return failure == null && !silence.isSilent();
  }

  boolean isConnected() {
    return link.isConnected();
  }

  boolean owes() {
    return !inLine.isEmpty() || !deferred.isEmpty() || announced != null;
  }

  boolean isBusy() {
    return inLine.size() >= Tunables.MIN_IN_HAND && works();
  }

  boolean isFull() {
    return out.size() >= Tunables.MAX_UNSENT_BYTES || inLine.size() + deferred.size() >= Tunables.MAX_QUEUED_CALLS;
  }

  List<Request> unanswered() {
    List<Request> all = new ArrayList<>(deferred.values());
    if (announced != null) {
      all.add(announced);
    }
    all.addAll(inLine);
    return all;
  }

  /** Puts a request in line, and returns where to write its command. The connection must not have ended. */
  Output send(Request request) {
    silence.sent(request, owes());
    inLine.add(request);
    if (!unflushed) {
      unflushed = true;
      loop.flushSoon(this);
    }
    return out;
  }

  void dial(InetSocketAddress to) {
    try {
      if (failure == null) {
        link.dial(to, loop.selector(), this);
      }
    } catch (IOException | RuntimeException e) {
      breakOff(e);
    }
  }

  void ready(SelectionKey key) {
    if (failure != null) {
      return;
    }
    try {
      boolean mayWrite = key.readyOps() != SelectionKey.OP_READ || link.holdsBytesBack();
      if (link.isConnected()) {
        read();
      } else {
        link.finishDial(settings.tls(), node().address);
      }
      if (mayWrite) {
        flush();
      }
    } catch (IOException | RuntimeException e) {
      breakOff(e);
    }
  }

  void flush() {
    unflushed = false;
    try {
      if (failure == null && link.isConnected()) {
        link.write(out);
      }
    } catch (IOException | RuntimeException e) {
      breakOff(e);
    }
  }

  void breakOff(Throwable cause) {
    end(Failure.unavailable(node().address.toString(), cause), link.wasUsed());
  }

  void close() {
    end(new Failure("UNAVAILABLE", "the connection to " + node().address + " is no longer in use"), link.wasUsed());
  }

  private void end(Failure cause, boolean mayHaveRun) {
    if (failure != null) {
      return;
    }
    failure = cause;
    link.close();
    lane.ended(this);
    List<Request> lost = unanswered();
    inLine.clear();
    deferred.clear();
    announced = null;
    lost.forEach(request -> request.lost(this, cause, mayHaveRun));
  }

  private void read() throws IOException {
    while (failure == null && link.read(in)) {
      long now = loop.clock.now();
      silence.heard(now);
      while (failure == null && in.hasNext()) {
        take(in.next(), now);
      }
      if (!link.holdsBytesBack()) {
        return;
      }
    }
  }

  private void take(Object reply, long now) throws ProtocolException {
    if (announced == null && reply instanceof String && takeNotice((String) reply, now)) {
      return;
    }
    Request request = announced == null ? inLine.peek() : announced;
    if (request == null || !request.fits(reply)) {
      throw outOfStep();
    }
    if (announced == null) {
      silence.reached(inLine.remove(), now);
    }
    announced = null;
    request.answered(this, reply);
  }

  private boolean takeNotice(String status, long now) throws ProtocolException {
    if (status.equals("LATER") && !inLine.isEmpty()) {
      silence.reached(inLine.peek(), now);
      deferred.put(deferrals++, inLine.remove());
      return true;
    }
    if (status.startsWith("NOW ")) {
      announced = deferred.remove(Long.parseLong(status, 4, status.length(), 10));
      if (announced == null) {
        throw outOfStep();
      }
      return true;
    }
    return false;
  }

  private static ProtocolException outOfStep() {
    return new ProtocolException("it sent a reply of the wrong shape; is it a Waypoint node?");
  }

  private final class Greeting implements Request {
    @Override
    public boolean fits(Object reply) {
      return reply instanceof String || reply instanceof Failure;
    }

    @Override
    public void answered(Connection from, Object reply) {
      if (reply instanceof Failure) {
        Failure refusal = (Failure) reply;
        if (refusal.is("NOAUTH") || refusal.is("WRONGPASS")) {
          end(refusal, false);
        } else {
          breakOff(refusal);
        }
      }
    }
  }
}
