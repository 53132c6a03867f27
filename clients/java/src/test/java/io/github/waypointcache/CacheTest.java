package io.github.waypointcache;

import static io.github.waypointcache.Cache.NO_TTL;
import static io.github.waypointcache.support.Cluster.assertFails;
import static io.github.waypointcache.support.Cluster.east;
import static io.github.waypointcache.support.Cluster.newKey;
import static io.github.waypointcache.support.Cluster.steady;
import static io.github.waypointcache.support.Cluster.west;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.waypointcache.WatchEvent.Kind;
import io.github.waypointcache.WaypointException.Code;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is Java's own about the calls. The conformance stories have the rest. */
class CacheTest {
  private final Session session = new Session();
  private final String key = newKey();
  /** This one has a home, as decisions need. */
  private final String seat = "seat:" + key;

  @Test
  void aCallWithNoSessionFails() {
    Cache<String> cache = east();
    assertFails(Code.NOSESSION, () -> cache.get(key));
    assertFails(Code.NOSESSION, cache::async);
  }

  @Test
  void aTtlOfZeroIsNotTakenForNone() {
    Cache<String> cache = east().using(session);
    assertFails(Code.INVALID, () -> cache.set(key, "399", Duration.ZERO));
  }

  @Test
  void futuresKeepTheirSessionAndMayBlockInTheirStages() {
    AsyncCache<String> cache = session.call(() -> east().async());
    Cache<String> far = west().using(session);
    assertEquals("399 399", cache.set(key, "399", NO_TTL)
        .thenCompose(done -> far.async().get(key))
        .thenApply(fare -> fare.orElseThrow() + " " + east().using(session).get(key).orElseThrow())
        .join());
  }

  @Test
  void aFutureFailsWithTheCallsError() {
    AsyncCache<String> cache = east().using(session).async();
    cache.sadd(seat, "ann").join();
    assertFails(Code.WRONGTYPE, () -> cache.get(seat).join());
    assertFails(Code.WRONGTYPE, () -> cache.hget(seat, "ann").join());
  }

  @Test
  void writesOfOneKeyAreMadeInTheOrderOfTheirCalls() {
    AsyncCache<String> cache = east().using(session).async();
    cache.set(seat, "0", NO_TTL);
    List<CompletableFuture<Long>> sums = IntStream.range(0, 50).mapToObj(i -> cache.increment(seat, 1, NO_TTL))
        .toList();
    assertEquals(IntStream.rangeClosed(1, 50).asLongStream().boxed().toList(),
        sums.stream().map(CompletableFuture::join).toList());
  }

  @Test
  void moreBranchesThanACommandTakesAreMerged() {
    AsyncCache<String> cache = east().using(session).async();
    cache.get(key).join(); // overload may turn away a session that has not begun
    List<String> keys = IntStream.range(0, 3000).mapToObj(i -> key + i).toList();
    keys.stream().map(each -> cache.set(each, "v", NO_TTL).thenCompose(done -> cache.get(each))).toList()
        .forEach(read -> assertEquals(Optional.of("v"), read.join()));
    assertTrue(session.export().split("\\.").length <= 8, session::export);
    assertEquals(keys.size(), west().using(session).getAll(keys).size());
  }

  @Test
  void everyBlockedCallerIsWokenWithItsOwnReply() throws Exception {
    Cache<String> cache = east().using(session);
    cache.get(key);
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Callable<Long>> callers = IntStream.range(0, 64).<Callable<Long>>mapToObj(i -> () -> {
      Cache<String> own = cache.using(session.fork());
      own.set(key + i, "fare " + i, NO_TTL);
      return IntStream.range(0, 50).filter(read -> own.get(key + i).equals(Optional.of("fare " + i))).count();
    }).toList();
    for (Future<Long> rightReads : threads.invokeAll(callers)) {
      assertEquals(50, rightReads.get());
    }
    threads.shutdown();
  }

  @Test
  void aLoadersOwnExceptionReachesItsCaller() {
    Cache<String> cache = east().using(session);
    IOException down = new IOException("the database is down");
    assertSame(down, assertThrows(IOException.class, () -> cache.getOrLoad(key, NO_TTL, () -> {
      throw down;
    })));
    assertEquals(Optional.of("399"), cache.getOrLoad(key, NO_TTL, () -> "399"));
  }

  @Test
  void aFuturesLoaderRunsInItsSessionAndOnlyAfterAMiss() {
    AsyncCache<String> cache = steady("east").cache(Codec.STRINGS).using(session).async();
    Work<String, RuntimeException> loader = () -> Session.current() == session ? "399" : "another session's";
    assertEquals(Optional.of("399"), cache.getOrLoad(key, NO_TTL, loader, ForkJoinPool.commonPool()).join());
    assertEquals(Optional.of("399"),
        cache.getOrLoad(key, NO_TTL, () -> "loaded twice", ForkJoinPool.commonPool()).join());
  }

  @Test
  void aWatchResumesFromItsCursor() {
    String cursor;
    try (Watch watch = west().using(session).watch(List.of(key))) {
      WatchEvent first = watch.next();
      assertEquals(Kind.RESET, first.kind());
      cursor = first.cursor();
    }
    east().using(new Session()).set(key, "399", NO_TTL);
    Watch watch = west().using(session).watch(List.of(key)).from(cursor);
    WatchEvent event = watch.next();
    while (event.kind() == Kind.PROGRESS) {
      event = watch.next();
    }
    assertEquals(List.of(Kind.SET, key), List.of(event.kind(), String.valueOf(event.key())));
    assertEquals(Optional.of("399"), west().using(session).get(key));
    watch.close();
    assertFails(Code.CLOSED, watch::next);
  }
}
