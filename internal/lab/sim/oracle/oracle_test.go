package oracle

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// story builds a history of two keys, and keeps its first error.
type story struct {
	*History
	clock stamp.Time
	err   error
}

func (s *story) write(p *Past, w Write) int {
	w.Past, w.Latest = *p, stamp.Never
	n := s.Issue(&w, Set{})
	s.Follow(p, n)
	return n
}

func (s *story) now() *Moment { return &Moment{Writes: len(s.Writes), Clock: s.clock} }

// read takes pairs of a key and what was got.
func (s *story) read(p *Past, pairs ...int) {
	r := Read{End: *s.now()}
	for i := 0; i < len(pairs); i += 2 {
		r.Keys, r.Got = append(r.Keys, pairs[i]), append(r.Got, pairs[i+1])
	}
	if s.err == nil {
		s.err = s.Check(&r, p)
	}
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		name, want string
		tell       func(s *story, a, b *Past)
	}{
		{"an old value for a stranger", "", func(s *story, a, b *Past) {
			old := s.write(a, Write{})
			s.write(a, Write{})
			s.read(b, 0, Miss)
			s.read(b, 0, old)
		}},
		{"an old value for its overwriter", "stale", func(s *story, a, _ *Past) {
			old := s.write(a, Write{})
			s.write(a, Write{})
			s.read(a, 0, old)
		}},
		{"a write without its dependency", "false miss", func(s *story, a, b *Past) {
			s.write(a, Write{})
			s.read(b, 1, s.write(a, Write{Key: 1}))
			s.read(b, 0, Miss)
		}},
		{"a torn snapshot", "stale", func(s *story, a, b *Past) {
			old := s.write(a, Write{})
			s.write(a, Write{})
			s.read(b, 0, old, 1, s.write(a, Write{Key: 1}))
		}},
		{"concurrent writes in both orders", "stale", func(s *story, a, b *Past) {
			x, y := s.write(a, Write{}), s.write(b, Write{})
			s.read(a, 0, y)
			s.read(b, 0, x)
		}},
		{"a delete without its dependency", "false miss", func(s *story, a, b *Past) {
			s.read(b, 0, s.write(a, Write{}))
			s.write(a, Write{Key: 1})
			s.write(a, Write{Delete: true})
			s.read(b, 0, Miss)
			s.read(b, 1, Miss)
		}},
		{"an early expiry", "false miss", func(s *story, a, _ *Past) {
			s.write(a, Write{TTL: 10})
			s.read(a, 0, Miss)
		}},
		{"an expired value that returns", "returned", func(s *story, a, _ *Past) {
			x := s.write(a, Write{TTL: 10})
			s.clock = 10
			s.read(a, 0, Miss)
			s.read(a, 0, x)
		}},
		{"a miss by deletes that prove to have lost", "hindsight", func(s *story, a, b *Past) {
			x := s.write(a, Write{})
			s.write(b, Write{Delete: true})
			s.write(b, Write{Delete: true})
			s.read(a, 0, Miss)
			s.read(b, 0, x)
		}},
		{"a fill after the delete that it saw", "", func(s *story, a, _ *Past) {
			s.write(a, Write{Delete: true})
			s.read(a, 0, s.write(a, Write{Fill: s.now()}))
		}},
		{"a fill that beats a later delete", "fill won", func(s *story, a, b *Past) {
			missed := s.now()
			s.write(b, Write{Delete: true})
			s.read(b, 0, s.write(a, Write{Fill: missed}))
		}},
		{"another key's value", "invented", func(s *story, a, _ *Past) {
			s.read(a, 1, s.write(a, Write{}))
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := &story{History: New(2)}
			c.tell(s, &Past{}, &Past{})
			if s.err == nil {
				s.err = s.Review()
			}
			if (s.err == nil) != (c.want == "") || s.err != nil && !strings.Contains(s.err.Error(), c.want) {
				t.Fatalf("got %v, want %q", s.err, c.want)
			}
		})
	}
}
