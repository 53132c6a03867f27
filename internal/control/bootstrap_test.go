package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// fiveNodes returns a region whose nodes a to d hold replicas, and whose e holds none.
func fiveNodes(voters string) *State {
	s := &State{Shards: 2}
	for i, name := range "abcde" {
		s.Nodes = append(s.Nodes, topology.Node{ID: topology.MakeID(0, i+1), Name: string(name), PeerAddr: fmt.Sprintf("%c:1", name)})
	}
	s.Groups = make([]topology.Group, s.Shards)
	for shard := range s.Groups {
		for i := range topology.Replicas {
			s.Groups[shard][i].Holder.Node = s.Nodes[shard+i].ID
		}
	}
	for _, name := range voters {
		s.Voters = append(s.Voters, Voter{"voter " + string(name), string(name)})
	}
	return s
}

func TestWhenARaftGroupIsBootstrapped(t *testing.T) {
	limit := fiveNodes("").leaderlessLimit()
	for name, c := range map[string]struct {
		// Each has a letter for a node. The one that considers is a.
		voters, present, restarted string
		// moved answer from another address, without their directory.
		moved string
		// leaderless is what all report, but for those that hearLeader.
		leaderless time.Duration
		hearLeader string
		want       course
	}{
		"an election may yet succeed":             {voters: "abc", present: "abcde", leaderless: limit - 1, want: keepWaiting},
		"no leader for too long":                  {voters: "abc", present: "abd", leaderless: limit, want: bootstrapNow},
		"one node still hears a leader":           {voters: "abc", present: "abcde", leaderless: limit, hearLeader: "d", want: keepWaiting},
		"one voter of three restarted":            {voters: "abc", present: "abcde", restarted: "a", leaderless: stragglerWait, want: keepWaiting},
		"two voters of three restarted":           {voters: "abc", present: "abcde", restarted: "ab", want: bootstrapNow},
		"all restarted, with a straggler to come": {voters: "abc", present: "abcd", restarted: "abc", leaderless: stragglerWait - 1, want: keepWaiting},
		"all restarted, and it has had its time":  {voters: "abc", present: "abcd", restarted: "abc", leaderless: stragglerWait, want: bootstrapNow},
		"an absent voter may still run":           {voters: "abc", present: "abd", restarted: "a", leaderless: stragglerWait, want: keepWaiting},
		"a namesake elsewhere proves nothing":     {voters: "abc", present: "abcde", restarted: "ab", moved: "b", leaderless: stragglerWait, want: keepWaiting},
		"one voter of two is no quorum":           {voters: "ab", present: "abcde", restarted: "a", want: bootstrapNow},
		"a sole voter is its own quorum":          {voters: "b", present: "abcde", leaderless: stragglerWait, want: keepWaiting},
		"a sole voter restarted":                  {voters: "b", present: "abcde", restarted: "b", want: bootstrapNow},
		"half is no majority":                     {voters: "abc", present: "ab", restarted: "ab", leaderless: limit, want: askForOperator},
		"a node without replicas does not count":  {voters: "abc", present: "abe", restarted: "ab", leaderless: limit, want: askForOperator},
		"a minority is patient at first":          {voters: "abc", present: "ab", restarted: "ab", leaderless: limit - 1, want: keepWaiting},
		"nobody answers, not even itself":         {voters: "abc", want: keepWaiting},
	} {
		home, present := fiveNodes(c.voters), Present{}
		for _, name := range c.present {
			n, _ := home.Member(string(name))
			present[n.Name] = &Report{Node: n, Voter: "voter " + n.Name, Vitals: Vitals{Leaderless: c.leaderless}}
		}
		for _, name := range c.restarted {
			present[string(name)].Voter = "successor"
		}
		for _, name := range c.moved {
			present[string(name)].PeerAddr = "elsewhere:1"
		}
		for _, name := range c.hearLeader {
			present[string(name)].Vitals.Leaderless = 0
		}
		if got := consider(home, "a", present); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
