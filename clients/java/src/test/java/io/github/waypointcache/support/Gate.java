package io.github.waypointcache.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Stands before a real node, and holds back each command that has some word. It hides the node's map, and also its
 * TRYAGAINs, by which a stall of the machine would make a read-through call fall back.
 */
public final class Gate implements AutoCloseable {
  private final ServerSocket door = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> reached = new CompletableFuture<>();
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final String word;

  private interface Job {
    void run() throws IOException;
  }

  public Gate(String node, String word) throws IOException {
    this.word = word;
    spawn(() -> {
      while (true) {
        Socket caller = door.accept();
        Socket server = new Socket(node.split(":")[0], Integer.parseInt(node.split(":")[1]));
        sockets.addAll(List.of(caller, server));
        spawn(() -> relay(caller, server));
      }
    });
  }

  public String address() {
    return "127.0.0.1:" + door.getLocalPort();
  }

  /** Waits until a command is being held back. */
  public void awaitCommand() {
    reached.join();
  }

  public void open() {
    opened.complete(null);
  }

  @Override
  public void close() throws IOException {
    door.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    open();
  }

  private void relay(Socket caller, Socket server) throws IOException {
    while (true) {
      String command = whole(caller.getInputStream());
      if (command.contains(word)) {
        reached.complete(null);
        opened.join();
      }
      String reply = command.contains("WP.UNORDERED") ? "+OK\r\n" : command.contains("SLOTS") ? "*0\r\n" : null;
      while (reply == null || reply.startsWith("-TRYAGAIN")) {
        server.getOutputStream().write(command.getBytes(ISO_8859_1));
        reply = whole(server.getInputStream());
      }
      caller.getOutputStream().write(reply.getBytes(ISO_8859_1));
    }
  }

  /** Reads a command or a reply. */
  private static String whole(InputStream in) throws IOException {
    String head = line(in);
    StringBuilder text = new StringBuilder(head);
    if (head.startsWith("$") && count(head) >= 0) {
      text.append(new String(in.readNBytes(count(head) + 2), ISO_8859_1));
    }
    for (int items = head.startsWith("*") ? count(head) : 0; items > 0; items--) {
      text.append(whole(in));
    }
    return text.toString();
  }

  private static int count(String line) {
    return Integer.parseInt(line.substring(1).strip());
  }

  private static String line(InputStream in) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int c = 0; c != '\n'; line.append((char) c)) {
      c = in.read();
      if (c < 0) {
        throw new IOException("the other end has closed");
      }
    }
    return line.toString();
  }

  private static void spawn(Job job) {
    Thread thread = new Thread(() -> {
      try {
        job.run();
      } catch (IOException expected) {
        // One end has closed.
      }
    });
    thread.setDaemon(true);
    thread.start();
  }
}
