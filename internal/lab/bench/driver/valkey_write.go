package driver

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/valkey-io/valkey-go"
)

// WAIT blocks its connection, so writes never share one with reads. It also
// makes the primary ask its replicas for an acknowledgement, so a lane sends all
// the writes that are waiting and one WAIT for them all.
const (
	lanes    = 2
	maxBatch = 512
)

type write struct {
	key   string
	value []byte
	ttl   time.Duration
	done  chan error
}

// primary sends writes to one node.
type primary struct {
	*Valkey
	addr  string
	queue chan *write
}

func (v *Valkey) newPrimary(addr string) *primary {
	p := &primary{v, addr, make(chan *write, maxBatch)}
	if v.pipelined {
		for range lanes {
			v.wg.Go(p.lane)
		}
	}
	return p
}

func (p *primary) put(ctx context.Context, w *write) error {
	w.done = make(chan error, 1)
	if !p.pipelined {
		p.send([]*write{w})
		return <-w.done
	}
	select {
	case p.queue <- w:
		return <-w.done
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *primary) lane() {
	var batch []*write
	for {
		select {
		case <-p.ctx.Done():
			return
		case w := <-p.queue:
			batch = append(batch[:0], w)
		}
		for more := true; more && len(batch) < maxBatch; {
			select {
			case w := <-p.queue:
				batch = append(batch, w)
			default:
				more = false
			}
		}
		p.send(batch)
	}
}

// send answers every write of the batch. The client gives a pipeline that holds
// WAIT a pooled connection to itself.
func (p *primary) send(batch []*write) {
	node := p.client.Nodes()[p.addr]
	if node == nil {
		for _, w := range batch {
			w.done <- fmt.Errorf("%w: %s has left the cluster", ErrRefused, p.addr)
		}
		return
	}
	commands := make(valkey.Commands, 0, len(batch)+1)
	for _, w := range batch {
		commands = append(commands, w.command(node.B()))
	}
	commands = append(commands, node.B().Wait().Numreplicas(1).Timeout(attemptTimeout.Milliseconds()).Build())
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	replies := node.DoMulti(ctx, commands...)
	replicas, err := replies[len(batch)].AsInt64()
	if err == nil && replicas < 1 {
		err = fmt.Errorf("%w: no replica acknowledged", ErrRefused)
	}
	for i, w := range batch {
		w.done <- classify(cmp.Or(replies[i].Error(), err))
	}
}

func (w *write) command(b valkey.Builder) valkey.Completed {
	if w.value == nil {
		return b.Del().Key(w.key).Build()
	}
	set := b.Set().Key(w.key).Value(valkey.BinaryString(w.value))
	if w.ttl > 0 {
		return set.Px(w.ttl).Build()
	}
	return set.Build()
}
