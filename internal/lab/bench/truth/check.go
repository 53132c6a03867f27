package truth

import "fmt"

// Kinds of wrong answer.
const (
	Stale     = "stale read"
	Torn      = "torn snapshot"
	FalseMiss = "stale read (false miss)"
	Undeleted = "deleted value returned"
	Corrupt   = "corrupt value"
)

// Wrong describes a wrong answer.
type Wrong struct {
	Kind, Detail string
}

// Class says who writes a key, and so what can be demanded of it.
type Class uint8

const (
	// Fare keys have one feed as their writer.
	Fare Class = iota
	// Own keys are written only by the session that reads them.
	Own
	// Shared keys are written by many sessions at once. Any of those writes may
	// win, so only the value's soundness and its presence are checked.
	Shared
)

// Expect is what a session knows of one of its Own or Shared keys.
type Expect struct {
	Step    uint32
	Present bool
}

// Read is one key of a read call, and its answer.
type Read struct {
	Key    string
	Fare   int    // for Fare keys
	Expect Expect // for Own and Shared keys
	Got    []byte // nil is a miss

	step  uint32
	Class Class
	// foreign says that another run wrote Got.
	foreign bool
	// Overlapped is set by Check if that run did so during this one. Its write may rightly beat ours.
	Overlapped bool
}

// Checker judges the answers of one run.
type Checker struct {
	Schedule
	Run uint32
	// Began is when the run did, like a Value's Written.
	Began uint32
	// Preloaded is how many fares were written by their feeds before step 1.
	Preloaded int
	// Forgetful is for a server that keeps nothing: its values need only be sound.
	Forgetful bool
}

// Check judges the answers to one call against the session's past, adds what
// they reveal to it, and returns the wrong ones. The keys of a snapshot must
// also agree with each other; otherwise they were read concurrently, and only
// what the session knew before the call binds them.
func (c *Checker) Check(past *Past, reads []Read, snapshot bool) []Wrong {
	var (
		wrong   []Wrong
		room    [32]Mark
		learned = Past(room[:0])
	)
	for i := range reads {
		r := &reads[i]
		r.step, r.foreign, r.Overlapped = 0, false, false
		if r.Got != nil {
			v, ok := Decode(learned, r.Key, r.Got)
			if !ok {
				wrong = append(wrong, Wrong{Corrupt, fmt.Sprintf("%s: %d bytes that nobody wrote to it", r.Key, len(r.Got))})
				continue
			}
			r.foreign = v.Run != c.Run
			r.Overlapped = r.foreign && v.Written >= c.Began
			if !r.foreign {
				r.step, learned = v.Step, v.Past
			}
		}
		if w, bad := c.judge(*past, r); bad {
			wrong = append(wrong, w)
		}
	}
	past.Add(learned...)
	if snapshot && wrong == nil {
		for i := range reads {
			if w, bad := c.judge(*past, &reads[i]); bad {
				wrong = append(wrong, Wrong{Torn, w.Detail})
			}
		}
	}
	return wrong
}

func (c *Checker) judge(past Past, r *Read) (Wrong, bool) {
	want := r.Expect
	if r.Class == Fare {
		seen := past.Step(c.Feed(r.Fare))
		want.Step = c.LastWrite(r.Fare, seen)
		want.Present = want.Step > 0 || seen > 0 && r.Fare < c.Preloaded
	}
	switch {
	case c.Forgetful:
	case r.Got == nil && want.Present:
		return Wrong{FalseMiss, fmt.Sprintf("%s: missing, but version %d is in the session's past", r.Key, want.Step)}, true
	case r.Got == nil, r.Overlapped && r.Class != Own:
		return Wrong{}, false
	case r.Class == Own && !want.Present:
		return Wrong{Undeleted, fmt.Sprintf("%s: got version %d after the session deleted it", r.Key, r.step)}, true
	case r.step < want.Step && r.foreign:
		return Wrong{Stale, fmt.Sprintf("%s: got a value written by another run before this one began, but this run's version %d is in the session's past", r.Key, want.Step)}, true
	case r.step < want.Step:
		return Wrong{Stale, fmt.Sprintf("%s: got version %d, but version %d is in the session's past", r.Key, r.step, want.Step)}, true
	}
	return Wrong{}, false
}
