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
	writers                      = 256
	minValueBytes, maxValueBytes = 16, 1 << 19
	// patience keeps a write going through any job, so that every key's last one is known.
	patience = 50 * time.Second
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

// set begins a session, and so may be turned away while the cluster is busy.
func (k *keys) set(ctx context.Context, key string, value []byte, ttl time.Duration) error {
	for {
		err := k.cache.Set(client.WithSession(ctx, client.NewSession()), key, value, ttl)
		if !errors.Is(err, client.ErrBusy) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// each shares the numbers below end among the writers, for as long as more says so.
func each(ctx context.Context, next *atomic.Int64, end int, more func() bool, do func(ctx context.Context, n int) error) error {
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

func (k *keys) write(ctx context.Context, w int) error { return k.set(ctx, keyOf(w), k.valueOf(w), 0) }

func (k *keys) load(ctx context.Context) error {
	k.made.Store(int64(*keyCount))
	return each(ctx, new(atomic.Int64), *keyCount, always, k.write)
}

// overwrite goes on until the function that it returns is called.
func (k *keys) overwrite(ctx context.Context) (stop func() error) {
	var stopped atomic.Bool
	first, began, ended := int(k.made.Load()), time.Now(), make(chan error, 1)
	go func() {
		ended <- each(ctx, &k.made, math.MaxInt, func() bool { return !stopped.Load() }, func(ctx context.Context, w int) error {
			time.Sleep(time.Until(began.Add(time.Duration(w-first) * time.Second / time.Duration(*overwrites))))
			return k.write(ctx, w)
		})
	}()
	return func() error {
		stopped.Store(true)
		return <-ended
	}
}

// writeExpiring adds small values that all end at once.
func (k *keys) writeExpiring(ctx context.Context, count int, at time.Time) error {
	return each(ctx, new(atomic.Int64), count, always, func(ctx context.Context, n int) error {
		return k.set(ctx, fmt.Sprint("brief:", n), k.noise[n:][:100], max(time.Until(at), time.Millisecond))
	})
}

// check reads every key from one node's own replicas.
func (k *keys) check(ctx context.Context, at clusterfile.Node) error {
	const page = 64
	cache, err := client.Dial(ctx, client.Options{Addrs: []string{at.Addr}, Timeout: patience})
	if err != nil {
		return err
	}
	defer cache.Close()
	time.Sleep(2 * time.Second) // the writers' sessions are gone, so the node must have converged
	ctx, made := client.WithSession(ctx, client.NewSession()), int(k.made.Load())
	for first := made - *keyCount; first < made; first += page {
		var names []string
		for w := first; w < min(first+page, made); w++ {
			names = append(names, keyOf(w))
		}
		values, err := cache.MGet(ctx, names...)
		if err != nil {
			return err
		}
		for i, value := range values {
			if !bytes.Equal(value, k.valueOf(first+i)) {
				return fmt.Errorf("%s lacks the last write of %s", at.Name, names[i])
			}
		}
	}
	fmt.Printf("%s has the last write of all %d keys\n", at.Name, *keyCount)
	return nil
}
