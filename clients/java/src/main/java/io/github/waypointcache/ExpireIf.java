package io.github.waypointcache;

/** A condition of {@link Cache#expire}. A key with no TTL counts as one that ends latest. */
public enum ExpireIf {
  /** The key has no TTL. */
  NO_TTL("NX"),
  /** The key has a TTL. */
  HAS_TTL("XX"),
  /** The key would end later than it now does. */
  LATER("GT"),
  /** The key would end earlier than it now does. */
  EARLIER("LT");

  private final String option;

  ExpireIf(String option) {
    this.option = option;
  }

  String option() {
    return option;
  }
}
