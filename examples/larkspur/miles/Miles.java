import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.github.waypointcache.Cache;
import io.github.waypointcache.Codec;
import io.github.waypointcache.Incoming;
import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointClient;
import io.github.waypointcache.WaypointException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The loyalty service: it awards a mile for each dollar of the charge that its cache server shows.
 *
 * <p>It takes that server's address, prints its own URL, and runs until its input closes. It uses the JDK's HTTP server
 * so as to need no library. In a servlet container, WaypointFilter does what {@code serve} does here.
 */
final class Miles {
  private final Cache<String> cache;

  private Miles(Cache<String> cache) {
    this.cache = cache;
  }

  public static void main(String[] args) throws IOException {
    try (WaypointClient client = WaypointClient.builder(args[0]).name("miles").connect()) {
      HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
      server.createContext("/award/", new Miles(client.cache(Codec.STRINGS))::serve);
      server.start();
      System.out.println("http://127.0.0.1:" + server.getAddress().getPort());
      System.in.transferTo(OutputStream.nullOutputStream());
      server.stop(0);
    }
  }

  private Optional<String> award(String booking) {
    Optional<String> charge = cache.get("charge:" + booking);
    charge.ifPresent(dollars -> cache.set("miles:" + booking, dollars, Duration.ofHours(1)));
    return charge;
  }

  private void serve(HttpExchange exchange) throws IOException {
    String booking = exchange.getRequestURI().getPath().substring("/award/".length());
    Incoming incoming;
    try {
      incoming = Incoming.accept(exchange.getRequestHeaders().getOrDefault(Session.HEADER, List.of()), false);
    } catch (WaypointException e) {
      answer(exchange, 400, e.getMessage());
      return;
    }
    int status;
    String text;
    try {
      Optional<String> miles = incoming.session().call(() -> award(booking));
      status = miles.isPresent() ? 200 : 404;
      text = miles.orElse("the booking has no charge");
    } catch (WaypointException e) {
      status = 503;
      text = e.getMessage();
    }
    exchange.getResponseHeaders().set(Session.HEADER, incoming.replyToken());
    answer(exchange, status, text);
  }

  private static void answer(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(text.getBytes(UTF_8));
    }
  }
}
