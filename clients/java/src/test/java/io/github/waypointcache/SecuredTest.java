package io.github.waypointcache;

import static io.github.waypointcache.Cache.NO_TTL;
import static io.github.waypointcache.support.Cluster.assertFails;
import static io.github.waypointcache.support.Cluster.setting;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.github.waypointcache.WaypointException.Code;
import io.github.waypointcache.support.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Random;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

class SecuredTest {
  @Test
  void aUserHasItsGrantsOverTls() throws IOException {
    String password = Files.readString(Path.of(setting("keys"), "shop-password")).strip();
    try (WaypointClient client = secured().login("shop", password).connect()) {
      Cache<byte[]> cache = client.cache(Codec.BYTES).using(new Session());
      try (Watch watch = cache.watchPrefix("cart:")) {
        assertEquals(WatchEvent.Kind.RESET, watch.next().kind());
      }
      Random random = new Random(1);
      for (int size : new int[] {0, 100, 20_000, 4 << 20}) {
        byte[] value = new byte[size];
        random.nextBytes(value);
        cache.set("cart:ann", value, NO_TTL);
        assertArrayEquals(value, cache.get("cart:ann").orElseThrow());
      }
      assertEquals(Optional.empty(), cache.get("fare:1"));
      assertFails(Code.NOPERM, () -> cache.delete("fare:1"));
    }
  }

  @Test
  void aWrongOrMissingPasswordIsReported() throws IOException {
    ClientBuilder builder = secured();
    assertFails(Code.NOAUTH, builder::connect);
    assertFails(Code.NOAUTH, builder.login("shop", "wrong")::connect);
  }

  @Test
  void aNodeThatIsNotTrustedIsRefused() throws Exception {
    assertFails(Code.UNAVAILABLE, secured().tls(SSLContext.getDefault())::connect);
  }

  private static ClientBuilder secured() throws IOException {
    return Cluster.builder(setting("secured")).tls(Path.of(setting("keys"), "ca.pem"));
  }
}
