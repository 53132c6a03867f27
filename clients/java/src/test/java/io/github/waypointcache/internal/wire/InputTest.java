package io.github.waypointcache.internal.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputTest {
  @Test
  void repliesAreTheSameHoweverTheyAreCut() throws ProtocolException {
    String large = "\r\n".repeat(100_000);
    String text = "+OK\r\n*4\r\n$0\r\n\r\n$-1\r\n*1\r\n:-9223372036854775808\r\n*0\r\n$200000\r\n" + large
        + "\r\n*-1\r\n";
    Object[] replies = {"OK", new Object[] {new byte[0], null, new Object[] {Long.MIN_VALUE}, new Object[0]},
        large.getBytes(UTF_8), null};
    for (int piece : new int[] {1, 2, 3, 7, 1000, 32 << 10}) {
      assertArrayEquals(replies, decode(text, piece).toArray());
    }
  }

  @Test
  void anErrorHasItsPrefixAndNumber() throws ProtocolException {
    Failure failure = (Failure) decode("-BADID too old; server time 17\r\n", 5).get(0);
    assertEquals("BADID", failure.prefix());
    assertEquals(17, failure.numberAfter("server time "));
  }

  @Test
  void whatIsNoReplyIsRefused() {
    String deep = "*1\r\n".repeat(1000) + ":1\r\n";
    for (String text : List.of("HTTP/1.1 400\r\n", "$x\r\n", "$\r\n", "$99999999999\r\n", deep)) {
      assertThrows(ProtocolException.class, () -> decode(text, 100), text);
    }
  }

  private static List<Object> decode(String text, int piece) throws ProtocolException {
    byte[] bytes = text.getBytes(UTF_8);
    Input in = new Input();
    List<Object> replies = new ArrayList<>();
    for (int at = 0; at < bytes.length; at += piece) {
      ByteBuffer room = in.room();
      in.filled(room.put(bytes, at, Math.min(piece, bytes.length - at)));
      while (in.hasNext()) {
        replies.add(in.next());
      }
    }
    return replies;
  }
}
