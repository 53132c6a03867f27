package io.github.waypointcache;

import static io.github.waypointcache.Cache.NO_TTL;
import static io.github.waypointcache.support.Cluster.assertFails;
import static io.github.waypointcache.support.Cluster.east;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.waypointcache.WaypointException.Code;
import io.github.waypointcache.support.Cluster;
import io.github.waypointcache.support.Gate;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In each test, the network keeps the first write. */
class GivingUpTest {
  private final Session session = new Session();
  private final String key = Cluster.newKey();
  private Gate gate;
  private WaypointClient client;
  private Cache<String> held;

  @BeforeEach
  void connect() throws IOException {
    gate = new Gate(Cluster.setting("east"), "given up");
    client = Cluster.builder(gate.address()).connect();
    held = client.cache(Codec.STRINGS).using(session);
  }

  @AfterEach
  void disconnect() throws IOException {
    if (client != null) {
      client.close();
      gate.close();
    }
  }

  @Test
  void anInterruptedWriteLosesToTheSessionsNext() {
    Thread caller = Thread.currentThread();
    CompletableFuture.runAsync(gate::awaitCommand).thenRun(caller::interrupt);
    assertFails(Code.CANCELLED, () -> held.set(key, "given up", NO_TTL));
    assertTrue(Thread.interrupted());
    assertTrue(session.export().startsWith("w-"), session::export);
    east().using(session).set(key, "later", NO_TTL);
    gate.open();
    held.sync();
    assertEquals(Optional.of("later"), held.get(key));
  }

  @Test
  void theSessionKnowsOfATimeoutBeforeTheNextStageDoes() {
    CompletableFuture<Void> write = held.async().set(key, "given up", NO_TTL);
    CompletableFuture<String> seen = write.handle((done, failure) -> session.task.past.view().token());
    gate.awaitCommand();
    write.orTimeout(1, TimeUnit.MILLISECONDS);
    assertTrue(seen.join().startsWith("w-"), seen::join);
  }

  @Test
  void aTokenThatLeavesDuringAWriteTellsOfIt() {
    CompletableFuture<Void> write = held.async().set(key, "given up", NO_TTL);
    gate.awaitCommand();
    assertTrue(session.export().startsWith("w-"), session::export);
    gate.open();
    write.join();
    assertFalse(session.export().startsWith("w-"), session::export);
  }

  @Test
  void closingEndsEveryCall() {
    CompletableFuture<Void> sent = held.async().set(key, "given up", NO_TTL);
    CompletableFuture<Void> behindIt = held.async().delete(key);
    gate.awaitCommand();
    client.close();
    assertFails(Code.CLOSED, sent::join);
    assertFails(Code.CLOSED, behindIt::join);
    assertFails(Code.CLOSED, () -> held.get(key));
    assertFails(Code.CLOSED, () -> held.async().get(key).join());
  }
}
