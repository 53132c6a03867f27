package io.github.waypointcache.grpc;

import io.github.waypointcache.Session;
import io.grpc.Metadata;
import java.util.ArrayList;
import java.util.List;

/** The tokens in some metadata. */
final class Tokens {
  private static final Metadata.Key<String> KEY = Metadata.Key.of(Session.HEADER, Metadata.ASCII_STRING_MARSHALLER);

  private Tokens() {}

  static List<String> in(Metadata metadata) {
    List<String> tokens = new ArrayList<>();
    if (metadata.containsKey(KEY)) {
      metadata.getAll(KEY).forEach(tokens::add);
    }
    return tokens;
  }

  static void replace(Metadata metadata, String token) {
    metadata.discardAll(KEY);
    metadata.put(KEY, token);
  }
}
