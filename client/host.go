package client

import (
	"cmp"
	"maps"
	"slices"
)

// hostEntries says which server of the nearest machine takes each group's keys.
//
// If each took any key, each would forward to every replica set, and a packet that leaves
// the machine would carry about one command. So a replica on the machine takes its own
// keys, and the other replica sets are dealt out, in the same way by every client.
//
// It is nil if the nearest server has its machine to itself. It is nil too if that machine
// holds every shard, since nothing is then forwarded off it.
func hostEntries(nearest *server, groups map[string][]*server) map[string]*server {
	entries := map[string]*server{}
	// The groups of a replica set list it in different orders, so its first address names it.
	elsewhere := map[string][]string{}
	var here []*server
	for name, replicas := range groups {
		if at := slices.IndexFunc(replicas, nearest.sharesHost); at >= 0 {
			entries[name], here = replicas[at], append(here, replicas[at])
		} else if len(replicas) > 0 {
			set := slices.MinFunc(replicas, byAddr).addr
			elsewhere[set] = append(elsewhere[set], name)
		}
	}
	slices.SortFunc(here, byAddr)
	if here = slices.Compact(here); len(here) < 2 || len(elsewhere) == 0 {
		return nil
	}
	for i, set := range slices.Sorted(maps.Keys(elsewhere)) {
		for _, name := range elsewhere[set] {
			entries[name] = here[i%len(here)]
		}
	}
	return entries
}

func byAddr(a, b *server) int { return cmp.Compare(a.addr, b.addr) }
