package io.github.waypointcache.spring;

import static io.github.waypointcache.support.Cluster.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException.Code;
import io.github.waypointcache.support.Cluster;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.cache.annotation.AnnotationCacheOperationSource;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.interceptor.CacheInterceptor;

class CacheManagerTest {
  private final Session session = new Session();
  private final String flight = Cluster.newKey();
  private Fares east;
  private Fares west;

  /** Each method stands for its query, and returns what the database is said to have. */
  public interface Fares {
    @Cacheable(cacheNames = "fares", key = "#p0")
    default Integer fare(Object id, Supplier<Integer> database) {
      return database.get();
    }

    @Cacheable(cacheNames = "fares", key = "#p0", sync = true)
    default Integer sharedFare(String id, Supplier<Integer> database) {
      return database.get();
    }

    @Cacheable(cacheNames = "fares", key = "#p0", unless = "#result == null")
    default Integer fareIfAny(String id, Supplier<Integer> database) {
      return database.get();
    }

    @CachePut(cacheNames = "fares", key = "#p0")
    default Integer save(String id, Integer fare) {
      return fare;
    }

    @CacheEvict("fares")
    default void change(String id) {}

    @CacheEvict(cacheNames = "fares", allEntries = true)
    default void changeAll() {}
  }

  @BeforeEach
  void wire() {
    east = faresIn("east");
    west = faresIn("west");
  }

  @Test
  void aResultIsCachedUntilItIsEvictedInAnyRegion() {
    session.run(() -> {
      assertEquals(List.of(480, 480, 480), List.of(
          east.fare(flight, () -> 480), west.fare(flight, () -> 0), west.sharedFare(flight, () -> 0)));
      east.change(flight);
      assertEquals(List.of(399, 399), List.of(west.sharedFare(flight, () -> 399), east.fare(flight, () -> 0)));
      west.changeAll();
      assertEquals(List.of(350, 350), List.of(east.fare(flight, () -> 350), west.fare(flight, () -> 0)));
    });
  }

  @Test
  void aSlowMethodBringsNoOldRowBack() {
    for (Runnable eviction : List.<Runnable>of(() -> west.change(flight), west::changeAll,
        () -> west.save(flight, 399))) {
      Session updater = new Session();
      session.run(() -> {
        east.change(flight);
        east.fare(flight, () -> {
          updater.run(eviction);
          return 480;
        });
        session.merge(updater.export());
        assertEquals(399, east.fare(flight, () -> 399));
      });
    }
  }

  @Test
  void aPutIsNotTakenForTheFillOfAnEarlierMiss() {
    session.run(() -> assertNull(east.fareIfAny(flight, () -> null)));
    Session other = new Session();
    other.run(() -> east.fare(flight, () -> 480));
    session.run(() -> east.save(flight, 399));
    other.merge(session.export());
    other.run(() -> assertEquals(350, west.fare(flight, () -> 350)));
  }

  @Test
  void nullIsCached() {
    session.run(() -> {
      assertNull(east.fare(flight, () -> null));
      assertNull(west.sharedFare(flight, () -> 399));
    });
  }

  @Test
  void aMethodsOwnExceptionReachesItsCaller() {
    session.run(() -> assertThrows(ArithmeticException.class,
        () -> east.sharedFare(flight, () -> Math.negateExact(Integer.MIN_VALUE))));
  }

  @Test
  void whatCouldBeStaleIsRefused() {
    assertFails(Code.NOSESSION, () -> east.fare(flight, () -> 480));
    session.run(() -> assertThrows(IllegalArgumentException.class, () -> east.fare(new Object(), () -> 480)));
  }

  /** This is what EnableCaching does, which Spring 4.3 cannot load on Java 17. */
  private static Fares faresIn(String region) {
    CacheInterceptor caching = new CacheInterceptor();
    caching.setCacheManager(new WaypointCacheManager(Cluster.steady(region), Duration.ofHours(1)));
    caching.setCacheOperationSources(new AnnotationCacheOperationSource());
    caching.afterPropertiesSet();
    caching.afterSingletonsInstantiated();
    ProxyFactory proxy = new ProxyFactory(new Fares() {});
    proxy.addAdvice(caching);
    return (Fares) proxy.getProxy();
  }
}
