// Made by copy-to-javax from jakarta/PlainResponse.java, which is the one to edit.
package io.github.waypointcache.javax;

import io.github.waypointcache.internal.web.ResponseHeaders;
import javax.servlet.http.HttpServletResponse;
import javax.servlet.http.HttpServletResponseWrapper;

/** Shows a response to the code that both servlet APIs share. */
final class PlainResponse extends HttpServletResponseWrapper implements ResponseHeaders {
  PlainResponse(HttpServletResponse response) {
    super(response);
  }
}
