package io.github.waypointcache.internal.wire;

import java.util.List;

/**
 * A command, encoded but for its token and ID, which are put in as each copy leaves. Its maker adds the words in
 * order, and changes nothing once it has been submitted.
 */
public final class Command {
  /** The size from which a command would hold others up, and so takes a connection for large ones. */
  private static final int LARGE_BYTES = 32 << 10;

  private final Output text = new Output();
  private int words;
  private int tokenAt = -1;
  private int idAt = -1;
  private int values;
  private boolean anyKind;
  private List<String> written = List.of();
  private long ttlMicros;
  private String fixedId;

  public Command(String name) {
    add(name);
  }

  public Command add(String word) {
    text.bulk(word);
    words++;
    return this;
  }

  public Command add(byte[] word) {
    text.bulk(word);
    words++;
    return this;
  }

  public Command add(long number) {
    return add(Long.toString(number));
  }

  /** Leaves a place for the session's token. */
  public Command token() {
    tokenAt = text.size();
    words++;
    return this;
  }

  /**
   * Leaves a place for {@code ID id}, which makes this a write of these keys. The client makes the ID if none is given.
   */
  public Command id(List<String> keys, String given) {
    idAt = text.size();
    words += 2;
    written = keys;
    fixedId = given;
    return this;
  }

  /** Notes a TTL that counts from the ID's time. The shortest is kept. */
  public Command expiringAfter(long millis) {
    ttlMicros = ttlMicros == 0 ? millis * 1000 : Math.min(ttlMicros, millis * 1000);
    return this;
  }

  /** Says that the reply has so many values after its token. */
  public Command returning(int count) {
    values = count;
    return this;
  }

  /** Says that the reply has its token, and then one of Redis's replies. */
  public Command returningAny() {
    anyKind = true;
    return returning(1);
  }

  public boolean writes() {
    return idAt >= 0;
  }

  public List<String> writtenKeys() {
    return written;
  }

  public String fixedId() {
    return fixedId;
  }

  /** Returns the write's TTL, or zero if it has none. */
  public long ttlMicros() {
    return ttlMicros;
  }

  public int size() {
    return text.size();
  }

  public boolean isLarge() {
    return size() >= LARGE_BYTES;
  }

  /** Encodes one copy. */
  public void writeTo(Output out, String token, String id, boolean late) {
    out.header('*', late ? words + 1 : words);
    int at = 0;
    if (tokenAt >= 0) {
      out.append(text, 0, tokenAt);
      out.bulk(token);
      at = tokenAt;
    }
    if (writes()) {
      out.append(text, at, idAt);
      out.bulk("ID");
      out.bulk(id);
      if (late) {
        out.bulk("LATE");
      }
      at = idAt;
    }
    out.append(text, at, text.size());
  }

  /** Whether a reply can be this command's. One that cannot shows that its connection is out of step. */
  public boolean fits(Object reply) {
    if (reply instanceof Failure) {
      return true;
    }
    if (tokenAt < 0) {
      return reply instanceof Object[];
    }
    if (values == 0) {
      return isToken(reply);
    }
    if (!(reply instanceof Object[]) || ((Object[]) reply).length != values + 1) {
      return false;
    }
    Object[] items = (Object[]) reply;
    for (int i = 1; i < items.length && !anyKind; i++) {
      if (items[i] != null && !(items[i] instanceof byte[])) {
        return false;
      }
    }
    return isToken(items[0]);
  }

  private static boolean isToken(Object item) {
    if (!(item instanceof byte[])) {
      return false;
    }
    byte[] chars = (byte[]) item;
    // A token's characters are as good as random, so a table beats a branch for each.
    boolean fit = chars.length > 0;
    for (byte c : chars) {
      fit &= Alphabet.OF_TOKENS[c & 0xff];
    }
    return fit;
  }

  private static final class Alphabet {
    static final boolean[] OF_TOKENS = new boolean[256];

    static {
      for (int c = 0; c < 128; c++) {
        OF_TOKENS[c] = Character.isLetterOrDigit(c) || c == '-' || c == '_' || c == '.';
      }
    }
  }
}
