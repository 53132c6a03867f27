package control

import (
	"slices"

	"github.com/hashicorp/raft"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// tendVoters takes one step toward three running voters in three zones. A voter
// is listed in the draft before Raft hears of it, and until Raft has dropped it.
func (t *tenure) tendVoters(next *State, v view) error {
	group := t.raft.GetConfiguration()
	if err := group.Error(); err != nil {
		return err
	}
	suffrage := map[string]raft.ServerSuffrage{}
	voting, resign := 0, false
	for _, server := range group.Configuration().Servers {
		suffrage[string(server.ID)] = server.Suffrage
		if server.Suffrage == raft.Voter {
			voting++
		}
	}
	for i, voter := range next.Voters {
		id, r := raft.ServerID(voter.ID), v.present[voter.Name]
		vote, inGroup := suffrage[voter.ID]
		hasVote := inGroup && vote == raft.Voter
		gone := r != nil && r.Voter != voter.ID || v.silence[voter.Name] >= next.silentAfter()+idleTick
		switch {
		case gone || voting == topology.Replicas && next.canRelease(i, v.present):
			// The leader goes last, or two that drain would pass the lead back and forth.
			if voter.ID == t.id {
				resign = true
				continue
			}
			// One voter alone could carry on unseen behind a partition.
			if hasVote && voting <= 2 {
				continue
			}
			if inGroup {
				if err := t.await(t.raft.RemoveServer(id, 0, callTimeout)); err != nil {
					return err
				}
			}
			next.Voters = slices.Delete(next.Voters, i, i+1)
			t.poke()
			return nil
		case r == nil || hasVote:
		case !inGroup && r.Sitting:
			t.poke()
			return t.await(t.raft.AddNonvoter(id, raft.ServerAddress(id), 0, callTimeout))
		case inGroup && r.CaughtUp:
			t.poke()
			return t.await(t.raft.AddVoter(id, raft.ServerAddress(id), 0, callTimeout))
		}
	}
	if resign {
		return t.await(t.raft.LeadershipTransfer())
	}
	if voter, ok := next.nominee(v.present); ok {
		next.Voters = append(next.Voters, voter)
	}
	return nil
}

// canRelease reports whether a voter is draining, and another could take its place.
func (s *State) canRelease(i int, present Present) bool {
	if m, _ := s.Member(s.Voters[i].Name); !slices.Contains(s.Draining, m.ID) {
		return false
	}
	rest := s.draft()
	rest.Voters = slices.Delete(rest.Voters, i, i+1)
	_, ok := rest.nominee(present)
	return ok
}
