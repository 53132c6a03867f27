// Made by copy-to-javax from jakarta/Pricing.java, which is the one to edit.
package io.github.waypointcache.javax;

import static io.github.waypointcache.Cache.NO_TTL;
import static io.github.waypointcache.support.Cluster.east;

import io.github.waypointcache.WaypointException;
import javax.servlet.AsyncContext;
import javax.servlet.DispatcherType;
import javax.servlet.ServletException;
import javax.servlet.http.Cookie;
import javax.servlet.http.HttpServlet;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import java.io.IOException;

/** A service in the east. Most paths set the fare that the query names to 399, and each ends in its own way. */
final class Pricing extends HttpServlet {
  private static final long serialVersionUID = 1L;

  @Override
  protected void service(HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    String key = request.getDispatcherType() == DispatcherType.ERROR
        ? (String) request.getAttribute("key") : request.getQueryString();
    request.setAttribute("key", key);
    switch (request.getServletPath()) {
      case "/read", "/enter" -> response.getWriter().print(east().get(key).orElse("nil"));
      case "/read-body" -> response.getWriter().print(east().get(request.getReader().readLine()).orElse("nil"));
      case "/page", "/public" -> page(request, response, key);
      case "/plain", "/gone" -> discount(key);
      case "/unawaited" -> east().async().set(key, "399", NO_TTL);
      case "/error-page" -> response.sendError(HttpServletResponse.SC_GONE);
      case "/async", "/async-dispatch", "/async-timeout" -> goAsync(request, key);
      case "/flushed", "/overflowing" -> stream(request, response, key);
      default -> answer(request, response, key);
    }
  }

  private static void answer(HttpServletRequest request, HttpServletResponse response, String key)
      throws IOException, ServletException {
    response.getOutputStream().write(new byte[20_000]);
    discount(key);
    switch (request.getServletPath()) {
      case "/buffered" -> response.getOutputStream().write(1);
      case "/length" -> response.setContentLength(20_000);
      case "/closed" -> response.getOutputStream().close();
      case "/reset" -> response.reset();
      case "/error" -> response.sendError(HttpServletResponse.SC_CONFLICT);
      case "/redirect" -> response.sendRedirect("/read?" + key);
      case "/forward" -> request.getRequestDispatcher("/plain?other-" + key).forward(request, response);
      default -> throw new ServletException("as the test has it");
    }
  }

  /** Its cookie is set twice, and its headers come late. */
  private static void page(HttpServletRequest request, HttpServletResponse response, String key) throws IOException {
    east().set(key, "480", NO_TTL);
    response.getWriter().print("page");
    response.addCookie(new Cookie("login", "ann"));
    discount(key);
    response.getWriter().print("page");
    response.setHeader("Cache-Control", request.getServletPath().equals("/public") ? "public, max-age=60" : "private");
    response.flushBuffer();
  }

  private static void goAsync(HttpServletRequest request, String key) {
    AsyncContext async = request.startAsync();
    switch (request.getServletPath()) {
      case "/async" -> async.start(() -> {
        discount(key);
        async.complete();
      });
      case "/async-dispatch" -> async.dispatch("/plain?" + key);
      default -> {
        discount(key);
        async.setTimeout(1);
      }
    }
  }

  private static void stream(HttpServletRequest request, HttpServletResponse response, String key) throws IOException {
    discount(key);
    if (request.getServletPath().equals("/flushed")) {
      response.flushBuffer();
    } else {
      response.getWriter().print(" ".repeat(200_000));
    }
    try {
      east().set(key, "late", NO_TTL);
    } catch (WaypointException e) {
      response.getWriter().print(e.code());
    }
  }

  private static void discount(String key) {
    east().set(key, "399", NO_TTL);
  }
}
