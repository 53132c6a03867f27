package io.github.waypointcache.internal.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/** TLS over a socket that does not block. Reads and writes drive its handshake, so call write after each read. */
final class TlsChannel {
  private static final int BUFFER_BYTES = 64 << 10;

  private final SocketChannel socket;
  private final SSLEngine engine;
  private final ByteBuffer incoming = ByteBuffer.allocate(BUFFER_BYTES).flip();
  private final ByteBuffer outgoing = ByteBuffer.allocate(BUFFER_BYTES).flip();

  TlsChannel(SocketChannel socket, SSLContext context, Address address) throws SSLException {
    this.socket = socket;
    engine = context.createSSLEngine(address.host(), address.port());
    engine.setUseClientMode(true);
    engine.setSSLParameters(Settings.checkingHost(engine.getSSLParameters()));
    engine.beginHandshake();
  }

  /** Reads one record into room that is large enough for any. It returns 0 only if there is none, and -1 at the end. */
  int read(ByteBuffer room) throws IOException {
    while (true) {
      SSLEngineResult result = checked(engine.unwrap(incoming, room));
      if (result.bytesProduced() > 0) {
        return result.bytesProduced();
      }
      if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        if (!write(ByteBuffer.allocate(0))) {
          return 0;
        }
      } else if (result.bytesConsumed() == 0) {
        int count = socket.read(incoming.compact());
        incoming.flip();
        if (count <= 0) {
          return count;
        }
      }
    }
  }

  /**
   * Takes what it can of some bytes, which is nothing until the handshake ends. It returns false if the socket is full.
   */
  boolean write(ByteBuffer bytes) throws IOException {
    while (true) {
      if (outgoing.hasRemaining()) {
        socket.write(outgoing);
        if (outgoing.hasRemaining()) {
          return false;
        }
      }
      if (!bytes.hasRemaining() && engine.getHandshakeStatus() != HandshakeStatus.NEED_WRAP) {
        return true;
      }
      checked(engine.wrap(bytes, outgoing.clear()));
      if (!outgoing.flip().hasRemaining()) {
        return true;
      }
    }
  }

  private SSLEngineResult checked(SSLEngineResult result) throws SSLException {
    if (result.getStatus() == Status.CLOSED || result.getStatus() == Status.BUFFER_OVERFLOW) {
      throw new SSLException("TLS ended with " + result.getStatus());
    }
    for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
      task.run();
    }
    return result;
  }
}
