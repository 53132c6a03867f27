package compat

import (
	"bufio"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// A survivor connects in cluster mode. It returns a function that writes and reads
// keys of every slot range once, and reports whether all of that worked.
type survivor func(t *testing.T, addr string) (round func() bool)

var survivors = map[string]survivor{
	"go-redis": goRedisRounds,
	"rueidis":  rueidisRounds,
	"redis-py": func(t *testing.T, addr string) func() bool {
		return scriptRounds(t, debianPython(t), "clients/cut_off.py", addr)
	},
}

func TestClusterClientsLeaveANodeThatIsCutOff(t *testing.T) {
	// This is shorter than the minute after which go-redis reloads its map anyway.
	const patience = 40 * time.Second
	cluster := devtest.Start(t, devtest.Options{Nodes: 6, NoRace: true})
	addr := cluster.Node("us-east-1").Addr
	untilItWorks := func(name string, round func() bool) {
		began := time.Now()
		for !round() {
			if time.Since(began) > patience {
				t.Errorf("%s still fails after %v", name, patience)
				return
			}
		}
		t.Logf("%s works after %v", name, time.Since(began).Round(time.Millisecond))
	}
	rounds := map[string]func() bool{}
	for name, connect := range survivors {
		rounds[name] = connect(t, addr)
		untilItWorks(name, rounds[name])
	}
	cluster.Fault("cut us-east-1")
	var all sync.WaitGroup
	for name, round := range rounds {
		all.Go(func() { untilItWorks(name, round) })
	}
	all.Wait()

	for name, want := range map[string][]string{
		"us-east-1": {"cluster_state:fail", "cluster_slots_fail:16384"},
		"us-east-2": {"cluster_state:ok", "cluster_slots_fail:0", "cluster_size:"},
	} {
		info := string(resptest.Dial(t, cluster.Node(name).Addr).Do("CLUSTER", "INFO").Text)
		for _, field := range want {
			if !strings.Contains(info, field) {
				t.Errorf("%s does not say %s:\n%s", name, field, info)
			}
		}
	}
}

func goRedisRounds(t *testing.T, addr string) func() bool {
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}})
	t.Cleanup(func() { c.Close() })
	return func() bool {
		for i := range 60 {
			key := fmt.Sprint("go-redis:", i)
			if c.Set(t.Context(), key, key, 0).Err() != nil || c.Get(t.Context(), key).Val() != key {
				return false
			}
		}
		return true
	}
}

func rueidisRounds(t *testing.T, addr string) func() bool {
	c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, DisableCache: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return func() bool {
		for i := range 60 {
			key := fmt.Sprint("rueidis:", i)
			if c.Do(t.Context(), c.B().Set().Key(key).Value(key).Build()).Error() != nil {
				return false
			}
			if got, _ := c.Do(t.Context(), c.B().Get().Key(key).Build()).ToString(); got != key {
				return false
			}
		}
		return true
	}
}

// scriptRounds runs a program that answers each line of input with "ok" or an error.
func scriptRounds(t *testing.T, program string, args ...string) func() bool {
	ask := converse(t, program, args...)
	return func() bool { return ask("") == "ok" }
}

// converse runs a program that answers each line of input with one of its own. Once it has ended, the answer is empty.
func converse(t *testing.T, program string, args ...string) (ask func(line string) string) {
	cmd := exec.CommandContext(t.Context(), devtest.Program(t, program), args...)
	cmd.Stderr = t.Output()
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // it is killed as the test ends
	lines := bufio.NewScanner(out)
	return func(line string) string {
		if _, err := fmt.Fprintln(in, line); err != nil || !lines.Scan() {
			return ""
		}
		return lines.Text()
	}
}
