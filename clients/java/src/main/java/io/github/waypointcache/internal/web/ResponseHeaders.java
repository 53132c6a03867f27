package io.github.waypointcache.internal.web;

import java.util.Collection;

/** The headers of either API's servlet response. */
public interface ResponseHeaders {
  Collection<String> getHeaderNames();

  Collection<String> getHeaders(String name);

  void setHeader(String name, String value);

  void addHeader(String name, String value);

  boolean isCommitted();
}
