package io.github.waypointcache.internal.token;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.waypointcache.internal.token.Past.View;
import java.util.List;
import org.junit.jupiter.api.Test;

class PastTest {
  private final Past past = new Past();

  @Test
  void aReplyReplacesOnlyWhatWasSent() {
    past.add(List.of("A", "new"));
    View sent = past.view();
    past.advance(sent, "B");
    past.advance(sent, "C.w-5-1");
    assertEquals("B.C.w-5-1", past.view().token());
    past.advance(past.view(), "D");
    assertEquals("D", past.view().token());
  }

  @Test
  void aMarkThatComesAgainOutlastsTheSyncBeforeIt() {
    past.add(List.of("open"));
    View sent = past.view();
    past.add(List.of("open"));
    past.resolve(sent, "A");
    assertEquals("A.open", past.view().withMarks());
    past.resolve(past.view(), "B");
    assertEquals("B", past.view().withMarks());
  }

  @Test
  void aFallbackThatComesAgainOutlastsTheCallBeforeIt() {
    past.addFallback("fare");
    View sent = past.view();
    past.addFallback("fare");
    past.advance(sent, "rA");
    assertEquals(sent.token() + ".rA", past.view().token());
  }

  @Test
  void onlyRowsAllowTheDatabase() {
    past.add(List.of("rA", "w-5-1"));
    past.addFallback("fare");
    assertFalse(past.view().needsCache());
    assertTrue(past.view().with("A").needsCache());
    past.add(List.of("open"));
    assertTrue(past.view().needsCache());
  }

  @Test
  void unansweredWritesAddUp() {
    assertEquals("w-9-4", Unanswered.in("w-9-1.Aw-77-7.w-5-3").followedBy(7).part());
  }
}
