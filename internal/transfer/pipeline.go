package transfer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// doAll is do for commands that are sent together, and may be sent again. STALE or WRONGTYPE is left in its reply.
func (r *region) doAll(ctx context.Context, commands [][]string) ([]valkey.ValkeyResult, error) {
	replies := make([]valkey.ValkeyResult, len(commands))
	unanswered := make([]int, len(commands))
	for i := range unanswered {
		unanswered[i] = i
	}
	for giveUp := time.Now().Add(patience); len(unanswered) > 0; r.moveOn() {
		var err error
		if unanswered, err = r.askAll(ctx, commands, unanswered, replies); err == nil {
			break
		}
		if final(err) || time.Now().After(giveUp) || !ctxtime.Sleep(ctx, retryPause) {
			words := commands[unanswered[0]]
			return nil, fmt.Errorf("%s %.100q at %s: %w", words[0], words[min(1, len(words)-1)], r.addr(), err)
		}
	}
	return replies, nil
}

// askAll sends the commands at some places once. It returns the places of those that failed, and why the first did.
func (r *region) askAll(ctx context.Context, commands [][]string, places []int, replies []valkey.ValkeyResult) (failed []int, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := r.connect(ctx); err != nil {
		return places, err
	}
	built := make([]valkey.Completed, len(places))
	for i, at := range places {
		built[i] = r.build(commands[at])
	}
	for i, reply := range r.conn.DoMulti(ctx, built...) {
		switch refused := reply.Error(); {
		case refused == nil || stale(refused) || refusedAs(refused, "WRONGTYPE"):
			replies[places[i]] = reply
		case final(refused):
			return places[i:], refused
		default:
			failed, err = append(failed, places[i]), cmp.Or(err, refused)
		}
	}
	return failed, err
}

// writeAll is doAll for writes, which it adds to r.wrote. WP.TOKEN covers the plain ones, and each of the others has its own token.
func (r *region) writeAll(ctx context.Context, commands [][]string) ([]valkey.ValkeyResult, error) {
	replies, err := r.doAll(ctx, append(commands, []string{"WP.TOKEN"}))
	if err != nil {
		return nil, err
	}
	for i := range replies {
		if covers, err := tokenIn(replies[i].ToMessage()); err == nil {
			r.wrote.Merge(&covers)
		}
	}
	return replies[:len(commands)], nil
}

// session returns a token that covers what writeAll has written.
func (r *region) session() string { return onlyOrdering(r.wrote) }

// onlyOrdering returns a token that puts a write after another's past. No row was made from the values
// there, so it leaves out Values, which would end the fallback of the row's readers.
func onlyOrdering(t token.Token) string {
	if t.Values = false; t.Cluster == 0 {
		return token.New
	}
	return t.String()
}
