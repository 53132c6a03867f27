package gateway

import "github.com/waypoint-cache/waypoint/internal/protocol/wire"

// A command is the state machine of one Op. It decides which rounds the Op takes, and the
// Gateway gets each round answered: it routes, hedges and keeps the deadline.
//
// To add one, give it a Kind, a row in kinds, and a file. Its type embeds basic, or look if it
// reads keys, or write if it also gives them a version, and so needs only start and next.
type command interface {
	// start begins the first round, and next follows each round whose parts have all answered.
	// Both must start a round, or end the Op, or have it begin again. Ending it clears the command.
	start(g *Gateway)
	next(g *Gateway)

	// check vets the Op's arguments, once.
	check(g *Gateway) error
	// vet may refuse a token that Admit has taken. Then admit returns nil if the command may
	// start, or else what it is refused with should its time run out first, or at once if that
	// is final. Both are called again at each tick while the Op is held.
	vet(g *Gateway) error
	admit(g *Gateway) (final bool, err error)
	// describe returns what a part asks, but for its ID and keys.
	describe(p *part) *wire.Request
	// absorb takes a part's answer. It keeps nothing of m.
	absorb(g *Gateway, p *part, m *wire.Reply)
	// retake stands in for next if some part was answered with wire.Raise.
	retake(g *Gateway)
	// end is told how the Op ends, and returns what its caller is told.
	end(g *Gateway, err error) error

	attach(op *Op)
}

// kinds has a row for each Kind.
var kinds = [kindCount]struct {
	// blank clears a command that has been used, or given nil makes one.
	blank  func(command) command
	traits trait
}{
	Get:       {blank[get], reads | someKeys},
	View:      {blank[view], reads | someKeys},
	Fetch:     {blank[fetch], someKeys},
	Scan:      {blank[scan], 0},
	Count:     {blank[count], 0},
	Set:       {blank[set], writes | oneKey},
	Del:       {blank[set], writes | oneKey | erases},
	Atomic:    {blank[atomic], writes | someKeys},
	Expire:    {blank[expire], writes | oneKey | undated},
	Fill:      {blank[fill], writes | oneKey | ticketed},
	Outbid:    {blank[outbid], someKeys | forWrites},
	Retain:    {blank[retain], 0},
	Sync:      {blank[barrier], 0},
	Pin:       {blank[pin], 0},
	Stamp:     {blank[stamping], 0},
	Decide:    {blank[decide], writes | someKeys | undated},
	Freeze:    {blank[freeze], 0},
	tallying:  {blank[polling], 0},
	finishing: {blank[finisher], 0},
	noticing:  {blank[notice], reads | someKeys},
	checking:  {blank[markSearch], 0},
	handing:   {blank[handover], 0},
}

// A trait is what the code that commands share needs to know of one.
type trait uint8

const (
	// reads and writes say which promises and deadlines it has.
	reads trait = 1 << iota
	writes
	// oneKey and someKeys say how many Keys it takes. Without either it makes its own parts.
	oneKey
	someKeys
	// erases says that it leaves its key without a value.
	erases
	// undated says that it applies to the value that it finds, and so is never dated by its arrival.
	undated
	// ticketed says that its version comes from a Ticket, and not from an ID.
	ticketed
	// forWrites says that it is the first round of several writes without IDs.
	forWrites
)

// is reports whether the Op has any of these traits.
func (op *Op) is(t trait) bool { return kinds[op.Kind].traits&t != 0 }

func blank[T any, P interface {
	*T
	command
}](used command) command {
	if used == nil {
		return P(new(T))
	}
	var zero T
	*used.(P) = zero
	return used
}

// maxSpare bounds the commands of each Kind that are kept, so that Ops need allocate none.
const maxSpare = 1 << 13

// bind gives the Op a blank command of its Kind.
func (g *Gateway) bind(op *Op) command {
	spare := &g.spare[op.Kind]
	if last := len(*spare) - 1; last >= 0 {
		op.command, *spare = (*spare)[last], (*spare)[:last]
	} else {
		op.command = kinds[op.Kind].blank(nil)
	}
	op.command.attach(op)
	return op.command
}

// unbind takes it back.
func (g *Gateway) unbind(op *Op) {
	if spare := &g.spare[op.Kind]; len(*spare) < maxSpare {
		*spare = append(*spare, kinds[op.Kind].blank(op.command))
	}
	op.command = nil
}

// basic has what a command does unless it says otherwise.
type basic struct{ *Op }

func (c *basic) attach(op *Op)                     { c.Op = op }
func (*basic) check(*Gateway) error                { return nil }
func (*basic) vet(*Gateway) error                  { return nil }
func (*basic) admit(*Gateway) (bool, error)        { return false, nil }
func (c *basic) describe(*part) *wire.Request      { return &c.request }
func (*basic) absorb(*Gateway, *part, *wire.Reply) {}
func (c *basic) retake(g *Gateway)                 { g.refuse(c.Op, g.timeout(c.Op)) }
func (*basic) end(_ *Gateway, err error) error     { return err }
