package sim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

var operatorSeeds = flag.Uint64("operator-seeds", 60, "how many series of operators' commands and losses to run")

// An operator changes homes, scopes and regions at random, and regions lose their data or die. Then:
//
//   - A hold is granted again only after a `home resume` that followed a loss.
//   - No hold is granted between an import and the next `home resume`.
//   - A call that is sent again gets its first reply. It gets BADID only if it is too old, or after a loss.
//   - A key is refused only if one of its homes has had a loss, or there has been an import, since the last `home resume`.
//   - The error and the status both say so.
func TestHaltsAndReceiptsFollowAKey(t *testing.T) {
	t.Parallel()
	for seed := range *operatorSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := &operator{world: newWorld(seed, Options{})}
			if err := o.tell(Disaster, []int{3, 3, 3}, homed(graceOf(second)), func(*world) { o.play() }).Err; err != nil {
				t.Fatalf("%v\nafter: %s", err, strings.Join(o.steps, "; "))
			}
		})
	}
}

type operator struct {
	*world
	seats []*watchedSeat
	// unresumed has a bit for each region that has had a loss since the last `home resume`.
	unresumed uint8
	// lost says that there has been a loss, and imported that an import has come since the last `home resume`.
	lost, imported bool
	steps          []string
}

// watchedSeat is the truth about a key.
type watchedSeat struct {
	key   []byte
	scope int
	// held says that it was granted. AtRisk says that a loss has followed, and waived that a `home resume` has followed that.
	held, atRisk, waived bool
	// homes has a bit for each that it has had since it was last decided.
	homes uint8
	// last is its latest call, which gave reply.
	last  gateway.Op
	reply []byte
}

const operatedScopes = 2

func (o *operator) play() {
	o.control.away = true
	for k := range operatedScopes {
		for _, name := range []string{"seat", "vip:seat"} {
			o.seats = append(o.seats, &watchedSeat{key: []byte(o.keys[k].prefix() + name), scope: k})
		}
	}
	o.seats = append(o.seats, &watchedSeat{key: seat, scope: -1})
	o.runFor(second)
	for range 10 {
		o.noteHomes()
		pick(o.dice, o.setHome, o.setHome, o.removeHome, o.changeScope, o.changeScope, o.loseData, o.loseRegion, o.retireRegion, o.beginImport, o.resume)()
		if o.noteHomes(); o.percent(70) {
			o.probe()
		}
	}
	o.resume()
	o.probe()
	panic(violation{}) // with no error: the usual last checks allow for the loss of only the last region
}

func (o *operator) step(format string, args ...any) {
	o.steps = append(o.steps, fmt.Sprintf(format, args...))
	o.logf("OPERATOR: "+format, args...)
}

func (o *operator) live() []stamp.Region {
	return slices.Collect(o.control.current.LiveIn(topology.Everywhere))
}

func (o *operator) noteHomes() {
	for _, s := range o.seats {
		s.homes |= 1 << o.homeOf(s.key)
	}
}

// someHome returns a live region, which is most often that of a seat.
func (o *operator) someHome() stamp.Region {
	if r := o.homeOf(pick(o.dice, o.seats...).key); o.control.current.Live(r) && o.percent(80) {
		return r
	}
	return pick(o.dice, o.live()...)
}

func (o *operator) somePrefix() string {
	prefix := o.keys[o.IntN(operatedScopes)].prefix()
	return pick(o.dice, "", prefix[:1], prefix, prefix, prefix+"vip:")
}

func (o *operator) setHome() {
	prefix, r := o.somePrefix(), pick(o.dice, o.live()...)
	if o.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: prefix, Region: r}) {
		o.step("home set %q %d", prefix, r)
	}
}

func (o *operator) removeHome() {
	if rules := o.scopes().Current().Homes.List; len(rules) > 0 {
		if prefix := pick(o.dice, rules...).Prefix; o.changeHomes(topology.HomeChange{Do: topology.RemoveHome, Prefix: prefix}) {
			o.step("home remove %q", prefix)
		}
	}
	for _, s := range o.seats { // a scope's keys are free once no rule of its own is left
		if !o.scopes().IsHomed(s.key, o.control.current) && s.scope >= 0 {
			o.rehome(o.keys[s.scope].prefix())
		}
	}
}

func (o *operator) rehome(prefix string) {
	for r := range o.control.current.LiveIn(o.scopes().Of([]byte(prefix))) {
		if o.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: prefix, Region: r}) {
			o.step("home set %q %d", prefix, r)
			return
		}
	}
}

func (o *operator) resume() {
	o.step("home resume")
	o.resumeDecisions()
	o.unresumed, o.imported = 0, false
	for _, s := range o.seats {
		s.waived = s.atRisk
	}
}

func (o *operator) beginImport() {
	if o.changeHomes(o.control.current.ImportHalt(o.highest)) {
		o.step("import")
		o.runFor(second)
		o.unresumed, o.imported = math.MaxUint8, true
	}
}

// changeScope first ends the holds that it can. The last calls then leave only receipts.
func (o *operator) changeScope() {
	k, set := o.IntN(operatedScopes), topology.Everywhere
	from := o.scopes().Regions(o.keys[k].prefix())
	if from == topology.Everywhere || o.percent(30) {
		for range 2 {
			set |= 1 << pick(o.dice, o.live()...)
		}
	}
	if set == from {
		return
	}
	o.step("scope %q %03b", o.keys[k].prefix(), set)
	seats := slices.DeleteFunc(slices.Clone(o.seats), func(s *watchedSeat) bool { return s.scope != k })
	for _, s := range seats {
		if s.held && o.call(s, o.entry(), "DELIFEQ", "held") == nil {
			s.held = false
		}
	}
	o.runFor(3 * second) // for the tombstones
	for _, s := range seats {
		_ = o.call(s, o.entry(), "SET", "held", "XX")
	}
	o.propose(k, set)
	o.awaitScopes()
	o.runFor(100 * ms)
	for _, s := range seats {
		o.resend(s)
	}
}

// grantUnheard cuts a region off, and has it grant the seats that it decides.
func (o *operator) grantUnheard(r stamp.Region) (mend func()) {
	o.runFor(second)
	mend = o.isolateRegion(int(r))
	for _, s := range o.seats {
		if o.homeOf(s.key) == r {
			_ = o.ask(s, o.regions[r][0])
		}
		s.atRisk = s.held
	}
	o.unresumed, o.lost = o.unresumed|1<<r, true
	return mend
}

func (o *operator) loseData() {
	r := o.someHome()
	o.step("%d loses its disks", r)
	mend := o.grantUnheard(r)
	restore(o.regions[r])
	o.rebuiltFrom = o.now
	o.destroyed(int(r), o.groups(int(r))[0])
	o.giveUp(int(r), o.groups(int(r))[0], o.regions[r])
	o.runFor(second)
	mend()
	startAll(o.regions[r])
	o.awaitReady()
	o.runFor(second)
}

func (o *operator) loseRegion() {
	if r := o.someHome(); len(o.live()) > 1 {
		o.step("%d is gone", r)
		o.grantUnheard(r)
		o.lostRegion |= 1 << r
		o.endRegion(r)
	}
}

func (o *operator) retireRegion() {
	r, m := o.someHome(), o.control.current
	if slices.ContainsFunc(m.Scopes.InUse(), func(set topology.RegionSet) bool { return set.Has(r) && !m.OpenBeside(set, r) }) {
		return
	}
	o.step("region retire %d", r)
	o.changeHomes(topology.HomeChange{Do: topology.VacateRegion, Region: r})
	o.edit(int(r), func(region *topology.Region) { region.Closed = true })
	o.runFor(2 * second)
	o.endRegion(r)
}

func (o *operator) endRegion(r stamp.Region) {
	for _, m := range o.regions[r] {
		m.keptDown = true
		m.stop(ms)
	}
	o.edit(int(r), func(region *topology.Region) {
		region.Retired, region.WoundDown, region.LossAccepted = true, region.Closed, true
	})
	o.runFor(2 * second)
}

func (o *operator) entry() *machine { return pick(o.dice, o.regions[pick(o.dice, o.live()...)]...) }

// call has a new call decided if it can, and otherwise returns the last error.
func (o *operator) call(s *watchedSeat, at *machine, words ...string) (err error) {
	if o.control.current.Abandoned(o.scopes().Of(s.key)) {
		return errAbandoned
	}
	for deadline := o.now + 2*second; o.now < deadline; o.runFor(50 * ms) {
		op := gateway.Op{Kind: gateway.Decide, Keys: [][]byte{s.key}, Value: keycmd.Command(words...), ID: stamp.Version{Time: at.clock(), Rand: o.Uint64()}}
		answer := o.send(at, op)
		for copies := 0; answer.Refused() && !halts(answer.Err) && copies < 5; copies++ {
			answer = o.send(at, op)
		}
		if err = answer.Err; err == nil {
			s.last, s.reply, s.homes = op, bytes.Clone(answer.Results[0].Value), 1<<o.homeOf(s.key)
		}
		if err == nil || halts(err) && o.unresumed != 0 {
			break
		}
	}
	return err
}

var errAbandoned = errors.New("the scope has no region")

func halts(err error) bool {
	return err != nil && strings.Contains(err.Error(), "waypoint home resume")
}

func (o *operator) send(at *machine, op gateway.Op) (answer *gateway.Op) {
	op.Done = func(done *gateway.Op) { answer = done }
	at.submit(&op)
	o.stepUntil("an answer", func() bool { return answer != nil })
	return answer
}

func (o *operator) ask(s *watchedSeat, at *machine) error {
	if err := o.call(s, at, "SET", "held", "NX"); err != nil {
		return err
	}
	if granted := string(keycmd.Reply(s.reply).Value().Text) == "OK"; granted && s.held && !s.waived {
		o.failf("granted twice: %s", s.key)
	}
	if o.imported {
		o.failf("decided after an import: %s", s.key)
	}
	s.held, s.atRisk, s.waived = true, false, false
	return nil
}

// resend repeats the last call of a seat. That is worth most once a later call has changed the seat.
func (o *operator) resend(s *watchedSeat) {
	last, reply := s.last, s.reply
	if reply == nil || o.percent(50) || o.ask(s, o.entry()) != nil {
		return
	}
	at := o.entry()
	if again := o.send(at, last); again.Err == nil && !bytes.Equal(again.Results[0].Value, reply) {
		o.failf("decided twice: %q of %s gave %q, and then %q", last.Value, s.key, reply, again.Results[0].Value)
	} else if errors.Is(again.Err, gateway.ErrBadID) && !o.lost && last.ID.Time > at.clock()-o.tuning.Grace+100*ms {
		o.failf("a resend of %q for %s got %v", last.Value, s.key, again.Err)
	}
}

func (o *operator) probe() {
	o.runFor(400 * ms)
	for _, s := range o.seats {
		switch err := o.ask(s, o.entry()); {
		case err == nil, errors.Is(err, errAbandoned):
		case !halts(err):
			o.failf("refused without saying why: %s: %v", s.key, err)
		case s.homes&o.unresumed == 0:
			o.failf("needless halt: %s: %v", s.key, err)
		case len(o.control.current.Halts()) == 0 && !slices.ContainsFunc(o.machines, (*machine).showsHalt):
			o.failf("no status tells of the halt of %s", s.key)
		}
	}
}

func (m *machine) showsHalt() bool { return m.running() && len(m.node.Status().Scopes.Halted) > 0 }
