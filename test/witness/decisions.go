package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// Shoppers are the sessions that make decisions. A tally is a counter or a cart, which
// only grows. Each addition is told the new size, which gives its place in the key's order.
const (
	shoppers = 12
	// All recorders turn to new tallies, and to a new seat, at these intervals.
	talliesLast, seatLasts = 30 * second, second / 2
	leaseTerm              = second
	// copiesKept is how many of its additions a shopper may send again.
	copiesKept = 32
	// shopRow begins the keys that need a home. Until an operator gives it one, the shoppers try again.
	shopRow = "shop:"
)

// tally has the commands for one type of value.
type tally struct {
	name string
	// add is followed by the item, in a cart. Only a cart has items.
	add, size, items []string
}

// twinned is a counter that one decision keeps equal to a second key. Its name is their hash tag.
const twinned = "{twins}"

var tallies = []tally{
	{"counter", []string{"INCR"}, []string{"GET"}, nil},
	{"field", []string{"HINCRBY", "n", "1"}, []string{"HGET", "n"}, nil},
	{"list", []string{"RPUSH"}, []string{"LLEN"}, []string{"LRANGE", "0", "-1"}},
	{"set", []string{"EVAL", "redis.call('SADD', KEYS[1], ARGV[1]) return redis.call('SCARD', KEYS[1])"}, []string{"SCARD"}, []string{"SMEMBERS"}},
	// The first items of these are padded, so that three give them pages.
	{"ranks", []string{"EVAL", padding("ZCARD") + "redis.call('ZADD', KEYS[1], ARGV[1] % 97, pad .. ARGV[1]) return n + 1"}, []string{"ZCARD"}, []string{"ZRANGE", "0", "-1"}},
	{"roster", []string{"EVAL", padding("HLEN") + "redis.call('HSET', KEYS[1], ARGV[1], pad) return n + 1"}, []string{"HLEN"}, []string{"HKEYS"}},
	{twinned, []string{"EVAL", "redis.call('INCR', KEYS[2]) return redis.call('INCR', KEYS[1])"}, []string{"GET"}, nil},
}

// padding returns Lua that sets n to a collection's size, and pad to some zeros.
func padding(size string) string {
	return "local n = redis.call('" + size + "', KEYS[1]) local pad = ('0'):rep(n < 3 and 3000 or 50) "
}

type shopper struct {
	*session
	used map[string]tally
	sent []sentAddition
}

type sentAddition struct {
	*Call
	words []string
}

// shop runs the shoppers until the load ends, and returns the tallies that they added to.
func (r *recorder) shop() map[string]tally {
	var all []*shopper
	var work sync.WaitGroup
	for range shoppers {
		s := &shopper{session: r.newSession().roam(), used: map[string]tally{}}
		all = append(all, s)
		work.Go(func() {
			for ; s.running(); time.Sleep(s.pause(1)) {
				s.step()
			}
		})
	}
	work.Wait()
	used := map[string]tally{}
	for _, s := range all {
		maps.Copy(used, s.used)
	}
	return used
}

func (s *shopper) step() {
	sc, t := s.anyScope(), pick(tallies)
	key := sc.key(fmt.Sprint(shopRow, t.name, int64(s.now()/talliesLast)))
	switch n := rand.IntN(100); {
	case n < 38:
		s.add(key, t)
	case n < 40:
		s.countInPipeline(everywhere.key(fmt.Sprint(shopRow, tallies[0].name, int64(s.now()/talliesLast))))
	case n < 45:
		s.handOver(everywhere.key(fmt.Sprint(shopRow, "baton", s.next(&s.calls))))
	case n < 55 && len(s.sent) > 0:
		s.repeat(pick(s.sent))
	case n < 62:
		s.decide(s.begin(look, key), t.size...)
	case n < 75:
		s.browse(key, t)
	case n < 78:
		s.holdAmidWrites(sc.key(fmt.Sprint(shopRow, "berth", s.next(&s.calls))))
	case n < 81:
		s.holdAfterGivingUp(sc.key(fmt.Sprint(shopRow, "berth", s.next(&s.calls))))
	case n < 93:
		s.holdSeat(sc.key(fmt.Sprint(shopRow, "seat", int64(s.now()/seatLasts))))
	default:
		c := s.begin(lease, sc.key(shopRow+"lease"))
		s.decide(c, "SET", fmt.Sprint(c.ID), "NX", "GET", "PX", fmt.Sprint(int64(leaseTerm/1000)))
	}
}

// abroad returns a branch in any region, which soon gives up, so that a cut does not stop the session.
func (s *session) abroad() *session {
	branch, region := *s, pick(s.cluster.Regions())
	branch.nodes, branch.tries = s.nodesWhere(func(n clusterfile.Node) bool { return n.Region == region }), 2
	return &branch
}

// A tally's note is an ordinary key with a size that it has had. It is homed. An item's
// is free, and is written before the item is added.
func noteKey(tally string) string { return tally + ":note" }

func itemKey(cart string, item ref) string {
	return fmt.Sprint(strings.Replace(cart, shopRow, "item:", 1), ":", item)
}

func (s *shopper) add(key string, t tally) {
	c, command := s.begin(addition, key), t.add
	if t.items != nil {
		if !s.jot(itemKey(key, c.ID), 1) {
			return
		}
		c.After, command = s.after, append(slices.Clone(command), fmt.Sprint(c.ID))
	}
	if t.name == twinned {
		command = slices.Concat([]string{"WITH", "1", s.name(twinKey(key))}, command)
		defer s.compareTwins(key)
	}
	s.used[key] = t
	s.sent = append(s.sent[max(0, len(s.sent)-copiesKept):], sentAddition{c, s.decide(c, command...)})
	if c.answered() {
		s.abroad().inspect(peek, key, t.size...)
		s.jot(noteKey(key), c.Number)
	}
}

func (s *session) jot(key string, n int64) (answered bool) {
	c := s.begin(note, key)
	s.send(c, 0, "WP.SET", s.name(key), fmt.Sprint(n), s.tokenToSend(), "ID", rawresp.NewID(0))
	return c.answered()
}

func (s *shopper) repeat(a sentAddition) {
	if s.now()-a.began() < idLife/2 {
		c := s.begin(repetition, a.Keys...)
		c.After = []ref{a.ID}
		s.abroad().ask(c, a.words...)
	}
}

// browse has a new session learn of a decision from a write, and of a write from a decision.
func (s *shopper) browse(key string, t tally) {
	b := s.newSession().roam().abroad()
	b.ask(b.begin(hearsay, key), "WP.GET", s.name(noteKey(key)), b.tokenToSend())
	b.inspect(peek, key, t.size...)
	if t.items == nil {
		return
	}
	if items := b.inspect(inventory, key, t.items...).Items; len(items) > 0 {
		b.abroad().inspect(lookUp, itemKey(key, slices.Max(items)), "EXISTS")
	}
}

// holdSeat keeps one seat in four for good.
func (s *shopper) holdSeat(key string) {
	c := s.begin(hold, key)
	s.decide(c, "SET", fmt.Sprint(c.ID), "NX", "GET")
	if c.answered() && c.Number == 0 && rand.IntN(4) > 0 {
		s.decide(s.begin(release, key), "DELIFEQ", fmt.Sprint(c.ID))
	}
}

// takeStock reads each tally in its home, and then in every region.
func (r *recorder) takeStock(used map[string]tally) {
	var work sync.WaitGroup
	for key, t := range used {
		work.Go(func() {
			s := r.newSession().roam()
			s.deadline = r.now() + 30*second
			s.decide(s.begin(look, key), t.size...)
			for _, region := range r.cluster.Regions() {
				for _, s.nodes = range r.someZones(region) {
					if s.inspect(peek, key, t.size...); t.items != nil {
						s.inspect(inventory, key, t.items...)
					}
				}
			}
		})
	}
	work.Wait()
}

// decide returns the words that it has sent.
func (s *session) decide(c *Call, command ...string) []string {
	words := append([]string{"WP.DO", s.name(c.Keys[0]), s.tokenToSend(), "ID", rawresp.NewID(0)}, command...)
	s.ask(c, words...)
	return words
}

func (s *session) inspect(k kind, key string, command ...string) *Call {
	return s.ask(s.begin(k, key), append([]string{"WP.READ", s.name(key), s.tokenToSend()}, command...)...)
}

// ask is send for a reply of a token and then a number, nil or a list of numbers.
func (s *session) ask(c *Call, words ...string) *Call {
	reply := s.retry(c, words)
	if c.answered() && len(reply.Elems) == 2 {
		c.Tries[len(c.Tries)-1].Outcome = c.takeNumbers(reply.Elems[1])
	}
	s.conclude(c, 1, reply)
	return c
}

func (c *Call) takeNumbers(v resp.Value) (outcome string) {
	var err error
	switch v.Kind {
	case resp.Null:
	case resp.Error:
		return string(v.Text)
	case resp.Int:
		c.Number = v.Int
	case resp.Array:
		c.Number = int64(len(v.Elems))
		for _, e := range v.Elems {
			item, _ := strconv.ParseInt(string(e.Text), 10, 64) // nobody has added 0
			c.Items = append(c.Items, ref(item))
		}
	default:
		c.Number, err = strconv.ParseInt(string(v.Text), 10, 64)
	}
	if err != nil {
		return malformed
	}
	return ""
}
