//go:build node

package conformance

import (
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// The server takes the first read, and says nothing more on that connection.
func silentConnection(s *stage) {
	var reads atomic.Int32
	cache := s.relayWith(s.east[0], func(words []string) bool {
		if words[0] == "WP.GET" && reads.Add(1) == 1 {
			<-s.Context().Done()
		}
		return true
	})
	s.want("ok v", cache, s.set("k", "v"), s.get("k"))
}

// The first copy of a read is answered long after its connection seemed silent, and no other ever is.
// A stall only lowers the number of copies that come within a fixed time of the read's start.
func lateAnswer(s *stage) {
	const late = 400 * time.Millisecond
	var reads, prompt atomic.Int32
	var began atomic.Pointer[time.Time]
	cache := s.relayWith(s.steadyEast[0], func(words []string) bool {
		if words[0] != "WP.GET" {
			return true
		}
		if time.Since(*began.Load()) < late {
			prompt.Add(1)
		}
		first := reads.Add(1) == 1
		if first {
			time.Sleep(late)
		} else {
			<-s.Context().Done()
		}
		return first
	})
	s.want("ok", cache, s.set("k", "v"))
	began.Store(new(time.Now()))
	s.want("v", cache, s.get("k"))
	if n := prompt.Load(); n > 12 {
		s.Errorf("the read was sent %d times", n)
	}
}

func fullServer(s *stage) {
	const limit = 20
	cluster := devtest.Start(s.T, devtest.Options{NoRace: true, ServeArgs: []string{"--max-clients", "20"}})
	addrs := cluster.File().Addrs("us-east")
	for range limit {
		conn, err := net.Dial("tcp", addrs[0])
		must(s.T, err)
		defer conn.Close()
		_, _ = io.WriteString(conn, "PING\r\n")
		_, _ = conn.Read(make([]byte, 1)) // so that it has been counted
	}
	s.want("ok v", addrs, s.set("k", "v"), s.get("k"))
}

// The west is cut off from a write in the east, whose server the client lists last.
func callGoesAbroad(s *stage) {
	var abroad atomic.Int32
	east := s.relayWith(s.east[0], func(words []string) bool {
		if slices.Contains(words, s.key("local")) {
			abroad.Add(1)
		}
		return true
	})
	cache := slices.Concat(s.west, east)
	s.want("nil", cache, s.get("fare"))
	s.token = "new"
	s.cluster.Fault("cut us-east")
	defer s.cluster.Fault("heal")
	s.want("ok", s.east, s.set("fare", "399"))
	s.want("399", cache, s.get("fare"))
	// A write in the west would leave no region with the session's whole past.
	s.want("ok ok 455,12A", cache, s.set("fare", "455"), s.set("seat", "12A"), s.mget("fare", "seat"))
	crossed := s.token
	wentAbroad := func(token string) int32 {
		abroad.Store(0)
		s.token = token
		s.want("nil nil", cache, s.get("local"), s.get("local"))
		return abroad.Load()
	}
	// A stall rightly sends reads abroad for a while, so they are spread over some seconds.
	const rounds = 12
	var strayed int32
	for range rounds {
		time.Sleep(200 * time.Millisecond)
		s.token = crossed
		s.want("455", cache, s.get("fare"))
		strayed += wentAbroad("new")
	}
	if strayed > rounds {
		s.Errorf("%d of %d reads of a local session went to another region", strayed, 2*rounds)
	}

	s.token = "new"
	s.want("ok", s.east, s.set("tax", "30"))
	s.want("30", cache, s.get("tax"))
	detourEnds, crossed := time.After(time.Second), s.token
	s.cluster.Fault("heal")
	s.want("30", s.west, s.get("tax"))
	<-detourEnds
	// A stall would send a new session's reads abroad too.
	strayed = 0
	for range rounds {
		if before, own, after := wentAbroad("new"), wentAbroad(crossed), wentAbroad("new"); own > 0 && before+after == 0 {
			strayed++
		}
		time.Sleep(20 * time.Millisecond)
	}
	if strayed > rounds/3 {
		s.Errorf("in %d of %d rounds, only the session that crossed read in another region", strayed, rounds)
	}
}

// The client starts while both servers of its own region are down, and a far one answers.
func startAbroad(s *stage) {
	var up, cameHome atomic.Bool
	admit := func(words []string) bool {
		if up.Load() && words[0] == "WP.GET" {
			cameHome.Store(true)
		}
		return up.Load()
	}
	cache := slices.Concat(s.relayWith(s.east[0], admit), s.relayWith(s.east[0], admit), s.west)
	s.want("ok", s.east, s.set("fare", "399"))
	s.want("399", cache, s.get("fare"))
	up.Store(true)
	testutil.Eventually(s.T, "calls come home", func() bool {
		s.want("399", cache, s.get("fare"))
		return cameHome.Load()
	})
}

// otherMachine is a second loopback address, which clients take for another machine.
const otherMachine = "127.0.0.2"

// counted returns a relay on a host, and its count of reads.
func (s *stage) counted(host, server string) ([]string, *atomic.Int32) {
	var reads atomic.Int32
	return s.listen(&relay{server: server, host: host, meddle: passOn, admit: func(words []string) bool {
		if words[0] == "WP.GET" {
			reads.Add(1)
		}
		return true
	}}), &reads
}

// wantReadsAt requires most of a client's reads to go to one relay. On a busy machine, silence sends some elsewhere.
func (s *stage) wantReadsAt(reads *atomic.Int32, cache []string) {
	testutil.Eventually(s.T, "reads go to the expected server", func() bool {
		reads.Store(0)
		s.want(strings.TrimSpace(strings.Repeat("nil ", 20)), cache, slices.Repeat([]step{s.get("k")}, 20)...)
		return reads.Load() >= 20
	})
}

// The first server takes several times as long as another, but never long enough to seem silent.
// Its lag follows what a sound read takes just now, so a busy machine keeps the two as far apart.
func slowServer(s *stage) {
	const reads = 100
	var lag, atFirst atomic.Int64
	sound, _ := s.counted(otherMachine, s.east[0])
	admit := func(words []string) bool {
		if words[0] == "WP.GET" {
			atFirst.Add(1)
		}
		time.Sleep(time.Duration(lag.Load()))
		return true
	}
	read := func(cache []string) (each time.Duration) {
		atFirst.Store(0)
		began := time.Now()
		s.want(strings.TrimSpace(strings.Repeat("nil ", reads)), cache, slices.Repeat([]step{s.get("k")}, reads)...)
		return time.Since(began) / reads
	}
	var cache []string
	keepsToFirst := func() bool { read(cache); return atFirst.Load() > reads/2 }
	// Each try has a new client, which no stall of the machine has taught to expect long waits.
	testutil.Eventually(s.T, "reads leave the first server", func() bool {
		lag.Store(0)
		cache = s.listen(&relay{server: s.east[0], region: sound, meddle: passOn, admit: admit})
		read(cache)
		time.Sleep(20 * time.Millisecond)
		if !keepsToFirst() {
			return false
		}
		lag.Store(int64(2*time.Millisecond + 5*read(sound)))
		read(cache)
		return !keepsToFirst()
	})
	lag.Store(0)
	testutil.Eventually(s.T, "reads come back", keepsToFirst)
}

// The first server, listed by name, drops every read. Its map names many neighbours by address, and one other machine.
func otherMachineFirst(s *stage) {
	region, reads := s.counted(otherMachine, s.east[0])
	for range 20 {
		neighbour, _ := s.counted("", s.east[0])
		region = append(neighbour, region...)
	}
	first := s.listen(&relay{server: s.east[0], region: region, meddle: passOn, admit: func(words []string) bool { return words[0] != "WP.GET" }})
	s.wantReadsAt(reads, []string{strings.Replace(first[0], "127.0.0.1", "localhost", 1)})
}

// The first server is down from the start, so only the order of the list tells what is near.
func neighbourBeforeFarMachine(s *stage) {
	down := s.relayWith(s.east[0], func([]string) bool { return false })
	neighbour, reads := s.counted("", s.east[0])
	far, _ := s.counted(otherMachine, s.west[0])
	s.wantReadsAt(reads, slices.Concat(down, neighbour, far))
}
