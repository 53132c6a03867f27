package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

const (
	// keysPerKind is enough for each kind of record to reach every shard.
	keysPerKind = 12
	// lastingNodes are those of the east and the west.
	lastingNodes = 6
	century      = "3155760000"
)

// story is what the release's cluster is told, and what it must then hold.
type story struct {
	t           *testing.T
	binary, dir string
	file        *clusterfile.File
	east, west  conn
	expected    []expectation
}

func (s *story) tell(release string) {
	second, third := release == secondRelease, release != firstRelease && release != secondRelease
	if s.connect(); second {
		s.retireThirdRegion()
		s.loseWest()
		s.restoreWest()
		s.expectEverywhere("hidden", nil)
	}
	s.writeEveryKind("checkpoint")
	if second {
		s.writeNewerKinds("checkpoint")
		s.leaveMarks("checkpoint:marked")
		s.restartAll()
	}
	if third {
		s.command("scope", "add", scopePrefix, "us-east")
		s.trainDictionaries()
		s.writeNewerKinds("checkpoint")
		s.writeNewestKinds("checkpoint", release)
	}
	if decides(release) {
		s.command("home", "set", westPrefix, "us-west")
		s.writeDecided("checkpoint")
	}
	if release == sixthRelease {
		s.writeCrossings("checkpoint")
	}
	s.forceCheckpoint()
	if second {
		s.restartAll()
		s.writeNewerKinds("tail")
		s.leaveMarks("tail:marked")
	}
	if third {
		s.writeNewerKinds("tail")
		s.writeNewestKinds("tail", release)
	}
	if decides(release) {
		s.writeDecided("tail")
	}
	if release == sixthRelease {
		s.writeCrossings("tail")
	}
	s.writeEveryKind("tail")

	// The cluster ends while cut in two, so each region owes the other these writes.
	s.fault("cut", "us-east", "us-west")
	s.eachKey("unsent:east", func(key string) { s.expect(key, []byte("east"), set(s.east, key, "east", "new")) })
	s.eachKey("unsent:west", func(key string) { s.expect(key, []byte("west"), set(s.west, key, "west", "new")) })
	s.eachKey("unsent:rival", s.raceFill)
	if second {
		s.commitLargeWrite()
	}
	if third {
		s.writeDocuments(lastPrefix)
	}
}

// connect dials the nodes as they now run.
func (s *story) connect() {
	file, err := clusterfile.Read(filepath.Join(s.dir, clusterfile.Name))
	testutil.NoError(s.t, err)
	file.Nodes = file.Nodes[:lastingNodes]
	s.file, s.east, s.west = file, dial(s.t, file.Nodes[0]), dial(s.t, file.Nodes[len(file.Nodes)-1])
}

func (s *story) eachKey(prefix string, write func(key string)) {
	for i := range keysPerKind {
		write(fmt.Sprint(prefix, ":", i))
	}
}

func (s *story) writeEveryKind(phase string) {
	e, w := s.east, s.west
	s.eachKey(phase+":value", func(key string) { s.expect(key, []byte(key), set(e, key, key, "new")) })
	s.eachKey(phase+":empty", func(key string) { s.expect(key, []byte{}, set(w, key, "", "new")) })
	s.eachKey(phase+":large", func(key string) {
		value := strings.Repeat("\x00\xff\r\n"+key, 2000)
		s.expect(key, []byte(value), set(w, key, value, "new"))
	})
	s.eachKey(phase+":plain", func(key string) {
		e.do("SET", key, "plain")
		s.expect(key, []byte("plain"), string(e.do("WP.GET", key, "new").Elems[0].Text))
	})
	s.eachKey(phase+":replaced", func(key string) { s.expect(key, []byte("455"), set(w, key, "455", set(e, key, "399", "new"))) })
	s.eachKey(phase+":deleted", func(key string) { s.expect(key, nil, del(w, key, set(e, key, "399", "new"))) })
	s.eachKey(phase+":expired", func(key string) { s.expect(key, nil, set(e, key, "455", set(e, key, "399", "new"), "PX", "300")) })
	s.eachKey(phase+":ttl-hour", func(key string) { s.expectExpiring(key, set(e, key, "ttl", "new", "EX", "3600")) })
	s.eachKey(phase+":ttl-century", func(key string) { s.expectExpiring(key, set(e, key, "ttl", "new", "EX", century)) })
	s.eachKey(phase+":fill", func(key string) { s.expect(key, []byte("row"), fill(w, key, "row", "new")) })
	s.eachKey(phase+":fill-ttl", func(key string) { s.expectExpiring(key, fill(e, key, "ttl", "new", "EX", century)) })
	s.eachKey(phase+":fill-replaced", func(key string) { s.expect(key, []byte("455"), set(w, key, "455", fill(e, key, "399", "new"))) })
	s.eachKey(phase+":fill-after-delete", func(key string) { s.expect(key, []byte("row"), fill(e, key, "row", del(e, key, "new"))) })

	s.fault("cut", "us-east", "us-west")
	s.eachKey(phase+":fill-withdrawn", s.raceFill)
	s.fault("heal")
	testutil.Eventually(s.t, "the release holds what is expected", func() bool {
		return !slices.ContainsFunc(s.expected, func(want expectation) bool {
			return want.check(e, want.Token) != nil || want.check(w, want.Token) != nil
		})
	})
}

// raceFill fills a key in the east, which has not heard of a write in the west.
// The delete between them outranks that write, so the fill must be withdrawn.
func (s *story) raceFill(key string) {
	rival := set(s.west, key, "455", "new")
	time.Sleep(20 * time.Millisecond) // more than the regions' clocks differ
	s.expect(key, nil, rival+"."+fill(s.east, key, "399", del(s.east, key, "new")))
}

// forceCheckpoint rewrites one key until every node has compacted its journal.
func (s *story) forceCheckpoint() {
	// It is too large for a node to compress, and takes next to no room in an archive.
	ballast, token := strings.Repeat("b", pack.MaxBytes+1), "new"
	testutil.Eventually(s.t, "every journal is compacted", func() bool {
		token = set(s.east, "ballast", ballast, token)
		return !slices.ContainsFunc(s.file.Nodes, func(n clusterfile.Node) bool {
			log, err := os.ReadFile(filepath.Join(s.dir, "logs", n.Name+".log"))
			testutil.NoError(s.t, err)
			return !bytes.Contains(log, []byte("journal compacted"))
		})
	})
	s.expect("ballast", nil, del(s.east, "ballast", token))
}

func (s *story) fault(words ...string) { s.command(append([]string{"fault"}, words...)...) }

func (s *story) command(words ...string) {
	out, err := exec.CommandContext(s.t.Context(), s.binary, append(words, "--dir", s.dir)...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%v: %v: %s", words, err, out)
	}
}

func (s *story) expect(key string, value []byte, token string) {
	s.expected = append(s.expected, expectation{Key: key, Value: value, Token: token})
}

// expectExpiring is for a key that the east has just set to "ttl".
func (s *story) expectExpiring(key, token string) {
	s.expected = append(s.expected, expectation{Key: key, Value: []byte("ttl"), Expires: s.east.do("PEXPIRETIME", key).Int, Token: token})
}

func set(c conn, key, value, token string, options ...string) string {
	return string(c.do(append([]string{"WP.SET", key, value, token, "ID", "*"}, options...)...).Text)
}

func del(c conn, key, token string) string {
	return string(c.do("WP.DEL", key, token, "ID", "*").Text)
}

func fill(c conn, key, value, token string, options ...string) string {
	miss := c.do("WP.LOAD", key, token).Elems
	return string(c.do(append([]string{"WP.FILL", key, value, string(miss[0].Text), string(miss[2].Text)}, options...)...).Text)
}
