package transfer

import (
	"context"
	"errors"
	"time"
)

// Clock tells the time by which deadlines are judged.
type Clock func() time.Time

// maxClockError is the most by which one wrong clock may move a TTL.
const maxClockError = 250 * time.Millisecond

// ClusterClock returns the time of the cluster at opts.Addrs. It is slow, if anything, by one reply's trip.
func ClusterClock(ctx context.Context, opts Region) (Clock, error) {
	r := &region{opts: opts}
	defer r.hangUp()
	reply, err := r.do(ctx, "TIME")
	if err != nil {
		return nil, err
	}
	answered := time.Now()
	parts, err := reply.AsIntSlice()
	if err != nil || len(parts) != 2 {
		return nil, errors.Join(errors.New("the reply to TIME is malformed"), err)
	}
	then := time.Unix(parts[0], parts[1]*int64(time.Microsecond))
	return func() time.Time { return then.Add(time.Since(answered)) }, nil
}
