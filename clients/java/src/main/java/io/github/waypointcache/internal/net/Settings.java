package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.wire.Output;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** What a client was built with. The password and the TLS context may be null. */
public record Settings(
    List<Address> addresses, String name, String user, String password, SSLContext tls,
    long timeout, long fallbackAfter) {

  /** Adds the commands that every connection begins with, and returns their number. */
  int logIn(Output out) {
    if (password != null) {
      out.command("AUTH", user, password);
    }
    out.command("CLIENT", "CAPA", "LABELS").command("CLIENT", "SETNAME", name);
    return password == null ? 2 : 3;
  }

  /** Has a connection check that the node's certificate is for the host that was dialled. */
  static SSLParameters checkingHost(SSLParameters parameters) {
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    return parameters;
  }

  /** Leaves out the password. */
  @Override
  public String toString() {
    return name + " of " + addresses;
  }
}
