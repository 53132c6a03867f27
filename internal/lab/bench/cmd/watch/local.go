package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

var (
	keyCount = flag.Int("keys", 10_000, "how many local reads, with a Zipf distribution")
	hop      = flag.Duration("hop", 30*time.Millisecond, "how long after a write its token reaches local's readers")
)

const (
	// Each task imports the latest token, and makes so many reads.
	readsPerTask = 10
	valueBytes   = 100
	// readers is enough to keep the cores busy while some wait for a server.
	readers = 64
)

// handed is the writer's token after a step, which has set key step % keys to that number.
type handed struct {
	token string
	step  int
}

// least returns the last step of a key up to h.
func (h *handed) least(key int) int { return h.step - (h.step-key)%*keyCount }

// local checks every read against the token that its task began with.
func local(ctx context.Context) error {
	opts := client.Options{Addrs: []string{*writer}, TLS: pool.TLS, Password: pool.Password}
	writing, writerErr := client.Dial(ctx, opts)
	opts.Addrs, opts.Local.Prefixes = []string{*nodes}, []string{*prefix}
	reading, err := client.Dial(ctx, opts)
	if err = errors.Join(writerErr, err); err != nil {
		return err
	}
	keys, session := make([]string, *keyCount), client.NewSession()
	for i := range keys {
		keys[i] = fmt.Sprint(*prefix, i)
	}
	write := func(step int) error {
		value := binary.BigEndian.AppendUint64(make([]byte, valueBytes-8), uint64(step))
		return writing.Set(client.WithSession(context.Background(), session), keys[step%len(keys)], value, time.Hour)
	}
	step := 0
	for ; step < len(keys) && err == nil; step++ {
		err = write(step)
	}
	var latest atomic.Pointer[handed]
	var old atomic.Int64
	var all sync.WaitGroup
	var failures [readers]error
	latest.Store(&handed{session.Export(), step - 1})
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), *span)
	defer cancel()
	for i := range failures {
		all.Go(func() { failures[i] = readCopies(ctx, reading, keys, &latest, &old) })
	}
	began := time.Now()
	for ; err == nil && ctx.Err() == nil; step++ {
		err = write(step)
		h := &handed{session.Export(), step}
		time.AfterFunc(*hop, func() { latest.Store(h) })
		time.Sleep(time.Until(began.Add(time.Duration(step-len(keys)) * time.Second / time.Duration(*rate))))
	}
	all.Wait()
	stats, took := reading.Stats(), time.Since(began).Seconds()
	fmt.Printf("%.0f hits and %.0f misses a second, beside %.0f writes; %d old values\n",
		float64(stats.LocalHits)/took, float64(stats.LocalMisses)/took, float64(step-len(keys))/took, old.Load())
	return errors.Join(append(failures[:], err)...)
}

func readCopies(ctx context.Context, cache *client.Client, keys []string, latest *atomic.Pointer[handed], old *atomic.Int64) error {
	dice := rand.New(rand.NewPCG(rand.Uint64(), 0))
	popular := rand.NewZipf(dice, 1.01, 1, uint64(len(keys)-1))
	for ctx.Err() == nil {
		h := latest.Load()
		session, err := client.Import(h.token)
		task := client.WithSession(context.Background(), session)
		for i := 0; i < readsPerTask && err == nil; i++ {
			key := int(popular.Uint64())
			if i == 0 { // the one that is likeliest to be old
				key = h.step % len(keys)
			}
			var value []byte
			if value, _, err = cache.Get(task, keys[key]); err == nil && (len(value) != valueBytes || int(binary.BigEndian.Uint64(value[valueBytes-8:])) < h.least(key)) {
				old.Add(1)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
