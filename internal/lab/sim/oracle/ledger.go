package oracle

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
)

// A ledger is a key to which decisions only append, each a tag of its own. Its value then tells the order of
// all of them. So any number of calls can be judged without a search, and so can the causal past of each.

// MaxLedgers is the most that a run has, and TagBytes the size of a tag.
const (
	MaxLedgers = 3
	TagBytes   = 4
)

// Lengths has how many bytes of each ledger a causal past includes.
type Lengths [MaxLedgers]int

// Merge makes l the join of l and o.
func (l *Lengths) Merge(o Lengths) {
	for i := range l {
		l[i] = max(l[i], o[i])
	}
}

// Ledgers is what clients have been told of them all.
type Ledgers struct {
	appends []Append
	// at has, for each ledger, the number of the append that is known to end at each length.
	at [MaxLedgers]map[int]int
	// told is how long decisions have said that they are.
	told Lengths
}

// Append is one call that adds a tag.
type Append struct {
	ledger int
	past   Lengths
	// end is its ledger's length just after it, once that is known.
	end int
	// follows and precedes pair an append that was given up with its session's next. Each is a number plus one, or zero.
	follows, precedes int
}

// Issue returns the number and the tag of a new append.
func (l *Ledgers) Issue(ledger int, past Lengths) (number int, tag string) {
	l.appends = append(l.appends, Append{ledger: ledger, past: past})
	return len(l.appends) - 1, fmt.Sprintf("t%0*x", TagBytes-1, len(l.appends)-1)
}

// GiveUp says that an append's session went on to another without its answer. If it is made at all, it must come first.
func (l *Ledgers) GiveUp(number, next int) {
	l.appends[number].precedes, l.appends[next].follows = next+1, number+1
}

// Told returns the length that any decision which begins now must find.
func (l *Ledgers) Told(ledger int) int { return l.told[ledger] }

// Appended takes the reply to an append that had to find a length, and adds it to a session's past.
func (l *Ledgers) Appended(number, end, least int, past *Lengths) error {
	a := &l.appends[number]
	if least = max(least, a.past[a.ledger]); end < least+TagBytes {
		return fmt.Errorf("lost decision: append %x ended at %d, but its ledger had %d bytes before", number, end, least)
	}
	l.told[a.ledger] = max(l.told[a.ledger], end)
	return l.place(number, end, past)
}

// Read takes a value that had to have a length, and adds it to a session's past. Decided says that it is a decision's reply.
func (l *Ledgers) Read(ledger int, value []byte, least int, decided bool, past *Lengths) error {
	if least = max(least, past[ledger]); len(value) < least {
		return fmt.Errorf("stale: ledger %d was read with %d bytes, and had to have %d", ledger, len(value), least)
	}
	if decided {
		l.told[ledger] = max(l.told[ledger], len(value))
	}
	numbers, err := l.Parse(ledger, value)
	for i := 0; i < len(numbers) && err == nil; i++ {
		err = l.place(numbers[i], (i+1)*TagBytes, past)
	}
	return err
}

// Parse returns the appends that a value has, or an error if it has any twice, or one that nobody made.
func (l *Ledgers) Parse(ledger int, value []byte) (numbers []int, err error) {
	seen := make([]bool, len(l.appends))
	for tag := range slices.Chunk(value, TagBytes) {
		n, err := strconv.ParseUint(string(tag[1:]), 16, 16)
		if err != nil || int(n) >= len(l.appends) || l.appends[n].ledger != ledger {
			return nil, fmt.Errorf("invented: ledger %d has %q", ledger, tag)
		}
		if seen[n] {
			return nil, fmt.Errorf("decided twice: ledger %d has %q again", ledger, tag)
		}
		seen[n], numbers = true, append(numbers, int(n))
	}
	return numbers, nil
}

func (l *Ledgers) place(number, end int, past *Lengths) error {
	a := &l.appends[number]
	if l.at[a.ledger] == nil {
		l.at[a.ledger] = map[int]int{}
	}
	if a.end != 0 && a.end != end {
		return fmt.Errorf("decided twice: append %x ends at %d and at %d", number, a.end, end)
	}
	if other, taken := l.at[a.ledger][end]; taken && other != number {
		return fmt.Errorf("two histories: appends %x and %x both end at %d", other, number, end)
	}
	a.end, l.at[a.ledger][end] = end, number
	if a.follows != 0 && l.appends[a.follows-1].end > end || a.precedes != 0 && cmp.Or(l.appends[a.precedes-1].end, end) < end {
		return fmt.Errorf("out of order: an append that was given up lies after its session's next, and one of them is %x", number)
	}
	past.Merge(a.past)
	past[a.ledger] = max(past[a.ledger], end)
	return nil
}
