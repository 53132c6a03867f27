package transfer

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// source is a Valkey server.
type source struct {
	*resptest.Conn
	port, url string
	process   *exec.Cmd
}

// nextPorts has the next free port of each test's block.
var nextPorts sync.Map

// freePort gives no two tests the same port, as the kernel may once a trial listener has closed.
func freePort(t *testing.T) string {
	next, claimed := nextPorts.Load(t)
	if !claimed {
		next = devtest.Port(t)
	}
	nextPorts.Store(t, next.(int)+1)
	return strconv.Itoa(next.(int))
}

func startSource(t *testing.T, flags ...string) *source {
	s := &source{port: freePort(t)}
	s.start(t, flags...)
	return s
}

func (s *source) start(t *testing.T, flags ...string) {
	addr := "127.0.0.1:" + s.port
	s.url = "redis://" + addr
	flags = append([]string{"--bind", "127.0.0.1", "--port", s.port, "--save", "", "--repl-diskless-sync-delay", "0"}, flags...)
	s.process = exec.CommandContext(t.Context(), devtest.Program(t, "valkey-server"), flags...)
	s.process.Dir = t.TempDir()
	if err := s.process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.process.Wait() }) // it is killed as the test ends
	hosttest.Eventually(t, "Valkey listens", func() bool {
		c, err := net.Dial("tcp", addr)
		if err != nil {
			return false
		}
		if _, err = c.Write([]byte("PING\r\n")); err == nil {
			_, err = bufio.NewReader(c).ReadString('\n')
		}
		if err != nil {
			c.Close()
			return false
		}
		s.Conn = resptest.Wrap(t, c)
		return true
	})
}

func (s *source) says(text string, command ...string) bool {
	return strings.Contains(string(s.Do(command...).Text), text)
}

// startCluster returns two primaries and then their replicas. The key "b" is on the first, and "a" on the second.
func startCluster(t *testing.T) (servers []*source) {
	for range 4 {
		bus := freePort(t)
		s := startSource(t, "--cluster-enabled", "yes", "--cluster-port", bus, "--cluster-require-full-coverage", "no")
		s.Expect(fmt.Sprint("CLUSTER SET-CONFIG-EPOCH ", len(servers)+1), "+OK")
		for _, earlier := range servers {
			earlier.Expect("CLUSTER MEET 127.0.0.1 "+s.port+" "+bus, "+OK")
		}
		servers = append(servers, s)
	}
	for i, primary := range servers[:2] {
		primary.Expect(fmt.Sprint("CLUSTER ADDSLOTSRANGE ", i*slotCount/2, " ", (i+1)*slotCount/2-1), "+OK")
		hosttest.Eventually(t, "a replica follows", func() bool {
			return servers[i+2].says("OK", "CLUSTER", "REPLICATE", string(primary.Do("CLUSTER", "MYID").Text))
		})
	}
	for i, key := range []string{"b", "a"} {
		hosttest.Eventually(t, "the key is set", func() bool { return servers[i].says("OK", "SET", key, "v") })
		hosttest.Eventually(t, "its replica has it", func() bool { return servers[i+2].Do("DBSIZE").Int == 1 })
	}
	for _, s := range servers {
		hosttest.Eventually(t, "all know all", func() bool {
			shards := s.Do("CLUSTER", "SLOTS").Elems
			return len(shards) == 2 && len(shards[0].Elems) == 4 && len(shards[1].Elems) == 4
		})
	}
	return servers
}

// keysOf reads a source, and calls meanwhile with each key.
func keysOf(t *testing.T, url string, meanwhile func(key string)) (map[string]bool, error) {
	keys := map[string]bool{}
	err := FromRedis(t.Context(), Source{URL: url, Match: "*", Warn: func(warning string) { t.Error(warning) }}, func(page []Row) error {
		for _, row := range page {
			keys[row.Key] = true
			meanwhile(row.Key)
		}
		return nil
	})
	return keys, err
}

func TestAClusterIsReadWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	servers := startCluster(t)
	failedOver := false
	keys, err := keysOf(t, servers[0].url, func(key string) {
		if failedOver {
			return
		}
		failedOver = true
		unread := map[string]int{"a": 0, "b": 1}[key]
		servers[unread+2].Expect("CLUSTER FAILOVER", "+OK")
		hosttest.Eventually(t, "the unread shard fails over", func() bool { return servers[unread].says("role:slave", "INFO") })
		servers[unread], servers[unread+2] = servers[unread+2], servers[unread]
	})
	if len(keys) != 2 || err != nil {
		t.Errorf("after a failover: %v, %v", keys, err)
	}

	fails := func(when string) {
		if keys, err := keysOf(t, servers[0].url, func(string) {}); err == nil || !strings.Contains(err.Error(), "were not read") {
			t.Errorf("%s: %v, %v", when, keys, err)
		}
	}
	servers[0].Expect("CLUSTER SETSLOT 7 MIGRATING "+string(servers[1].Do("CLUSTER", "MYID").Text), "+OK")
	fails("while a slot moves")
	servers[0].Expect("CLUSTER SETSLOT 7 STABLE", "+OK")
	for _, dead := range []*source{servers[1], servers[3]} {
		if err := dead.process.Process.Kill(); err != nil {
			t.Fatal(err)
		}
		_ = dead.process.Wait() // it reports the signal
	}
	fails("with a dead shard")
}

func TestAClusterThatHidesItsServersIsRefused(t *testing.T) {
	t.Parallel()
	s := startCluster(t)[0]
	s.Expect("ACL SETUSER default -cluster|slots -cluster|shards", "+OK")
	if keys, err := keysOf(t, s.url, func(string) {}); err == nil || !strings.Contains(err.Error(), "CLUSTER SLOTS") {
		t.Errorf("got %v, %v", keys, err)
	}
}

func TestAnExportDoubtsAClockThatTheSourceContradicts(t *testing.T) {
	w := &walk{now: time.Now, doubtsClock: true}
	for _, off := range []time.Duration{-time.Hour, 0, time.Hour} {
		asked := time.Now()
		if err := w.vetClock(map[string]string{"server_time_usec": fmt.Sprint(asked.Add(off).UnixMicro())}, asked); (err == nil) != (off == 0) {
			t.Errorf("with clocks %v apart: %v", off, err)
		}
	}
}

func TestReadingLeavesIdleTimesAlone(t *testing.T) {
	t.Parallel()
	s := startSource(t)
	s.Expect("SET model v", "+OK")
	s.Do("RESTORE", "cold", "0", string(s.Do("DUMP", "model").Text), "IDLETIME", "1000")
	if keys, err := keysOf(t, s.url, func(string) {}); !keys["cold"] || err != nil {
		t.Fatalf("got %v, %v", keys, err)
	}
	if idle := s.Do("OBJECT", "IDLETIME", "cold").Int; idle < 1000 {
		t.Errorf("the key has been idle for %d s", idle)
	}
}

func TestAKeyWithTooFarADeadlineIsLeftOut(t *testing.T) {
	t.Parallel()
	s := startSource(t)
	s.Expect("SET far v PXAT 253402300799999", "+OK")
	s.Expect("SET beyond v PXAT 9223372036854775807", "+OK")
	keys, err := keysOf(t, s.url, func(string) {})
	if leftOut, ok := errors.AsType[*LeftOutError](err); !ok || leftOut.First != "beyond" || len(keys) != 1 {
		t.Errorf("got %v, %v", keys, err)
	}
}

func TestADoubtfulSourceIsReported(t *testing.T) {
	t.Parallel()
	primary, replica := startSource(t), startSource(t)
	expect := func(url, want string) {
		t.Helper()
		var said string
		err := FromRedis(t.Context(), Source{URL: url, Match: "*", Warn: func(warning string) { said += "warning: " + warning }}, func([]Row) error { return nil })
		if said += fmt.Sprint(err); !strings.HasPrefix(said, want) {
			t.Errorf("got %q; want %q", said, want)
		}
	}
	primary.Expect("SELECT 1", "+OK")
	primary.Expect("SET k v", "+OK")
	expect(primary.url, `warning: database "1"`)
	expect(primary.url+"/1", "<nil>")
	replica.Expect("REPLICAOF 127.0.0.1 "+primary.port, "+OK")
	hosttest.Eventually(t, "the replica is linked", func() bool { return replica.says("master_link_status:up", "INFO") })
	expect(replica.url, "copying the source: this is a replica")
}

func TestAFullSourceKeepsItsKeys(t *testing.T) {
	t.Parallel()
	s := startSource(t, "--maxmemory", "32mb", "--maxmemory-policy", "allkeys-lru")
	for i := range 4000 {
		s.Do("SET", fmt.Sprint("fare:", i), strings.Repeat("v", 10_000))
	}
	before, read := s.Do("DBSIZE").Int, int64(0)
	err := FromRedis(t.Context(), Source{URL: s.url, Match: "*", Warn: func(string) {}}, func(page []Row) error {
		read += int64(len(page))
		return nil
	})
	if left := s.Do("DBSIZE").Int; err != nil || min(left, read) < before*98/100 {
		t.Errorf("of %d keys, %d are left and %d were read: %v", before, left, read, err)
	}
}

func TestASourceIsReadWithoutTransactions(t *testing.T) {
	t.Parallel()
	s := startSource(t)
	s.Expect("SET fare 399 EX 3600", "+OK")
	s.Expect("ACL SETUSER default -multi -exec", "+OK")
	if keys, err := keysOf(t, s.url, func(string) {}); !keys["fare"] || err != nil {
		t.Errorf("got %v, %v", keys, err)
	}
}

func TestNoErrorShowsAPassword(t *testing.T) {
	for _, start := range []string{"/", "12/", "?", "12#", "%"} {
		_, err := (&Source{URL: "redis://default:" + start + "hunter2@127.0.0.1:6379/0"}).options()
		if !errors.Is(err, errURL) {
			t.Errorf("a password that begins with %q gave %v", start, err)
		}
	}
}

func TestNoStringWaitsForTheCollectionsOfItsPage(t *testing.T) {
	t.Parallel()
	s := startSource(t)
	for i := range 20 {
		s.Do("HSET", fmt.Sprint("cart:", i), "bags", "1")
		s.Do("SET", fmt.Sprint("fare:", i), "399")
	}
	var order strings.Builder
	if _, err := keysOf(t, s.url, func(key string) { order.WriteByte(key[0]) }); err != nil || order.String() != strings.Repeat("f", 20)+strings.Repeat("c", 20) {
		t.Errorf("they came in the order %s: %v", &order, err)
	}
}
