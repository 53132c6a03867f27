package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// expectPipeline sends commands at once until none is refused, and checks the replies.
func expectPipeline(t *testing.T, c *resptest.Conn, want string, commands ...string) {
	t.Helper()
	for {
		c.Send(strings.Join(commands, "\n") + "\n")
		var got []string
		for range commands {
			got = append(got, resptest.Text(c.Reply()))
		}
		if text := strings.Join(got, " "); !ranOutOfTime(text) {
			if text != want {
				t.Errorf("got %.500s\nwant %.500s", text, want)
			}
			return
		}
	}
}

func TestALongRunOfSetsEndsAsIfMadeInTurn(t *testing.T) {
	c := start(t).dial()
	// A client whose clock is fast has just written one of the keys.
	c.Expect(fmt.Sprintf("WP.SET c early new ID %d-ffffffffffffffff", time.Now().Add(200*time.Millisecond).UnixMicro()), "$")
	expectPipeline(t, c, strings.Repeat("+OK ", 8)+"*[$3 $2 $late $1] :-1 :1 :4",
		"SET a 1", "SETEX b 100 1", "SET a 2", "SET c late", "SET b 2", "SET a 3", "SETEX d 100 1", "SET d 1 EX 5000",
		"MGET a b c d", "TTL b", "PERSIST d", "DBSIZE")
}

func TestARunOfMixedWritesCountsAsIfMadeInTurn(t *testing.T) {
	c := start(t).dial()
	// The first two commands make every attempt begin alike.
	expectPipeline(t, c, "+OK *[_] :2 :0 +OK :1 :1 +OK :1 :0 +OK :1 :0 :0 *[_ _ _ $2 $1] :-1 :1 :1",
		"MSET a 1 b 1 e 1", "MGET none",
		"DEL a b a none", "UNLINK a", "SET a 2", "EXPIRE a 100", "DEL a", "MSET c 1 d 2", "DEL c", "PERSIST c", "SETEX d 100 2", "PERSIST d", "PERSIST d",
		"EXPIRE none 100", "MGET a b c d e", "TTL d", "EXPIRE e 100", "PERSIST e")
}

func TestARunThatIsSplitBySizeKeepsItsOrder(t *testing.T) {
	const valueBytes = 10_000
	var commands []string
	for i := range 3 * maxTogetherBytes / valueBytes {
		commands = append(commands, fmt.Sprintf("SET k%d %s", i%2, strings.Repeat("x", valueBytes+i)))
	}
	sets := len(commands)
	want := strings.Repeat("+OK ", sets) + fmt.Sprintf(":%d :%d", valueBytes+sets-2, valueBytes+sets-1)
	expectPipeline(t, start(t).dial(), want, append(commands, fmt.Sprint("STRLEN k", sets%2), fmt.Sprint("STRLEN k", (sets+1)%2))...)
}

func TestABadSetFailsNoOtherOfItsRun(t *testing.T) {
	c := start(t).dial()
	c.Expect("SET "+strings.Repeat("k", 4096)+" fits", "+OK")
	commands := []string{"SET a 1", "SET b 1", "SET c 1", "SET d 1 EX 9000000000000", "SET e 1", "SET f 1", "SET g 1"}
	c.Send(strings.Join(commands, "\n") + "\n")
	for i := range commands {
		if got := resptest.Text(c.Reply()); strings.HasPrefix(got, "-ERR") != (i == 3) {
			t.Errorf("%s gave %s", commands[i], got)
		}
	}
}

func TestPipelinedSnapshotsKeepTheirPlaces(t *testing.T) {
	c := start(t).dial()
	large := strings.Repeat("x", 60_000) // more than a run of so many keys brings with it
	c.Expect("MSET a 1 b 2", "+OK")
	for resptest.Retryable(c.Do("SET", "large", large)) {
	}
	expectPipeline(t, c, "*[$1 $2] *[_] $2 *[$2 $2 $1] +OK *[$3] *[_ $3]",
		"MGET a b", "MGET none", "GET b", "MGET b b a", "SET a 3", "MGET a", "MGET none a")
	expectPipeline(t, c, "*[$3] *[$2 $"+large+"] *[_]", "MGET a", "MGET b large", "MGET none")
}

func TestARunOfMixedReadsAnswersEachInItsOwnWay(t *testing.T) {
	c := start(t).dial()
	large := strings.Repeat("x", 200_000) // more than a run of so many keys brings with it
	c.Expect("MSET a 1 b 22", "+OK")
	for resptest.Retryable(c.Do("SET", "large", large)) {
	}
	expectPipeline(t, c, ":2 :200000 +string +none :-2", "EXISTS a none large", "STRLEN large", "TYPE a", "TYPE none", "TTL none")
	expectPipeline(t, c, "$1 :-1 *[$22 _] :2 _", "GET a", "TTL a", "MGET b none", "STRLEN b", "GET none")
	expectPipeline(t, c, ":5 $"+large+" :200000 *[$1]", "EXISTS a a a b b", "GET large", "STRLEN large", "MGET a")
}

func ranOutOfTime(replies string) bool {
	return strings.Contains(replies, "-TRYAGAIN") || strings.Contains(replies, "-TIMEOUT")
}
