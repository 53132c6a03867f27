package transfer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

// A decided row cannot be a fill, so no ticket makes it lose to the writes that it does not reflect. WATCH does.

// rowFinder returns the row for a key that is being watched, or nil for none. The token covers what WATCH has seen.
type rowFinder func(token string) (*Row, error)

// putAll stores rows whatever their keys have. A plain PUT would wait for the one before it, so these carry
// a token. It covers the lane's earlier rows, which would otherwise replace a decision that had missed them.
func (l *Loader) putAll(ctx context.Context, r *region, rows []*Row) error {
	if len(rows) == 0 {
		return nil
	}
	var commands [][]string
	for _, row := range rows {
		put, err := l.putCommand(ctx, r, row)
		if err != nil {
			return err
		}
		commands = append(commands, append([]string{"WP.DO", row.Key, r.session(), "ID", "*", "PUT"}, put[2:]...))
	}
	done, err := r.decideAll(ctx, commands)
	l.count(Totals{Cached: done})
	return err
}

// decideAll sends some WP.DOs of PUT, and returns how many were answered.
func (r *region) decideAll(ctx context.Context, commands [][]string) (int, error) {
	replies, err := r.doAll(ctx, commands)
	for i, reply := range replies {
		results, err := reply.ToArray()
		if err == nil && len(results) == 2 {
			err = results[1].Error()
		}
		if err != nil {
			return 0, fmt.Errorf("PUT %.100q at %s: %w", commands[i][1], r.addr(), err)
		}
	}
	return len(replies), err
}

// putIfUnchanged stores the row that find gives, unless the key is written meanwhile. It leaves the counting to its caller.
func (l *Loader) putIfUnchanged(ctx context.Context, r *region, key string, find rowFinder, options ...string) (Totals, error) {
	for giveUp := time.Now().Add(patience); ; r.moveOn() {
		done, err := l.tryToPut(ctx, r, key, find, options)
		if err == nil {
			return done, nil
		}
		if final(err) || time.Now().After(giveUp) || !ctxtime.Sleep(ctx, retryPause) {
			return Totals{}, fmt.Errorf("PUT %.100q at %s: %w", key, r.addr(), err)
		}
	}
}

func (l *Loader) tryToPut(whole context.Context, r *region, key string, find rowFinder, options []string) (Totals, error) {
	ctx, cancel := context.WithTimeout(whole, callTimeout)
	defer cancel()
	if err := r.connect(ctx); err != nil {
		return Totals{}, err
	}
	conn, release := r.conn.Dedicate() // which does not redial, and so cannot lose the WATCH
	defer release()
	b := conn.B()
	replies := conn.DoMulti(ctx, b.Watch().Key(key).Build(), b.Arbitrary("WP.TOKEN").Build())
	token, err := replies[1].ToString()
	if err = cmp.Or(replies[0].Error(), err); err != nil {
		return Totals{}, err
	}
	row, err := find(token)
	if err != nil || row == nil || l.expired(row) {
		var left Totals
		if row != nil {
			left.Expired++
		}
		return left, cmp.Or(err, conn.Do(ctx, b.Unwatch().Build()).Error())
	}
	stager := &region{opts: r.opts, wrote: r.wrote} // it may turn to other nodes, and r must keep the WATCH
	defer stager.hangUp()
	put, err := l.putCommand(whole, stager, row, options...)
	ctx, cancel = context.WithTimeout(whole, callTimeout)
	defer cancel()
	if err != nil {
		return Totals{}, cmp.Or(err, conn.Do(ctx, b.Unwatch().Build()).Error())
	}
	results, err := conn.DoMulti(ctx, b.Multi().Build(), b.Arbitrary(put...).Build(), b.Exec().Build())[2].ToArray()
	if err == nil && len(results) == 1 {
		err = results[0].Error()
	}
	if valkey.IsValkeyNil(err) {
		return Totals{Skipped: 1}, nil
	}
	return Totals{Cached: 1}, err
}
