package io.github.waypointcache.internal.token;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A session's set of parts. It is safe for concurrent use. */
public final class Past {
  private static final View EMPTY = new View(Parts.NEW, "", 0);

  // Nearly every session has one part, which each reply replaces. So the set exists only while it is needed,
  // and then the view is made only when it is asked for. At least one of the two is not null.
  private View view = EMPTY;
  private Set<String> parts;
  private Set<String> marks = Set.of();
  private long undatedMerges;
  private long gains;
  private boolean broken;

  /**
   * A past at one moment.
   *
   * @param token its parts other than marks, joined
   * @param marks its marks, each after a dot
   * @param undatedMerges how often it had been given a part that {@link Parts#isUndated}
   */
  public record View(String token, String marks, long undatedMerges) {
    public String withMarks() {
      return marks.isEmpty() ? token : token + marks;
    }

    public View with(String part) {
      return new View(token.equals(Parts.NEW) ? part : token + "." + part, marks, undatedMerges);
    }

    /** Whether it may have a value that no database could give. */
    public boolean needsCache() {
      if (token.indexOf('.') < 0 && marks.isEmpty()) {
        return Parts.mayHaveValues(token);
      }
      return !marks.isEmpty() || split(token).stream().anyMatch(Parts::mayHaveValues);
    }

    /** Returns a view of at most so many of its parts, and no marks. */
    public View first(int most) {
      List<String> all = split(token);
      return new View(String.join(".", all.subList(0, Math.min(most, all.size()))), "", undatedMerges);
    }
  }

  public synchronized View view() {
    if (view == null) {
      String token = parts.isEmpty() ? Parts.NEW : String.join(".", parts);
      view = new View(token, marks.isEmpty() ? "" : "." + String.join(".", marks), undatedMerges);
    }
    return view;
  }

  /** Returns the number of parts other than marks. */
  public synchronized int size() {
    return parts == null ? 1 : parts.size();
  }

  /** Counts the times that it may have come to cover more. */
  public synchronized long gains() {
    return gains;
  }

  public synchronized boolean isBroken() {
    return broken;
  }

  public synchronized void markBroken() {
    broken = true;
  }

  /** Adds parts, and returns by how much that has raised its gains. */
  public synchronized long add(Collection<String> more) {
    long before = gains;
    for (String part : more) {
      boolean undated = Parts.isUndated(part);
      undatedMerges += undated ? 1 : 0;
      gains += addOne(part) || undated ? 1 : 0;
    }
    return gains - before;
  }

  /** Adds all of another past. */
  public void add(View other) {
    add(split(other.withMarks()));
  }

  /** Notes that the session has had the database's word on a key, which the cache did not take. */
  public synchronized void addFallback(String key) {
    long bits = Parts.fallbackBitOf(key);
    for (String part : List.copyOf(open())) {
      if (Parts.isFallback(part)) {
        bits |= Parts.fallbackBits(part);
        parts.remove(part);
      }
    }
    add(List.of(Parts.fallback(bits)));
  }

  /** Takes the token of a reply to a command that was sent with a view's. */
  public synchronized void advance(View sent, String reply) {
    if (!reply.equals(sent.token)) {
      gains++;
      replace(sent, reply);
    }
  }

  /** Takes the reply to a WP.SYNC. A mark that has come again meanwhile may stand for later writes, and so stays. */
  public synchronized void resolve(View sent, String reply) {
    boolean undisturbed = sent.undatedMerges == undatedMerges;
    advance(sent, reply);
    if (undisturbed) {
      open();
      marks = Set.of();
    }
  }

  /** Replaces some parts by a text that covers them. Those that parallel calls have added meanwhile stay. */
  public synchronized void replace(View sent, String reply) {
    if (view == sent && reply.indexOf('.') < 0) {
      view = new View(reply, sent.marks, undatedMerges);
      parts = null;
      return;
    }
    for (String part : split(sent.token)) {
      if (sent.undatedMerges == undatedMerges || !Parts.isUndated(part)) {
        open().remove(part);
      }
    }
    split(reply).forEach(this::addOne);
  }

  private boolean addOne(String part) {
    if (part.equals(Parts.NEW) || part.equals(Parts.BROKEN)) {
      broken |= part.equals(Parts.BROKEN);
      return false;
    }
    Set<String> others = open();
    if (!Parts.isMark(part)) {
      return others.add(part);
    }
    marks = new LinkedHashSet<>(marks);
    return marks.add(part);
  }

  /** Returns the set, for a change. */
  private Set<String> open() {
    if (parts == null) {
      parts = new LinkedHashSet<>(split(view.token));
      parts.remove(Parts.NEW);
    }
    view = null;
    return parts;
  }

  private static List<String> split(String token) {
    return List.of(token.split("\\."));
  }
}
