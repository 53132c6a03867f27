package io.github.waypointcache.conformance;

import io.github.waypointcache.AsyncCache;
import io.github.waypointcache.Cache;
import io.github.waypointcache.Change;
import io.github.waypointcache.Codec;
import io.github.waypointcache.MessageId;
import io.github.waypointcache.Row;
import io.github.waypointcache.RowOptions;
import io.github.waypointcache.Session;
import io.github.waypointcache.Source;
import io.github.waypointcache.Watch;
import io.github.waypointcache.WatchEvent;
import io.github.waypointcache.WaypointClient;
import io.github.waypointcache.WaypointException;
import io.github.waypointcache.http.WaypointHttpClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/** Runs the steps of a story on one client, in the thread's session. */
record Steps(WaypointClient client) {
  private static final HttpClient PLAIN = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final HttpClient CARRYING = WaypointHttpClient.wrap(PLAIN);

  /** Stands for the error that other clients give for a missing row. */
  static final class NoRow extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  String run(Step step) throws IOException, InterruptedException {
    Cache<String> cache = client.cache(Codec.STRINGS);
    if (step.headers() != null && !step.op().equals("consume")) {
      cache = cache.withId(MessageId.of(step.headers(), step.step()));
    }
    return switch (step.op()) {
      case "get" -> cache.get(step.key()).orElse("nil");
      case "mget" -> show(step.keys(), cache.getAll(step.keys()));
      case "load" -> cache.getOrLoad(step.key(), optionsOf(step), () -> fetch(PLAIN, step.url(), "")).orElseThrow();
      case "row" -> cache.getOrLoadRow(step.key(), optionsOf(step), from -> row(step, from)).orElseThrow(NoRow::new);
      case "page" ->
          show(step.keys(), cache.getOrLoadRows(step.keys(), optionsOf(step), (from, keys) -> page(step, from, keys)));
      case "fallbacks" -> Long.toString(client.fallbacks());
      case "decide" -> TypedCalls.run(cache, step);
      case "publish" -> publish(cache.messageHeaders());
      case "consume" -> consume(step);
      case "watch" -> watch(cache, step);
      case "call" -> fetch(CARRYING, step.url(), step.value());
      case "wait" -> fetch(PLAIN, step.url(), "");
      case "listen" -> listen(step);
      default -> change(cache, step);
    };
  }

  private static String change(Cache<String> cache, Step step) {
    switch (step.op()) {
      case "set" -> cache.set(step.key(), step.value(), step.ttl());
      case "del" -> delete(cache, step);
      case "invalidate" -> cache.invalidate(step.group());
      case "atomic" -> cache.atomic(changesOf(step));
      case "spread" -> spread(cache.async(), step);
      case "sync" -> cache.sync();
      default -> throw new IllegalArgumentException("there is no step " + step.op());
    }
    return "ok";
  }

  private static void delete(Cache<String> cache, Step step) {
    if (step.revision() == 0) {
      cache.delete(step.key());
    } else {
      cache.deleteRow(step.key(), step.revision());
    }
  }

  private static List<Change<String>> changesOf(Step step) {
    List<Change<String>> changes = new ArrayList<>(List.of(Change.delete(step.key())));
    step.keys().forEach(key -> changes.add(Change.set(key, step.value(), step.ttl())));
    return changes;
  }

  private static void spread(AsyncCache<String> cache, Step step) {
    try {
      step.keys().stream().map(key -> cache.set(key, key + step.value(), Cache.NO_TTL)).toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw (WaypointException) e.getCause();
    }
  }

  private static RowOptions optionsOf(Step step) {
    RowOptions options = RowOptions.ttl(step.ttl()).standbyLag(() -> {
      if (step.lagMs() < 0) {
        throw new IOException("the standby is down");
      }
      return Duration.ofMillis(step.lagMs());
    });
    options = step.absentMs() == 0 ? options : options.absentTtl(Duration.ofMillis(step.absentMs()));
    options = step.waitMs() == 0 ? options : options.maxWait(Duration.ofMillis(step.waitMs()));
    if (step.op().equals("page")) {
      return options.groupOf(key -> key.contains("@") ? key.split("@", 2)[1] : null);
    }
    return step.group().isEmpty() ? options : options.group(step.group());
  }

  private static Row<String> row(Step step, Source from) throws IOException {
    String[] words = fetch(PLAIN, databaseOf(step, from), "").split(" ");
    return words.length < 2 ? null : new Row<>(words[0], Long.parseLong(words[1]));
  }

  private static Map<String, Row<String>> page(Step step, Source from, List<String> keys) throws IOException {
    Map<String, Row<String>> rows = new HashMap<>();
    fetch(PLAIN, databaseOf(step, from), String.join(" ", keys)).lines().map(line -> line.split(" "))
        .forEach(words -> rows.put(words[0], new Row<>(words[1], Long.parseLong(words[2]))));
    return rows;
  }

  private static String databaseOf(Step step, Source from) {
    return step.url() + (from == Source.PRIMARY ? "/primary" : "/any");
  }

  private static String publish(Map<String, String> headers) {
    return headers.get(Session.HEADER) + "," + headers.get(MessageId.HEADER);
  }

  @SuppressWarnings("try")
  private String consume(Step message) throws IOException, InterruptedException {
    try (var scope = Session.fromHeaders(message.headers()).enter()) {
      return runAll(message.steps());
    }
  }

  private static String watch(Cache<String> cache, Step step) throws IOException {
    try (Watch watch = step.keys() == null ? cache.watchPrefix(step.group()) : cache.watch(step.keys())) {
      watch.next();
      fetch(PLAIN, step.url(), "");
      String value = null;
      while (!step.value().equals(value)) {
        value = watch.next().kind() == WatchEvent.Kind.PROGRESS ? null : cache.get(step.key()).orElse(null);
      }
      return value;
    }
  }

  private String listen(Step step) throws IOException, InterruptedException {
    List<String> results = new ArrayList<>();
    Iterator<String> lines = CARRYING.send(post(step.url(), step.value()), BodyHandlers.ofLines()).body().iterator();
    while (lines.hasNext()) {
      lines.next();
      results.add(runAll(step.steps()));
    }
    return String.join(" ", results);
  }

  private String runAll(List<Step> steps) throws IOException, InterruptedException {
    List<String> results = new ArrayList<>();
    for (Step step : steps) {
      results.add(run(step));
    }
    return String.join(" ", results);
  }

  private static String show(List<String> keys, Map<String, String> values) {
    return keys.stream().map(key -> Objects.requireNonNullElse(values.get(key), "nil"))
        .collect(Collectors.joining(","));
  }

  private static String fetch(HttpClient caller, String url, String body) throws IOException {
    try {
      return caller.send(post(url, body), BodyHandlers.ofString()).body();
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  private static HttpRequest post(String url, String body) {
    return HttpRequest.newBuilder(URI.create(url)).POST(BodyPublishers.ofString(body)).build();
  }
}
