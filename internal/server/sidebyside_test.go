package server

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func (c *virtualCluster) polls() (n uint64) {
	for _, s := range c.all {
		n += s.backend().Status().Counters.Polls
	}
	return n
}

// repeated returns 60 copies of some commands, in which # stands for a number.
func repeated(commands ...string) (pipeline [][]string) {
	for i := range 60 {
		for _, command := range commands {
			pipeline = append(pipeline, strings.Split(strings.ReplaceAll(command, "#", fmt.Sprint(i)), "|"))
		}
	}
	return pipeline
}

func TestPipelinedDecisionsShareATripAndAPoll(t *testing.T) {
	withHomes(t, func(t *testing.T, c *virtualCluster, _, _ *resptest.Conn) {
		for region, mostPolls := range map[int]uint64{homeRegion: 1, farRegion: 2} {
			conn := c.connect(region)
			exchange(t, conn, []string{"ECHO", strings.Repeat("x", 8<<10)}) // a connection's first long input is read in two
			for i, story := range []struct{ commands, replies []string }{
				{[]string{"INCR|@#"}, []string{":1"}},
				{[]string{"INCR|@#", "HSET|@h#|seen|1", "INCRBY|@#|1#0", "PEXPIRE|@h#|60000"}, []string{":1", ":1", ":1#1", ":1"}},
				{[]string{"EVAL|return {redis.call('INCR', KEYS[1]), ARGV[1]}|1|@#|#"}, []string{"*[:1 $#]"}},
				{[]string{"MULTI", "INCR|@#", "EXPIRE|@#|60", "EXEC"}, []string{"+OK", "+QUEUED", "+QUEUED", "*[:1 :1]"}},
				{[]string{"SET|@#|ada|NX", "SET|@#|bo|NX|GET"}, []string{"+OK", "$ada"}},
			} {
				for j := range story.commands {
					story.commands[j] = strings.ReplaceAll(story.commands[j], "@", fmt.Sprintf("lock:%d:%d:", region, i))
				}
				began, polls := time.Now(), c.polls()
				replies := exchange(t, conn, repeated(story.commands...)...)
				if took, polls := time.Since(began), c.polls()-polls; took > 4*farDelay || polls > mostPolls {
					t.Errorf("%q took %v and %d polls in region %d", story.commands, took, polls, region)
				}
				for j, want := range repeated(story.replies...) {
					if got := resptest.Text(replies[j]); got != want[0] {
						t.Fatalf("reply %d to %q is %s, not %s", j, story.commands, got, want[0])
					}
				}
			}
		}
	})
}

func TestAPipelinedReleaseFollowsTheWorkBeforeIt(t *testing.T) {
	withHomes(t, func(t *testing.T, c *virtualCluster, home, _ *resptest.Conn) {
		for i, release := range []string{"DELIFEQ|@|ada", "RPUSH|@q|job", "DECR|@n", "INCRBY|@n|-1", "PEXPIRE|@|0|LT", "EVAL|return redis.call('DEL', KEYS[1])|1|@"} {
			key := fmt.Sprint("lock:", i)
			home.Expect("SET "+key+" ada", "+OK")
			began := time.Now()
			exchange(t, c.connect(farRegion), []string{"HSET", "lock:data", "seats", "1"}, strings.Split(strings.ReplaceAll(release, "@", key), "|"))
			if took := time.Since(began); took < 4*farDelay {
				t.Errorf("%s took %v with the change before it, and so shared its trip", release, took)
			}
		}
	})
}

func TestDecisionsSideBySideFailAndGrowOneByOne(t *testing.T) {
	withHomes(t, func(t *testing.T, c *virtualCluster, home, _ *resptest.Conn) {
		noise := make([]byte, maxDecidedTogetherBytes/50)
		_, _ = rand.Read(noise) // it never fails
		long := string(noise)
		exchange(t, c.connect(homeRegion), []string{"SET", "lock:long", long})
		home.Expect("HSET lock:hash seats 1", ":1")
		replies := exchange(t, c.connect(farRegion), append(repeated("GETSET|lock:other#|1"),
			[]string{"GETSET", "lock:long", "1"}, []string{"GETSET", "free", "1"}, []string{"GETSET", "lock:hash", "1"},
			[]string{"GETSET", "lock:new", "1"}, []string{"GETSET", "lock:long", "2"}, []string{"GETSET", "lock:new", "2"})...)[60:]
		for i, want := range []string{"$" + long, "-ERR this command is a decision", "-WRONGTYPE", resptest.Text(home.Do("GET", "none")), "$1", "$1"} {
			if got := resptest.Text(replies[i]); !strings.HasPrefix(got, want) {
				t.Errorf("reply %d is %.60s, not %.60s", i, got, want)
			}
		}
	})
}
