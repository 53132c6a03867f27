package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.wire.Failure;
import io.github.waypointcache.internal.wire.Input;
import io.github.waypointcache.internal.wire.Output;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLSocket;

/** A watch's own connection to one node. It blocks, and reads only as fast as its caller takes events. */
public final class Feed implements AutoCloseable {
  /** A node sends progress twice a second. It has three to begin. */
  private static final int SILENCE_MS = 2000;
  private static final int BEGIN_MS = 4000;

  private final Address address;
  private final Socket raw = new Socket();
  private final Input in = new Input();
  private Socket socket = raw;

  public Feed(Address address) {
    this.address = address;
  }

  public Address address() {
    return address;
  }

  /** Connects, and sends the command that begins the watch. */
  public void open(Settings settings, List<String> command) {
    Output out = new Output();
    settings.logIn(out);
    out.command(command.toArray(new String[0]));
    try {
      raw.connect(new InetSocketAddress(address.host(), address.port()), (int) (Tunables.DIAL_TIMEOUT / Tunables.MS));
      raw.setSoTimeout(BEGIN_MS);
      if (settings.tls() != null) {
        SSLSocket secured = (SSLSocket) settings.tls().getSocketFactory()
            .createSocket(raw, address.host(), address.port(), true);
        secured.setSSLParameters(Settings.checkingHost(secured.getSSLParameters()));
        socket = secured;
      }
      socket.getOutputStream().write(out.toByteArray());
    } catch (IOException e) {
      throw Failure.unavailable(address.toString(), e);
    }
  }

  /** Returns the words of the next event, or throws the {@link Failure} that has ended the watch. */
  public Object[] next() {
    try {
      while (true) {
        while (!in.hasNext()) {
          fill();
        }
        Object reply = in.next();
        if (reply instanceof Failure) {
          throw (Failure) reply;
        }
        if (reply instanceof Object[]) { // the others answer the login
          raw.setSoTimeout(SILENCE_MS);
          return (Object[]) reply;
        }
      }
    } catch (IOException e) {
      throw Failure.unavailable(address.toString(), e);
    }
  }

  /** Ends any wait, from any thread. */
  @Override
  public void close() {
    try {
      raw.close();
    } catch (IOException expected) {
      // Nothing more is wanted of it.
    }
  }

  private void fill() throws IOException {
    ByteBuffer room = in.room();
    int count = socket.getInputStream().read(room.array(), room.position(), room.remaining());
    if (count < 0) {
      throw new EOFException("the node closed the connection");
    }
    in.filled(room.position(room.position() + count));
  }
}
