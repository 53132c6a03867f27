package token

import (
	"bytes"
	"cmp"
	"slices"
)

// Dropped returns the tokens in text that their merge no longer speaks for. It keeps times
// apart across one restart, so only these can show that they are of a history which an
// earlier restart lost. Whoever takes the merge must check them too.
func (t *Token) Dropped(text []byte) (parts []Token) {
	if t.Previous == 0 || bytes.IndexByte(text, '.') < 0 {
		return nil
	}
	for one := range bytes.SplitSeq(text, []byte{'.'}) {
		var part Token
		if part.parseOne(one) != nil || part.Cluster != t.Cluster {
			continue
		}
		if t.drops(&part) {
			parts = append(parts, part)
		}
	}
	return parts
}

func (t *Token) drops(part *Token) bool {
	return part.Restart < t.Previous || part.Previous < t.Previous && part.Before.Max() != 0
}

// remnants stand for the dropped tokens of merges that no server of their cluster has seen.
// Each has just what such a server checks, and adds nothing to the merge that it stays joined to.
type remnants []Token

// merge is sum.Merge, but keeps a remnant of what that drops.
func (all *remnants) merge(sum, t *Token) {
	if sum.Restart == t.Restart && sum.Previous == t.Previous {
		sum.Merge(t)
		return
	}
	earlier := *sum
	sum.Merge(t)
	all.keep(sum, &earlier)
	all.keep(sum, t)
}

func (all *remnants) keep(sum, part *Token) {
	past := part.Past()
	if !sum.drops(part) || past.Max() == 0 && part.Before.Max() == 0 {
		return
	}
	r := Token{Cluster: part.Cluster, Era: part.Era, Now: part.Now, Restart: part.Restart, Previous: part.Previous, Before: part.Before}
	if part.Restart < sum.Previous {
		r.Cut = past
		sum.Cut.Merge(&past)
		sum.FoldPassed(&past)
	}
	at, found := slices.BinarySearchFunc(*all, r, func(a, b Token) int {
		return cmp.Or(cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.Restart, b.Restart), cmp.Compare(a.Previous, b.Previous), cmp.Compare(a.Era, b.Era))
	})
	if !found {
		*all = slices.Insert(*all, at, r)
	}
	(*all)[at].Merge(&r)
}

// makeRoom lists fewer recent writes, if that keeps t and so many more characters within the promised size.
func (t *Token) makeRoom(chars int) {
	shorter := *t
	for len(shorter.appendSealed(nil))+chars > encoding.EncodedLen(promisedBytes) {
		if shorter.nRecent == 0 {
			return
		}
		shorter.fold(1)
	}
	*t = shorter
}
