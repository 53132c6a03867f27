package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// A Raft group that has lost its quorum is never repaired. The members bootstrap a
// new one, of a higher term, from the newest State that any of them holds.
//
// That takes over half of the nodes with replicas, and the old Raft group must be
// unable to move a replica again. Either too few of its voters still run, which
// their successors prove, or that majority has heard no leader for a while. A
// leader moves replicas only while it hears from such a majority itself.
//
// The old Raft group's last decisions may have reached only nodes that are absent.
// So the new one skips some IDs and Grants, and the planner gives a replica back to
// a holder that a forgotten claim has fenced.

// leaderlessLimit outlasts an election, and the old leader's last reports.
func (s *State) leaderlessLimit() time.Duration { return s.silentAfter() + 3*electionTimeout }

// course is what a node without a leader should do.
type course string

const (
	keepWaiting    course = "keep waiting"
	askForOperator course = "ask for an operator"
	bootstrapNow   course = "bootstrap now"
)

// consider says whether the node named self may bootstrap a Raft group, given who has just answered.
func consider(home *State, self string, present Present) course {
	if !home.hasMajority(present.has) {
		if own := present[self]; own != nil && own.Vitals.Leaderless >= home.leaderlessLimit() {
			return askForOperator
		}
		return keepWaiting
	}
	leaderless := time.Duration(math.MaxInt64)
	for _, r := range present {
		leaderless = min(leaderless, r.Vitals.Leaderless)
	}
	complete := len(present) >= len(home.Nodes) || leaderless >= stragglerWait
	if home.raftGroupEnded(present) && complete || leaderless >= home.leaderlessLimit() {
		return bootstrapNow
	}
	return keepWaiting
}

// raftGroupEnded reports whether successors prove that too few voters still run for a quorum.
func (s *State) raftGroupEnded(present Present) bool {
	standing := 0
	for _, v := range s.Voters {
		m, _ := s.Member(v.Name)
		if r := present[v.Name]; r == nil || !r.outlives(v, m.PeerAddr) {
			standing++
		}
	}
	return standing == 0 || standing == 1 && len(s.Voters) > 1
}

// bootstrapIfSafe takes the course that consider finds.
func (a *Agent) bootstrapIfSafe(present Present) {
	home := a.home()
	switch consider(home, a.cfg.Self.Name, present) {
	case keepWaiting:
	case askForOperator:
		a.explain("over half of the nodes with replicas in region %q, to bootstrap a Raft group; if they are gone for good, run \"waypoint recover\"", home.Name)
	case bootstrapNow:
		if err := a.bootstrap(a.ctx, false); err != nil {
			a.cfg.Log.Info("could not bootstrap a Raft group yet", "error", err)
		}
	}
}

// bootstrap starts a Raft group. An operator may force it without a majority.
func (a *Agent) bootstrap(ctx context.Context, force bool) error {
	before := a.home()
	a.mu.Lock()
	// The random part keeps rivals apart even if a restart has erased a promise.
	term := (max(before.term(), a.promised)>>8+1)<<8 | rand.Uint32N(1<<8)
	a.mu.Unlock()
	present := a.survey(ctx, before, surveyTimeout, message{Seal: term})
	next := a.home().draft()
	self := present[a.cfg.Self.Name]
	if self == nil || self.Process != a.process || next.term() >= term || !force && !next.hasMajority(present.has) {
		return errors.New("too few nodes agreed")
	}
	if next.term() > 0 {
		next.Invited = nil // they may come from a restored disk, and "waypoint region add" repeats its own
		next.Issued += skippedIDs
		for _, g := range next.Groups {
			for _, replica := range g {
				last := int(max(replica.Holder.Grant, replica.Next.Grant))
				next.GrantFloor = max(next.GrantFloor, uint16(min(last+skippedGrants, math.MaxUint16)))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(present)) {
		next.admit(present[name].Node)
	}
	next.Version, next.Voters = uint64(term)<<termShift, []Voter{{self.Voter, self.Name}}
	for v, ok := next.nominee(present); ok; v, ok = next.nominee(present) {
		next.Voters = append(next.Voters, v)
	}
	a.mu.Lock()
	a.adopt(next)
	c := a.raftGroup
	a.mu.Unlock()
	if c == nil || c.id != self.Voter {
		return errors.New("another node is bootstrapping one")
	}
	a.cfg.Log.Info("bootstrapping a Raft group", "term", term, "voters", next.VoterNames(), "present", len(present), "forced", force)
	var voters []address
	for _, v := range next.Voters[1:] {
		voters = append(voters, present[v.Name].address())
	}
	a.tell(ctx, voters)
	return c.bootstrap(next.Voters)
}

// seal ends this node's part in any Raft group, and in any bootstrapping of a lower
// term. The caller holds mu.
func (a *Agent) seal(term uint32) error {
	if term <= a.promised {
		return fmt.Errorf("term %d is promised already", a.promised)
	}
	a.promised = term
	a.leaveRaftGroup()
	return nil
}

// nominee picks one more voter, in a zone that has none, if the Raft group has room.
func (s *State) nominee(present Present) (Voter, bool) {
	if len(s.Voters) >= topology.Replicas {
		return Voter{}, false
	}
	zones := map[string]bool{}
	for _, v := range s.Voters {
		m, _ := s.Member(v.Name)
		zones[m.Zone] = true
	}
	for _, n := range s.Nodes {
		if r := present[n.Name]; r != nil && !r.Sitting && !zones[n.Zone] && !slices.Contains(s.Draining, n.ID) {
			return Voter{r.Voter, n.Name}, true
		}
	}
	return Voter{}, false
}
