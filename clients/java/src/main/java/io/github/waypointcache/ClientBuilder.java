package io.github.waypointcache;

import io.github.waypointcache.internal.net.Address;
import io.github.waypointcache.internal.net.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The settings of a {@link WaypointClient}. One that is out of range gets an {@code IllegalArgumentException}. */
public final class ClientBuilder {
  private final List<Address> addresses;
  private String name = "java";
  private String user;
  private String password;
  private SSLContext tls;
  private long timeout = micros(Duration.ofSeconds(5));
  private long fallbackAfter = micros(Duration.ofMillis(300));

  ClientBuilder(List<String> addresses) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("give at least one node's address, as host:port");
    }
    this.addresses = addresses.stream().map(Address::parse).toList();
  }

  /** Names the service in the cluster's metrics, which show who starts sessions and so who drops tokens. */
  public ClientBuilder name(String service) {
    if (!service.matches("[!-~]{1,1024}")) {
      throw new IllegalArgumentException("the name is \"" + service + "\"; use printable ASCII, and no space");
    }
    name = service;
    return this;
  }

  /** Logs in on every connection. The user that may use every key is {@code default}. */
  public ClientBuilder login(String username, String secret) {
    user = Objects.requireNonNull(username);
    password = Objects.requireNonNull(secret);
    return this;
  }

  /** Secures every connection, and requires each node's certificate to name the host that is dialled. */
  public ClientBuilder tls(SSLContext context) {
    tls = Objects.requireNonNull(context);
    return this;
  }

  /** Is {@link #tls(SSLContext)} with trust in only the certificates of a PEM file, such as the cluster's ca.pem. */
  public ClientBuilder tls(Path authorities) throws IOException {
    try (InputStream pem = Files.newInputStream(authorities)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return tls(context);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read certificates from " + authorities, e);
    }
  }

  /** Bounds a call, retries included. The default is 5 s. */
  public ClientBuilder timeout(Duration limit) {
    timeout = micros(limit);
    return this;
  }

  /**
   * Says how long a read-through call waits for a silent cache before it turns to the database. The default is 300 ms.
   */
  public ClientBuilder fallbackAfter(Duration limit) {
    fallbackAfter = micros(limit);
    return this;
  }

  /**
   * Connects, and returns once a node has answered.
   *
   * @throws WaypointException if none does, or the login is refused
   */
  public WaypointClient connect() {
    return new WaypointClient(new Settings(addresses, name, user, password, tls, timeout, fallbackAfter));
  }

  private static long micros(Duration limit) {
    if (limit.compareTo(Duration.ofMillis(1)) < 0 || limit.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException("the limit is " + limit + "; it must be from a millisecond to a day");
    }
    return TimeUnit.MICROSECONDS.convert(limit);
  }
}
