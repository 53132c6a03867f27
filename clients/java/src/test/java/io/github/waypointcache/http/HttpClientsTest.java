package io.github.waypointcache.http;

import static io.github.waypointcache.Cache.NO_TTL;
import static io.github.waypointcache.support.Cluster.assertFails;
import static io.github.waypointcache.support.Cluster.east;
import static io.github.waypointcache.support.Cluster.newKey;
import static io.github.waypointcache.support.Cluster.west;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.github.waypointcache.Cache;
import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException.Code;
import io.github.waypointcache.spring.WaypointHttpInterceptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.springframework.http.HttpMethod;
import org.springframework.web.client.RestTemplate;

class HttpClientsTest {
  private final Session session = new Session();
  private final HttpClient http = WaypointHttpClient.wrap(HttpClient.newHttpClient()).using(session);
  private final RestTemplate rest = new RestTemplate();
  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);

  HttpClientsTest() throws IOException {
    rest.getInterceptors().add(new WaypointHttpInterceptor());
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aResponseWithNoTokenIsNoticed() {
    URI url = serve(exchange -> {
      exchange.sendResponseHeaders(200, 0); // and it never ends
      exchange.getResponseBody().flush();
    });
    assertFails(Code.NOTOKEN, () -> http.send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofString()));
    URI ended = serve(exchange -> exchange.sendResponseHeaders(204, -1));
    assertFails(Code.NOTOKEN, () -> session.run(() -> rest.getForObject(ended, String.class)));
  }

  @Test
  void aClientThatFollowsRedirectsItselfIsRefused() {
    HttpClient following = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    assertThrows(IllegalArgumentException.class, () -> WaypointHttpClient.wrap(following));
  }

  @Test
  void aRedirectToAnotherOriginIsLeftToTheCaller() throws Exception {
    URI url = serve(exchange -> {
      exchange.getResponseHeaders().set("Location", "http://localhost:" + server.getAddress().getPort() + "/elsewhere");
      exchange.sendResponseHeaders(302, -1);
    });
    assertEquals(302, http.send(HttpRequest.newBuilder(url).build(), BodyHandlers.discarding()).statusCode());
  }

  @Test
  void aStreamedRequestIsBrokenOffIfItsSessionUsesTheCache() {
    Cache<String> cache = east().using(session);
    URI url = serve(exchange -> exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
    HttpRequest request = HttpRequest.newBuilder(url).POST(BodyPublishers.ofInputStream(() -> {
      cache.set(newKey(), "399", NO_TTL);
      return new ByteArrayInputStream(new byte[1]);
    })).build();
    assertFails(Code.ANSWERED, () -> http.send(request, BodyHandlers.discarding()));
  }

  @Test
  void aRestTemplateSeesWhatAStreamsSenderDidBeforeEachRead() {
    Cache<String> callee = east().using(new Session());
    String key = newKey();
    CompletableFuture<Void> synced = new CompletableFuture<>();
    URI url = serve(exchange -> {
      exchange.getResponseHeaders().set(Session.HEADER, "new.open");
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(1);
      exchange.getResponseBody().flush();
      synced.join();
      callee.set(key, "399", NO_TTL);
      exchange.getResponseBody().write(2);
      exchange.close();
    });
    assertEquals(Optional.of("399"), session.call(() -> rest.execute(url, HttpMethod.GET, null, response -> {
      response.getBody().read();
      west().get(key);
      synced.complete(null);
      response.getBody().read();
      return west().get(key);
    })));
  }

  private URI serve(HttpHandler handler) {
    String path = "/" + System.identityHashCode(handler);
    server.createContext(path, handler);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
  }
}
