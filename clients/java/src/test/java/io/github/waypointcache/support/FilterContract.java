package io.github.waypointcache.support;

import static io.github.waypointcache.Cache.NO_TTL;
import static io.github.waypointcache.support.Cluster.newKey;
import static io.github.waypointcache.support.Cluster.west;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.github.waypointcache.Session;
import io.github.waypointcache.http.WaypointHttpClient;
import io.github.waypointcache.spring.WaypointHttpInterceptor;
import io.github.waypointcache.support.Servers.Running;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.web.client.RestTemplate;

/** What each servlet filter must do in a real container, which serves Pricing in the east to a caller in the west. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class FilterContract {
  private final HttpClient plain = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private Running server;

  protected abstract Running start(Path dir) throws Exception;

  protected static boolean isEntryPoint(String path) {
    return List.of("/enter", "/page", "/public").contains(path);
  }

  @BeforeAll
  void startServer(@TempDir Path dir) throws Exception {
    Cluster.east();
    server = start(dir);
  }

  @AfterAll
  void stopServer() throws Exception {
    if (server != null) {
      server.stopper().close();
    }
  }

  @Test
  void theCallerSeesItsCalleesWriteHoweverTheResponseEnds() throws Exception {
    Map<Integer, String> paths = Map.of(
        200, "plain unawaited buffered length closed reset redirect forward async async-dispatch",
        409, "error", 410, "error-page", 500, "throw async-timeout");
    for (Map.Entry<Integer, String> each : paths.entrySet()) {
      for (String path : each.getValue().split(" ")) {
        Session session = new Session();
        String key = newKey();
        assertEquals(each.getKey(), call(session, path, key).statusCode(), path);
        assertNotEquals("new", session.export(), path);
        assertEquals(Optional.of("399"), west().using(session).get(key), path);
      }
    }
  }

  @Test
  void theCalleeSeesItsCallersWrite() throws Exception {
    Session session = new Session();
    String key = newKey();
    west().using(session).set(key, "480", NO_TTL);
    assertEquals("480", call(session, "read", key).body());
  }

  @Test
  void aStreamedRequestsMarkCoversWhatItsTokenDoesNot() throws Exception {
    String key = newKey();
    west().using(new Session()).set(key, "480", NO_TTL);
    HttpRequest.Builder request = request("read-body", "").header(Session.HEADER, "new.open")
        .POST(BodyPublishers.ofString(key));
    assertEquals("480", plain.send(request.build(), BodyHandlers.ofString()).body());
  }

  @Test
  void aCallAfterTheHeaderHasLeftFailsAndChangesNothing() throws Exception {
    for (String path : List.of("flushed", "overflowing")) {
      Session session = new Session();
      String key = newKey();
      assertEquals("ANSWERED", call(session, path, key).body().strip());
      assertEquals(Optional.of("399"), west().using(session).get(key));
    }
  }

  @Test
  void onlyAnEntryPointGoesWithoutAToken() throws Exception {
    assertEquals(200, statusOf(request("enter", "k")));
    assertEquals(400, statusOf(request("read", "k")));
    assertEquals(400, statusOf(request("enter", "k").header(Session.HEADER, "garbage")));
  }

  @Test
  void aBrowserGetsOneCookieWithItsLastWriteUnlessThePageIsPublic() throws Exception {
    String key = newKey();
    List<String> cookies = cookiesOf(request("page", key).header("Cookie", "wp.garbage=1; wp.w-1-0=1; wp-stream.x=1"));
    assertEquals(List.of("login=ann"), cookies.subList(0, cookies.size() - 1));
    Session session = Session.fromToken(cookies.get(1).replaceAll("^wp\\.|=1$", ""));
    assertEquals(Optional.of("399"), west().using(session).get(key));
    assertEquals(List.of("login=ann"), cookiesOf(request("public", key)));
  }

  @Test
  void aRestTemplateCarriesTheTokenBothWays() {
    RestTemplate rest = new RestTemplate();
    rest.getInterceptors().add(new WaypointHttpInterceptor());
    String key = newKey();
    new Session().run(() -> {
      west().set(key, "480", NO_TTL);
      assertEquals("480", rest.getForObject(server.url().resolve("/read?" + key), String.class));
      rest.getForObject(server.url().resolve("/plain?" + key), String.class);
      assertEquals(Optional.of("399"), west().get(key));
    });
  }

  private HttpResponse<String> call(Session session, String path, String key) throws Exception {
    return WaypointHttpClient.wrap(plain).using(session).send(request(path, key).build(), BodyHandlers.ofString());
  }

  private List<String> cookiesOf(HttpRequest.Builder request) throws Exception {
    HttpResponse<Void> response = plain.send(request.build(), BodyHandlers.discarding());
    return response.headers().allValues("Set-Cookie").stream().map(cookie -> cookie.split(";")[0]).toList();
  }

  private int statusOf(HttpRequest.Builder request) throws Exception {
    return plain.send(request.build(), BodyHandlers.discarding()).statusCode();
  }

  private HttpRequest.Builder request(String path, String key) {
    return HttpRequest.newBuilder(server.url().resolve("/" + path + "?" + key));
  }
}
