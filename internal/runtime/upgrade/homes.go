package upgrade

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

// Up to a58caa59, any key could be decided. With several regions, only a prefix that has a home now can.

const (
	mostSuggestions = 20
	// mostPrefixes bounds the memory of a survey. Keys with no colon could each bring one.
	mostPrefixes = 10_000
)

var (
	// ErrChooseHomes says that the operator must choose homes before the upgrade.
	ErrChooseHomes = errors.New("with several regions, this release makes decisions only under prefixes that have a home")
	// ErrUnfinished says that CheckHomes ran out of time before it found any decision.
	ErrUnfinished = errors.New("the journal is too long to tell in time whether the cluster has made decisions")
)

// CheckHomes gives ErrChooseHomes, with suggestions, if dir has yet to be converted, and its cluster has several regions
// and has used decisions. It changes nothing, and the journal may be open. It reads no further once ctx has ended.
func CheckHomes(ctx context.Context, dir string, cluster *topology.Map) error {
	live := 0
	for range cluster.LiveIn(topology.Everywhere) {
		live++
	}
	if _, untouched, err := wal.Outdated(dir); !untouched || live < 2 {
		return err
	}
	s := decisions{cluster: cluster, table: new(cluster.Scopes.Current()), writes: map[string]int{}}
	var in reader
	err := wal.Read(dir, func(batch []byte) error { return cmp.Or(ctx.Err(), in.eachFrame(batch, s.add)) })
	partly := ctx.Err() != nil && errors.Is(err, ctx.Err())
	switch {
	case err != nil && !partly:
		return err
	case s.found || len(s.table.Homes.List) > 0:
		return fmt.Errorf("%w.\n%s", ErrChooseHomes, s.advice(partly))
	case partly:
		return ErrUnfinished
	}
	return nil
}

// decisions is a survey of those in a journal.
type decisions struct {
	cluster *topology.Map
	table   *topology.Scopes
	found   bool
	// writes counts the decided records of each prefix that has no home.
	writes map[string]int
}

func (s *decisions) add(_ keyspace.Shard, frame any) {
	var entries []*mvcc.Entry
	switch m := frame.(type) {
	case *logged:
		entries = m.entries
	case *wire.State:
		entries = m.Entries
		for i := range m.Records {
			s.addRecord(m.Records[i].Key, &m.Records[i].Record)
		}
	}
	for _, e := range entries {
		s.addRecord(e.Key, &e.Record)
	}
}

func (s *decisions) addRecord(key []byte, r *mvcc.Record) {
	if keyspace.Reserved(key) {
		s.found = s.found || slices.ContainsFunc(decider.ProposalKeys[:], func(proposal []byte) bool { return bytes.Equal(key, proposal) })
		return
	}
	if !mvcc.Decided(r) {
		return
	}
	s.found = true
	set := s.table.Of(key)
	if slices.ContainsFunc(s.table.Homes.List, func(rule topology.Home) bool { return rule.Set == set && bytes.HasPrefix(key, []byte(rule.Prefix)) }) {
		return
	}
	if colon := bytes.IndexByte(key, ':'); colon >= 0 {
		key = key[:colon+1]
	}
	if prefix := key[:min(len(key), topology.MaxPrefixBytes)]; len(s.writes) < mostPrefixes || s.writes[string(prefix)] > 0 {
		s.writes[string(prefix)]++
	}
}

func (s *decisions) advice(partly bool) string {
	var b strings.Builder
	for _, rule := range s.table.Homes.List {
		fmt.Fprintf(&b, "This home stays: %s, in %s.\n", s.cluster.DescribeHome(rule), s.cluster.Names(1<<rule.Region))
	}
	prefixes := slices.SortedFunc(maps.Keys(s.writes), func(a, b string) int { return cmp.Or(s.writes[b]-s.writes[a], cmp.Compare(a, b)) })
	if len(prefixes) > 0 {
		b.WriteString("This node has decided keys under prefixes that have none. These commands keep them where they are decided now:\n")
	}
	for _, prefix := range prefixes[:min(len(prefixes), mostSuggestions)] {
		home := s.table.HomeOf([]byte(prefix), s.cluster).Region
		fmt.Fprintf(&b, "  waypoint home set %s %s\n", quoted(prefix), s.cluster.Names(1<<home))
	}
	if more := len(prefixes) - mostSuggestions; more > 0 {
		fmt.Fprintf(&b, "There are at least %d more, with fewer writes.\n", more)
	}
	if partly {
		b.WriteString("Only a part of the journal was read.\n")
	}
	b.WriteString("Nothing has been changed. Give a home to each prefix that your programs lock or count under, now or just after the upgrade. " +
		"Then upgrade with the setting homes-chosen")
	return b.String()
}

// quoted is for a shell. A client chose the prefix, so it may hold anything.
func quoted(prefix string) string {
	var b strings.Builder
	opening := "'"
	for _, c := range []byte(prefix) {
		if c < ' ' || c > '~' || c == '\'' || c == '\\' {
			opening = "$'"
			fmt.Fprintf(&b, `\x%02x`, c)
		} else {
			b.WriteByte(c)
		}
	}
	return opening + b.String() + "'"
}
