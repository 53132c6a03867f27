package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

const (
	writers                      = 512
	minValueBytes, maxValueBytes = 16, 1 << 19
	// patience keeps a write going through any job, so that every key's last one is known.
	patience = 50 * time.Second
	// Every second stored key has longTTL, which no run outlasts.
	longTTL = 24 * time.Hour
	// An hour has a write with briefTTL for every few overwrites. That is about the workload's five minutes, sped up as the hour is.
	overwritesForEachBrief, briefTTL = 3, 30 * time.Second
)

// keys makes numbered writes. Number w goes to key w modulo their count, and its value follows from w.
type keys struct {
	cache *client.Client
	noise []byte
	made  atomic.Int64
}

// dialKeys enters by the last node, since the jobs strike the first.
func dialKeys(ctx context.Context, nodes []clusterfile.Node) (*keys, error) {
	var addrs []string
	for _, n := range slices.Backward(nodes) {
		addrs = append(addrs, n.Addr)
	}
	cache, err := client.Dial(ctx, client.Options{Addrs: addrs, Timeout: patience, Routing: client.Direct})
	k := &keys{cache: cache, noise: make([]byte, 1<<24)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(k.noise) // it cannot fail
	return k, err
}

func keyOf(write int) string { return fmt.Sprint("stored:", 1e11+write%*keyCount) }

func (k *keys) valueOf(write int) []byte {
	hash := uint64(write+1) * 0x9e3779b97f4a7c15
	size := *valueBytes*3/4 + int(hash>>20)%(*valueBytes/2+1)
	return append(binary.BigEndian.AppendUint64(nil, uint64(write)), k.noise[hash>>41:][:size-8]...)
}

// unlessBusy makes a call in a new session, until that is not turned away.
func unlessBusy(ctx context.Context, call func(context.Context) error) error {
	for {
		if err := call(client.WithSession(ctx, client.NewSession())); !errors.Is(err, client.ErrBusy) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (k *keys) set(ctx context.Context, key string, value []byte, ttl time.Duration) error {
	return unlessBusy(ctx, func(ctx context.Context) error { return k.cache.Set(ctx, key, value, ttl) })
}

// each shares the numbers below end among the writers, for as long as more says so.
func each(ctx context.Context, end int, more func() bool, do func(ctx context.Context, n int) error) error {
	var next atomic.Int64
	all, ctx := errgroup.WithContext(ctx)
	for range writers {
		all.Go(func() (err error) {
			for err == nil && more() {
				n := int(next.Add(1) - 1)
				if n >= end {
					break
				}
				err = do(ctx, n)
			}
			return err
		})
	}
	return all.Wait()
}

func always() bool { return true }

func (k *keys) write(ctx context.Context, w int) error {
	return k.set(ctx, keyOf(w), k.valueOf(w), time.Duration(w%2)*longTTL)
}

func (k *keys) writeNext(ctx context.Context) error { return k.write(ctx, int(k.made.Add(1)-1)) }

func (k *keys) load(ctx context.Context) error {
	k.made.Store(int64(*keyCount))
	return each(ctx, *keyCount, always, k.write)
}

// keepDoing numbers its calls of do, and goes on until the function that it returns is called.
func keepDoing(ctx context.Context, do func(ctx context.Context, n int) error) (stop func() error) {
	var stopped atomic.Bool
	ended := make(chan error, 1)
	go func() { ended <- each(ctx, math.MaxInt, func() bool { return !stopped.Load() }, do) }()
	return func() error {
		stopped.Store(true)
		return <-ended
	}
}

// overwrite keeps to the rate, and flood to none.
func (k *keys) overwrite(ctx context.Context) (stop func() error) {
	began := time.Now()
	return keepDoing(ctx, func(ctx context.Context, n int) error {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(*overwrites))))
		return k.writeNext(ctx)
	})
}

func (k *keys) flood(ctx context.Context) (stop func() error) {
	return keepDoing(ctx, func(ctx context.Context, _ int) error { return k.writeNext(ctx) })
}

// churn makes so many overwrites, and writes that soon expire among them.
func (k *keys) churn(ctx context.Context, count int) error {
	first := k.made.Load()
	return each(ctx, count, always, func(ctx context.Context, n int) error {
		if err := k.writeNext(ctx); err != nil || n%overwritesForEachBrief != 0 {
			return err
		}
		return k.set(ctx, fmt.Sprint("brief:", first, ":", n), k.valueOf(n), briefTTL)
	})
}

// writeExpiring adds small values that all end at once.
func (k *keys) writeExpiring(ctx context.Context, count int, at time.Time) error {
	return each(ctx, count, always, func(ctx context.Context, n int) error {
		return k.set(ctx, fmt.Sprint("brief:", n), k.noise[n:][:100], max(time.Until(at), time.Millisecond))
	})
}

// check reads every key from one node's own replicas.
func (k *keys) check(ctx context.Context, at clusterfile.Node) error {
	const page = 16
	cache, err := client.Dial(ctx, client.Options{Addrs: []string{at.Addr}, Timeout: patience})
	if err != nil {
		return err
	}
	defer cache.Close()
	time.Sleep(2 * time.Second) // the writers' sessions are gone, so the node must have converged
	made := int(k.made.Load())
	err = each(ctx, (*keyCount+page-1)/page, always, func(ctx context.Context, n int) error {
		var names []string
		first := made - *keyCount + n*page
		for w := first; w < min(first+page, made); w++ {
			names = append(names, keyOf(w))
		}
		var values [][]byte
		err := unlessBusy(ctx, func(ctx context.Context) (err error) {
			values, err = cache.MGet(ctx, names...)
			return err
		})
		if err != nil {
			return err
		}
		for i, value := range values {
			if !bytes.Equal(value, k.valueOf(first+i)) {
				return fmt.Errorf("%s lacks the last write of %s", at.Name, names[i])
			}
		}
		return nil
	})
	if err == nil {
		fmt.Printf("%s has the last write of all %d keys\n", at.Name, *keyCount)
	}
	return err
}
