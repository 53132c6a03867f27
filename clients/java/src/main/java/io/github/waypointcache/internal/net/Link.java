package io.github.waypointcache.internal.net;

import io.github.waypointcache.internal.wire.Input;
import io.github.waypointcache.internal.wire.Output;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;

/** A connection's socket, plain or with TLS. */
final class Link {
  private SocketChannel socket;
  private SelectionKey key;
  private TlsChannel tls;
  private boolean connected;
  private boolean used;

  void dial(InetSocketAddress to, Selector selector, Object attachment) throws IOException {
    socket = SocketChannel.open();
    socket.configureBlocking(false);
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    key = socket.register(selector, socket.connect(to) ? SelectionKey.OP_WRITE : SelectionKey.OP_CONNECT, attachment);
  }

  /** Goes on with the dial, once the selector has news of it. The context may be null. */
  void finishDial(SSLContext context, Address address) throws IOException {
    connected = socket.finishConnect();
    if (connected && context != null) {
      tls = new TlsChannel(socket, context, address);
    }
  }

  boolean isConnected() {
    return connected;
  }

  /** Whether any of the commands' bytes may have left. */
  boolean wasUsed() {
    return used;
  }

  /** Whether to read until nothing comes, and then to write. The selector knows nothing of what TLS holds back. */
  boolean holdsBytesBack() {
    return tls != null;
  }

  /** Returns whether any bytes came. */
  boolean read(Input in) throws IOException {
    ByteBuffer room = in.room();
    int count = tls == null ? socket.read(room) : tls.read(room);
    if (count < 0) {
      throw new EOFException("the node closed the connection");
    }
    in.filled(room);
    return count > 0;
  }

  /** Writes what the socket takes, and has the selector tell of room for the rest. */
  void write(Output out) throws IOException {
    ByteBuffer offer;
    boolean full;
    do {
      offer = out.offer();
      int from = offer.position();
      try {
        full = tls == null ? socket.write(offer) >= 0 && offer.hasRemaining() : !tls.write(offer);
      } finally {
        used |= offer.position() > from;
      }
      out.taken(offer);
    } while (!full && !offer.hasRemaining() && out.size() > 0);
    key.interestOps(full ? SelectionKey.OP_READ | SelectionKey.OP_WRITE : SelectionKey.OP_READ);
  }

  void close() {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException expected) {
      // Its calls have failed or gone elsewhere already.
    }
  }
}
