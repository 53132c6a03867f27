package io.github.waypointcache.jakarta;

import io.github.waypointcache.internal.web.ResponseHeaders;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;

/** Shows a response to the code that both servlet APIs share. */
final class PlainResponse extends HttpServletResponseWrapper implements ResponseHeaders {
  PlainResponse(HttpServletResponse response) {
    super(response);
  }
}
