package io.github.waypointcache.conformance;

import com.google.gson.Gson;
import com.google.gson.JsonStreamParser;
import io.github.waypointcache.ClientBuilder;
import io.github.waypointcache.WaypointClient;
import io.github.waypointcache.WaypointException;
import io.github.waypointcache.conformance.Step.Program;
import io.github.waypointcache.jakarta.WaypointFilter;
import io.github.waypointcache.support.Servers;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * This client's driver for the stories in clients/conformance. It takes a directory for Tomcat. It prints its URL,
 * and runs until its input closes.
 */
public final class Driver extends HttpServlet {
  private static final long serialVersionUID = 1L;
  private static final Gson JSON = new Gson();
  private static final Map<List<String>, WaypointClient> CLIENTS = new ConcurrentHashMap<>();

  private Driver() {}

  public static void main(String[] args) throws Exception {
    WaypointFilter usual = new WaypointFilter(request -> request.getRequestURI().equals("/enter"));
    WaypointFilter forDomain = new WaypointFilter(request -> true).withCookieDomain("larkspur.test");
    Filter filter = (request, response, chain) ->
        (((HttpServletRequest) request).getRequestURI().equals("/domain") ? forDomain : usual)
            .doFilter(request, response, chain);
    System.out.println(Servers.tomcat(Path.of(args[0]), filter, new Driver()).url());
    System.in.transferTo(OutputStream.nullOutputStream());
    System.exit(0);
  }

  @Override
  protected void service(HttpServletRequest request, HttpServletResponse response) throws IOException {
    request.setCharacterEncoding("UTF-8");
    response.setContentType("text/plain; charset=UTF-8");
    List<String> results = new ArrayList<>();
    new JsonStreamParser(request.getReader())
        .forEachRemaining(program -> run(JSON.fromJson(program, Program.class), results));
    response.getWriter().print(String.join(" ", results));
  }

  private static void run(Program program, List<String> results) {
    try {
      for (Step step : program.steps() == null ? List.<Step>of() : program.steps()) {
        results.add(new Steps(CLIENTS.computeIfAbsent(program.cache(), Driver::connect)).run(step));
      }
    } catch (WaypointException e) {
      results.add("!"
          + (e.isTurnedAway() ? "TURNEDAWAY" : e.code() == WaypointException.Code.UNKNOWN ? e.getMessage() : e.code()));
    } catch (Steps.NoRow e) {
      results.add("!NOROW");
    } catch (IOException | InterruptedException e) {
      results.add("!" + e);
    }
  }

  private static WaypointClient connect(List<String> words) {
    boolean patient = words.get(0).equals("patient");
    ClientBuilder builder = WaypointClient.builder(words.subList(patient ? 1 : 0, words.size()));
    return (patient ? builder.fallbackAfter(Duration.ofSeconds(5)) : builder).connect();
  }
}
