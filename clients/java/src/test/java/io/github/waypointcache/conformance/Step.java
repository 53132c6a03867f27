package io.github.waypointcache.conformance;

import io.github.waypointcache.Cache;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** One step of a story, as clients/conformance/driver_test.go describes it. */
record Step(
    String op, String key, List<String> keys, String value, List<String> args, long ttlMs, String url, String group,
    long revision, long lagMs, long waitMs, long absentMs, Map<String, String> headers, List<Step> steps, int step) {

  /** The body of a request. */
  record Program(List<String> cache, List<Step> steps) {}

  Duration ttl() {
    return ttlMs == 0 ? Cache.NO_TTL : Duration.ofMillis(ttlMs);
  }
}
