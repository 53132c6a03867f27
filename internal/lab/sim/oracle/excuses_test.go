package oracle

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// retime has a session give key 0, whose value is write n, a deadline.
func (s *story) retime(p *Past, n int, deadline stamp.Time) {
	i := s.Retime(0, deadline, p)
	s.Retimings[i].Target, s.Retimings[i].Writes = n, len(s.Writes)
	p.Retimed.Add(i)
}

// judge has a session read key 0.
func (s *story) judge(p *Past, got int, r Read) {
	r.Keys, r.Got, r.End = []int{0}, []int{got}, *s.now()
	r.End.Retimed = p.Retimed
	if s.err == nil {
		s.err = s.Check(&r, p)
	}
}

func until(deadline stamp.Time) Read { return Read{Expires: []stamp.Time{deadline}} }

func afterRestore(atRisk ...int) Read {
	r := Read{AfterRestore: true}
	for _, n := range atRisk {
		r.Revived.Add(n)
	}
	return r
}

func TestExcusesAreNoWiderThanTheirReasons(t *testing.T) {
	for _, c := range []struct {
		name, want string
		tell       func(s *story, a, b *Past)
	}{
		{"a value that a stranger extended returns", "", func(s *story, a, b *Past) {
			n := s.write(a, Write{TTL: 10})
			s.retime(b, n, 99)
			s.clock = 20
			s.judge(a, Miss, Read{})
			s.judge(a, n, until(99))
		}},
		{"a fill of the expired value ends its extension", "", func(s *story, a, b *Past) {
			n := s.write(a, Write{TTL: 10})
			s.retime(a, n, 99)
			s.clock = 20
			s.write(b, Write{Fill: s.now()})
			s.judge(a, Miss, Read{})
		}},
		{"a fill from before the expiry does not", "false miss", func(s *story, a, b *Past) {
			n := s.write(a, Write{TTL: 10})
			s.retime(a, n, 99)
			s.write(b, Write{Fill: s.now()})
			s.clock = 20
			s.judge(a, Miss, Read{})
		}},
		{"it returns without the extension", "returned", func(s *story, a, b *Past) {
			n := s.write(a, Write{TTL: 10})
			s.retime(b, n, 99)
			s.clock = 20
			s.judge(a, Miss, Read{})
			s.judge(a, n, until(10))
		}},
		{"it returns by an extension that its miss followed", "returned", func(s *story, a, _ *Past) {
			n := s.write(a, Write{})
			s.retime(a, n, 10)
			s.clock = 20
			s.judge(a, Miss, Read{})
			s.judge(a, n, until(10))
		}},
		{"a value expires in spite of the session's extension", "false miss", func(s *story, a, _ *Past) {
			n := s.write(a, Write{TTL: 10})
			s.retime(a, n, 15)
			s.retime(a, n, 99)
			s.clock = 20
			s.judge(a, Miss, Read{})
		}},
		{"a value is ended by another's deadline", "false miss", func(s *story, a, b *Past) {
			other := s.write(b, Write{})
			s.judge(a, other, Read{})
			s.write(a, Write{})
			s.retime(b, other, 10)
			s.clock = 20
			s.judge(a, Miss, Read{})
		}},
		{"a value returns that was seen to expire after a restore", "returned", func(s *story, a, _ *Past) {
			n := s.write(a, Write{TTL: 10})
			s.clock = 20
			s.judge(a, Miss, afterRestore(n))
			s.judge(a, n, afterRestore(n))
		}},
		{"a value returns that no destroyed write had ended", "returned", func(s *story, a, b *Past) {
			n := s.write(a, Write{TTL: 10})
			s.clock = 20
			s.judge(a, Miss, Read{})
			b.Merge(a)
			s.judge(b, n, afterRestore(n))
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := &story{History: New(1)}
			c.tell(s, &Past{}, &Past{})
			if (s.err == nil) != (c.want == "") || s.err != nil && !strings.Contains(s.err.Error(), c.want) {
				t.Fatalf("got %v, want %q", s.err, c.want)
			}
		})
	}
}

func TestAFillTakesTheDeadlineOfAnotherOnlyIfItsMissDidNotCoverThat(t *testing.T) {
	for _, missedFirst := range []bool{false, true} {
		for _, covered := range []bool{false, true} {
			s, a, b := &story{History: New(1)}, &Past{}, &Past{}
			first := s.write(a, Write{Fill: s.now()})
			if !missedFirst {
				s.retime(a, first, 99)
			}
			missed := s.now()
			if !covered {
				missed.Uncovered.Add(first)
			}
			second := s.write(b, Write{Fill: missed})
			if missedFirst {
				s.retime(a, first, 99)
			}
			if retimed, err := s.CheckExpiry(second, 99, Set{}); err != nil || retimed == covered {
				t.Errorf("missed first %t, covered %t: explained %t, %v", missedFirst, covered, retimed, err)
			}
		}
	}
}
