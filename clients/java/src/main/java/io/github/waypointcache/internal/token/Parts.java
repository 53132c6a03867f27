package io.github.waypointcache.internal.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.github.waypointcache.internal.wire.Failure;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** The kinds of part that a token's text is joined from. Only a server reads those that it has issued. */
public final class Parts {
  public static final String NEW = "new";
  /** Tells a caller that servers have refused the session for good. */
  public static final String BROKEN = "broken";
  /** The mark that names every region. */
  public static final String EVERYWHERE = "open";

  private static final int MAX_PARTS = 1024;
  /** A proxy joins repeated headers with commas. */
  private static final Pattern SEPARATOR = Pattern.compile("\\.|, *");
  private static final Pattern MARK = Pattern.compile("open(-[\\w-]{10,45})?");
  private static final Pattern FALLBACK = Pattern.compile("db-(?!0{16})[0-9a-f]{16}");

  private Parts() {}

  /** Splits a text that has come from outside, and fails with BADTOKEN if it is empty or damaged. */
  public static List<String> parse(String text) {
    List<String> parts = List.of(SEPARATOR.split(text, -1));
    if (parts.size() > MAX_PARTS || !parts.stream().allMatch(Parts::isWhole)) {
      throw new Failure("BADTOKEN", "the token is " + (text.isEmpty() ? "empty" : "damaged"));
    }
    return parts;
  }

  /**
   * Returns the parts of a header to merge again after each read of its body. There are none unless that is a stream.
   */
  public static List<String> ofStream(List<String> header) {
    return header.stream().anyMatch(Parts::isMark) ? header.stream().filter(Parts::isUndated).toList() : List.of();
  }

  /** Whether a part stands for all that some regions have acknowledged by the time of a WP.SYNC. */
  public static boolean isMark(String part) {
    return part.startsWith(EVERYWHERE) && MARK.matcher(part).matches();
  }

  /** Whether a part means more each time that it is merged: a mark, or a fallback that no server has given a time. */
  public static boolean isUndated(String part) {
    return part.startsWith("d") || isMark(part);
  }

  /** Whether a part is the mark of one region. */
  public static boolean isRegionMark(String part) {
    return isMark(part) && part.startsWith("open-") && !part.startsWith("open-but-");
  }

  /** Whether a part may stand for a value that only the cache has. Servers begin any other with "r". */
  static boolean mayHaveValues(String part) {
    return !part.startsWith("r") && !part.equals(NEW) && !isFallback(part) && !Unanswered.isPart(part);
  }

  static boolean isFallback(String part) {
    return part.startsWith("db-") && FALLBACK.matcher(part).matches();
  }

  static long fallbackBits(String part) {
    return HexFormat.fromHexDigitsToLong(part, 3, part.length());
  }

  static String fallback(long bits) {
    return "db-" + HexFormat.of().toHexDigits(bits);
  }

  static long fallbackBitOf(String key) {
    try {
      return 1L << (MessageDigest.getInstance("SHA-256").digest(key.getBytes(UTF_8))[0] & 63);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  /** Whether a part is undamaged. Only a node can tell whether it is any good. */
  public static boolean isWhole(String part) {
    return part.equals(NEW) || part.equals(BROKEN) || isMark(part) || isFallback(part) || Unanswered.isPart(part)
        || Checksum.isSealed(part);
  }
}
