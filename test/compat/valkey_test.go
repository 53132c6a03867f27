package compat

import (
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// dialogue is run on both servers, which must give the same replies. After "~"
// the elements may come in any order. After "+" Waypoint may add to the end of
// Valkey's words.
const dialogue = `
PING; PING hello; PING a b; ECHO hi; ECHO; SELECT 0; +SELECT 99; SELECT x; HELLO 4; HELLO x; HELLO 3 WHAT
AUTH x; AUTH default x; AUTH nobody x; AUTH a b c
CLIENT GETNAME; CLIENT SETNAME shop; CLIENT GETNAME; CLIENT SETNAME "a b"; CLIENT SETINFO LIB-NAME x; CLIENT NO-EVICT ON; CLIENT TRACKING OFF
DBSIZE; GET a; GET; GET a b; SET a; SET a 1; GET a; get a; SET a ""; GET a; STRLEN a; SET "" empty; GET ""
SET "k\x00\xff\r\n" "v\x00\xff\r\n"; GET "k\x00\xff\r\n"; SET a hello; SET b world; MGET a none b a; MGET
EXISTS a none b a; TOUCH a none; TYPE a; TYPE none; STRLEN a; STRLEN none
GETRANGE a 0 -1; GETRANGE a 1 2; GETRANGE a -3 -2; GETRANGE a 3 1; GETRANGE a -1 -3; GETRANGE a -100 100; GETRANGE a 9 12
GETRANGE a -100 -90; GETRANGE a -90 -100; GETRANGE none 0 -1; GETRANGE a x 1; SUBSTR a 0 0
TTL a; PTTL a; TTL none; PTTL none; EXPIRETIME a; PEXPIRETIME none
SET t 1 EX 0; SET t 1 EX -1; SET t 1 PX x; SET t 1 EX; SET t 1 EX 1 PX 1; SET t 1 WHAT; +SET t 1 EX 9223372036854775807
SETEX t 0 v; SETEX t x v; PSETEX t -5 v; SETEX t 1; EXISTS t
SETEX t 1000 v; GET t; PSETEX t 1000000 w; GET t; SET t x ex 1000; GET t; SET t y; TTL t
SET t 1 EXAT 4000000000; EXPIRETIME t; SET t 1 PXAT 4000000000000; EXPIRETIME t; SET t 1 EXAT 1; GET t; EXISTS t
MSET m 1 n 2 m 3; MGET m n; MSET m; MSET m 1 n; DBSIZE; COMMAND GETKEYS MSET m 1 n 2
EXPIRE none 10; PERSIST none; PERSIST m; EXPIRE m 1000; TTL m; PEXPIRE m 2000000; TTL m; GET m; PERSIST m; TTL m; EXPIRE m x; EXPIRE m
EXPIREAT m 4000000000; EXPIRETIME m; PEXPIREAT m 4000000000123; PEXPIRETIME m; SET m 4; TTL m; EXPIRE m 0; GET m; EXPIRE m 10; EXPIREAT n 1; GET n
SET m 4 EXAT 253402300799; EXPIRETIME m; PEXPIREAT m 253402300799999; PEXPIRETIME m; +EXPIREAT m 9223372036854775807
SET m 5; GETEX m; GETEX m EX 1000; TTL m; GETEX m PXAT 4000000000123; PEXPIRETIME m; GETEX m PERSIST; TTL m; GETEX m EX 0; GETEX m WHAT; GETEX none EX 1; GETEX m EXAT 1; GET m
EXEC; DISCARD; MULTI; EXEC; MULTI; SET m 1; DISCARD; GET m; MULTI; SET m; SET n 1; EXEC; GET n; SET o 1; SET p 1
MULTI; SET m 1; EXPIRE m 1000; SETEX n 1000 2; PERSIST n; DEL o o none; EXPIRE o 5; EXPIRE p 2000; MSET q 1 r 2; DEL q; PEXPIRE r -1; EXEC
EXPIRE p -9223372036854775807; EXPIREAT p -9223372036854776; GET p
SET u 1; PEXPIRE u -9223372036854775807; GET u; SET u 1; EXPIRE u -9223372036854775; GET u
SET u 1; SET v 1; MULTI; PERSIST u; EXPIRE u 50; PERSIST u; PERSIST u; EXPIRE v 50; EXPIRE w 50; SET u 2; SET w 2; EXPIRE v 1000; EXEC; TTL u; TTL v; TTL w; DEL u v w
MGET m n o p q r; TTL m; TTL n; TTL p; MULTI; EXISTS m none; EXISTS o; EXEC; DEL m n p
SET hello 1; SET hallo 1; SET hxllo 1; SET h*llo 1; SET "h\xc3\xa9llo" 1; SET "h\nllo" 1; DBSIZE
~KEYS *; ~KEYS h?llo; ~KEYS h??llo; ~KEYS h[ae]llo; ~KEYS h[^e]llo; ~KEYS h[e-a]llo; ~KEYS h\*llo; ~KEYS *l*o; ~KEYS h[]llo; ~KEYS [ab; ~KEYS "k\x00\xff*"; ~KEYS .
~SCAN 0 COUNT 1000; ~SCAN 0 MATCH h?llo COUNT 1000; ~SCAN 0 COUNT 1000 TYPE string; ~SCAN 0 COUNT 1000 TYPE list
SCAN x; SCAN 0 COUNT 0; SCAN 0 COUNT x; SCAN 0 MATCH; SCAN 0 WHAT 1
COMMAND GETKEYS MGET a b; COMMAND GETKEYS SET a b; COMMAND GETKEYS PING; COMMAND GETKEYS what; COMMAND INFO what
DEL none; DEL a a b none; UNLINK hello hallo hxllo h*llo "h\xc3\xa9llo" "h\nllo" "" "k\x00\xff\r\n"; DEL; GET a; DBSIZE; RESET; CLIENT GETNAME
`

func startValkey(t *testing.T) *resptest.Conn {
	socket := filepath.Join(t.TempDir(), "socket")
	server := exec.CommandContext(t.Context(), devtest.Program(t, "valkey-server"), "--port", "0", "--unixsocket", socket, "--save", "")
	server.Dir = t.TempDir()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	var c net.Conn
	hosttest.Eventually(t, "Valkey listens", func() bool {
		var err error
		c, err = net.Dial("unix", socket)
		return err == nil
	})
	return resptest.Wrap(t, c)
}

func sortDeep(v resp.Value) {
	for _, e := range v.Elems {
		sortDeep(e)
	}
	slices.SortFunc(v.Elems, func(a, b resp.Value) int { return strings.Compare(resptest.Text(a), resptest.Text(b)) })
}

// differByAge reports whether two TTLs of this age may have been the same. Each server counts from
// its own copy of the command, and rounds to a second. So those under 450 ms old must be equal.
func differByAge(a, b resp.Value, age time.Duration) bool {
	const clockError = 50 * time.Millisecond
	apart := time.Duration(a.Int-b.Int) * time.Second
	return a.Int > 0 && b.Int > 0 && apart.Abs() <= (age+clockError).Round(time.Second)
}

func TestRepliesMatchValkeys(t *testing.T) {
	const tries = 4
	for range tries {
		if compareReplies(t) {
			return
		}
	}
	t.Errorf("in each of %d tries, a command timed out and then had another reply", tries)
}

// compareReplies reports false if it had to stop, because a busy machine made a write time out. Sent
// again, that may find its own first copy or no transaction, and Valkey has not had that command twice.
func compareReplies(t *testing.T) (finished bool) {
	valkey := startValkey(t)
	// The fourth node holds no replica, so everything is forwarded.
	waypoint := resptest.Dial(t, devtest.Start(t, devtest.Options{Nodes: 4}).Node("us-east-4").Addr)
	timed := map[string]time.Time{} // when the command that gave each key its TTL began
	for _, protocol := range []string{"2", "3"} {
		if ours, theirs := waypoint.Do("HELLO", protocol), valkey.Do("HELLO", protocol); ours.Kind != theirs.Kind || len(ours.Elems) > len(theirs.Elems) {
			t.Errorf("HELLO %s gave %s; Valkey gave %s", protocol, resptest.Text(ours), resptest.Text(theirs))
		}
		for line := range strings.FieldsFuncSeq(dialogue, func(r rune) bool { return r == ';' || r == '\n' }) {
			line = strings.TrimSpace(line)
			args, _, err := resp.ParseCommand([]byte(strings.TrimLeft(line, "~+")+"\n"), nil)
			if err != nil {
				t.Fatal(err)
			}
			var words []string
			for _, arg := range args {
				words = append(words, string(arg))
			}
			began := time.Now()
			ours, err := waypoint.Conn.Do(time.Minute, words...)
			if err != nil {
				t.Fatal(err)
			}
			repeated := resptest.Retryable(ours)
			if repeated {
				ours = waypoint.Do(words...)
			}
			theirs := valkey.Do(words...)
			switch words[0] {
			case "EXPIRE", "PEXPIRE", "SETEX", "GETEX":
				if theirs.Kind != resp.Error {
					timed[words[1]] = began
				}
			case "TTL":
				if differByAge(ours, theirs, time.Since(timed[words[1]])) {
					continue
				}
			}
			if line[0] == '~' {
				sortDeep(ours)
				sortDeep(theirs)
			}
			if got, want := resptest.Text(ours), resptest.Text(theirs); got != want && (line[0] != '+' || !strings.HasPrefix(got, want)) {
				if repeated {
					return false
				}
				t.Errorf("RESP%s %s\n gave %q\n want %q", protocol, line, got, want)
			}
		}
	}
	return true
}
