import com.sun.management.OperatingSystemMXBean;
import io.github.waypointcache.Cache;
import io.github.waypointcache.Codec;
import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointClient;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.JedisPooled;
import redis.clients.jedis.commands.ProtocolCommand;

/**
 * Counts the blocking calls that one client makes for each second of its process's CPU time. One call in ten is a
 * write, a session makes 20, and every answer is checked. compare.sh runs it.
 *
 * <p>Its arguments are the client, a node's address, the threads, and the seconds to warm up for and then to measure.
 */
final class Calls {
  private static final int KEYS = 10_000;
  private static final LongAdder CALLS = new LongAdder();

  /** The calls of one session. */
  private interface Task {
    byte[] get(String key);

    void set(String key, byte[] value);
  }

  private Calls() {}

  public static void main(String[] args) throws InterruptedException {
    int threads = Integer.parseInt(args[2]);
    Supplier<Task> tasks = switch (args[0]) {
      case "waypoint" -> waypoint(args[1]);
      case "jedis" -> jedis(pool(args[1], threads));
      case "jedis-tokens" -> jedisWithTokens(pool(args[1], threads));
      default -> throw new IllegalArgumentException("there is no client " + args[0]);
    };
    Thread.setDefaultUncaughtExceptionHandler((thread, e) -> {
      e.printStackTrace();
      System.exit(1);
    });
    byte[][] values = new byte[KEYS][];
    Task loader = tasks.get();
    for (int i = 0; i < KEYS; i++) {
      values[i] = "%0200d".formatted(i).getBytes();
      loader.set("fare:" + i, values[i]);
    }
    for (int i = 0; i < threads; i++) {
      new Thread(() -> work(tasks, values)).start();
    }
    measure(args[0], Integer.parseInt(args[3]));
    System.exit(0);
  }

  private static void measure(String name, int seconds) throws InterruptedException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Thread.sleep(seconds * 1000L);
    long cpu = system.getProcessCpuTime();
    long before = CALLS.sum();
    Thread.sleep(seconds * 1000L);
    double calls = CALLS.sum() - before;
    double cores = (system.getProcessCpuTime() - cpu) / 1e9 / seconds;
    System.out.printf("%-12s %7.0f calls/s on %.2f cores: %7.0f for each core%n",
        name, calls / seconds, cores, calls / seconds / cores);
  }

  private static void work(Supplier<Task> tasks, byte[][] values) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    while (true) {
      Task task = tasks.get();
      for (int call = 0; call < 20; call++) {
        int key = (int) (KEYS * Math.pow(random.nextDouble(), 3));
        if (random.nextInt(10) == 0) {
          task.set("fare:" + key, values[key]);
        } else if (!Arrays.equals(task.get("fare:" + key), values[key])) {
          throw new IllegalStateException("fare:" + key + " has a wrong value");
        }
        CALLS.increment();
      }
    }
  }

  private static Supplier<Task> waypoint(String address) {
    Cache<byte[]> shared = WaypointClient.builder(address).connect().cache(Codec.BYTES);
    return () -> new Task() {
      private final Cache<byte[]> cache = shared.using(new Session());

      @Override
      public byte[] get(String key) {
        return cache.get(key).orElse(null);
      }

      @Override
      public void set(String key, byte[] value) {
        cache.set(key, value, Cache.NO_TTL);
      }
    };
  }

  /** Has a connection for each thread, so that none waits for the pool. */
  private static JedisPooled pool(String address, int threads) {
    ConnectionPoolConfig config = new ConnectionPoolConfig();
    config.setMaxTotal(threads);
    config.setMaxIdle(threads);
    return new JedisPooled(config, address.split(":")[0], Integer.parseInt(address.split(":")[1]));
  }

  private static Supplier<Task> jedis(JedisPooled jedis) {
    return () -> new Task() {
      @Override
      public byte[] get(String key) {
        return jedis.get(key.getBytes());
      }

      @Override
      public void set(String key, byte[] value) {
        jedis.set(key.getBytes(), value);
      }
    };
  }

  /** Sends the commands that Waypoint's client does, and passes the token by hand. */
  private static Supplier<Task> jedisWithTokens(JedisPooled jedis) {
    ProtocolCommand get = "WP.GET"::getBytes;
    ProtocolCommand set = "WP.SET"::getBytes;
    return () -> new Task() {
      private byte[] token = "new".getBytes();

      @Override
      public byte[] get(String key) {
        List<?> reply = (List<?>) jedis.sendCommand(get, key.getBytes(), token);
        token = (byte[]) reply.get(0);
        return (byte[]) reply.get(1);
      }

      @Override
      public void set(String key, byte[] value) {
        token = (byte[]) jedis.sendCommand(set, key.getBytes(), value, token, "ID".getBytes(), "*".getBytes());
      }
    };
  }
}
