package io.github.waypointcache.support;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.github.waypointcache.Cache;
import io.github.waypointcache.ClientBuilder;
import io.github.waypointcache.Codec;
import io.github.waypointcache.WaypointClient;
import io.github.waypointcache.WaypointException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.function.Executable;

/**
 * The real clusters that java_test.go starts. The east and the west are 32 ms apart, so a read in one is stale unless
 * its token covers a write in the other. Without them, a test that asks is skipped.
 */
public final class Cluster {
  /** No test is about time, so this is longer than any stall of a machine. */
  public static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Map<String, WaypointClient> CLIENTS = new ConcurrentHashMap<>();

  private Cluster() {}

  /** Returns the address of "east", "west" or "secured", or the directory of the last one's "keys". */
  public static String setting(String name) {
    String value = System.getProperty("waypoint." + name);
    assumeTrue(value != null, "it needs the clusters that 'go test ./clients/java' starts");
    return value;
  }

  public static ClientBuilder builder(String address) {
    return WaypointClient.builder(address).timeout(PATIENCE).fallbackAfter(PATIENCE);
  }

  public static WaypointClient client(String region) {
    return CLIENTS.computeIfAbsent(setting(region), address -> builder(address).connect());
  }

  /** Returns a client that no stall can make fall back to the database. */
  public static WaypointClient steady(String region) {
    String node = setting(region);
    return CLIENTS.computeIfAbsent("steady " + node, name -> {
      try {
        return builder(new Gate(node, "no command has this").address()).connect();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  public static Cache<String> east() {
    return client("east").cache(Codec.STRINGS);
  }

  public static Cache<String> west() {
    return client("west").cache(Codec.STRINGS);
  }

  /** Returns a key that no other test uses. */
  public static String newKey() {
    return "fare:" + UUID.randomUUID();
  }

  public static void assertFails(WaypointException.Code code, Executable call) {
    Throwable thrown = assertThrows(Exception.class, call);
    Throwable cause = thrown;
    while (!(cause instanceof WaypointException) && cause.getCause() != null) {
      cause = cause.getCause();
    }
    assertEquals(code, assertInstanceOf(WaypointException.class, cause).code(), thrown::toString);
  }
}
