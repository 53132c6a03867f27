package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// Each recorder also acts as stock clients do that publish, subscribe and track keys.

const (
	// A publisher's bulletins take turns among so many channels.
	bulletinChannels = 3
	// patientPings are answered over more time than a node may take to invalidate a key or close its connection.
	patientPings, betweenPings = 600, 10 * time.Millisecond
)

// listened is what they were told.
type listened struct {
	// Subscriptions has what each connection heard.
	Subscriptions [][]bulletin
	// Tracked counts the writes of a tracked key that were invalidated, and Kept those that never were.
	Tracked, Kept int
}

// bulletin is a message, which its publisher has sent after setting a key of the same numbers.
// A publisher ends at its first failure.
type bulletin struct {
	Publisher, Number int
	// Read says that a plain read of that key followed, at any node of the region, and Missed that it found no value.
	Read, Missed bool `json:",omitempty"`
}

func (r *recorder) bulletinKey(b *bulletin) string {
	return r.name(fmt.Sprint("b", b.Publisher, ".", b.Number))
}

func (r *recorder) listen() (l listened) {
	var all sync.WaitGroup
	all.Go(func() { r.untilTheEnd(r.publishBulletins) })
	all.Go(func() {
		r.untilTheEnd(func(conn *rawresp.Conn) { l.Subscriptions = append(l.Subscriptions, r.subscribe(conn)) })
	})
	all.Go(func() { r.untilTheEnd(func(conn *rawresp.Conn) { r.track(conn, &l) }) })
	all.Wait()
	return l
}

// untilTheEnd uses one connection after another, to the region's nodes.
func (r *recorder) untilTheEnd(use func(*rawresp.Conn)) {
	for ; r.running(); time.Sleep(50 * time.Millisecond) {
		if conn, err := r.pool.Dial(r.cluster.Nodes[r.choose(r.near)].Addr, nearWait); err == nil {
			use(conn)
			conn.Close()
		}
	}
}

func succeeds(v resp.Value, err error) bool { return err == nil && v.Kind != resp.Error }

// atAnyNode makes a plain call in the region.
func (r *recorder) atAnyNode(words ...string) (resp.Value, bool) {
	conn, err := r.pool.Dial(r.cluster.Nodes[r.choose(r.near)].Addr, nearWait)
	if err != nil {
		return resp.Value{}, false
	}
	defer conn.Close()
	v, err := conn.Do(nearWait, words...)
	return v, succeeds(v, err)
}

func (r *recorder) publishBulletins(conn *rawresp.Conn) {
	for b := (bulletin{Publisher: int(r.next(&r.sessions))}); r.running(); b.Number++ {
		channel, text := r.name(fmt.Sprint("c", b.Number%bulletinChannels)), fmt.Sprint(b.Publisher, b.Number)
		if !succeeds(conn.Do(nearWait, "SET", r.bulletinKey(&b), "v")) || !succeeds(conn.Do(nearWait, "PUBLISH", channel, text)) {
			return
		}
		time.Sleep(time.Duration(rand.IntN(4)*rand.IntN(20)) * time.Millisecond)
	}
}

// subscribe stays for as long as its connection does.
func (r *recorder) subscribe(conn *rawresp.Conn) (heard []bulletin) {
	words := []string{"PSUBSCRIBE", r.name("c*")}
	if rand.IntN(3) > 0 {
		words = []string{"SUBSCRIBE"}
		for i := range bulletinChannels {
			words = append(words, r.name(fmt.Sprint("c", i)))
		}
	}
	const patience = 10 * time.Second
	for v, err := conn.Do(patience, words...); succeeds(v, err) && r.running(); v, err = conn.Replies.Read() {
		var b bulletin
		if _, err := fmt.Sscan(string(v.Elems[len(v.Elems)-1].Text), &b.Publisher, &b.Number); err != nil {
			continue // it confirms a subscription
		}
		if rand.IntN(4) == 0 {
			v, b.Read = r.atAnyNode("GET", r.bulletinKey(&b))
			b.Missed = b.Read && v.Kind == resp.Null
		}
		heard = append(heard, b)
		_ = conn.SetDeadline(time.Now().Add(patience)) // it fails only if reading will
	}
	return heard
}

// track reads a key, has another connection write it, and awaits the invalidation.
func (r *recorder) track(conn *rawresp.Conn, l *listened) {
	const patience = 10 * time.Second
	if !succeeds(conn.Do(patience, "HELLO", "3")) || !succeeds(conn.Do(patience, "CLIENT", "TRACKING", "ON")) {
		return
	}
	// ask reports whether an invalidation came before the reply.
	ask := func(words ...string) (invalidated, ok bool) {
		v, err := conn.Do(patience, words...)
		for ; err == nil && v.Kind == resp.Push; v, err = conn.Replies.Read() {
			invalidated = true
		}
		return invalidated, succeeds(v, err)
	}
	for n := 0; r.running(); n++ {
		key := r.name(fmt.Sprint("t", r.Index, ".", n/2)) // every other one is new to the node
		_, ok := ask("GET", key)
		if _, written := r.atAnyNode("SET", key, strconv.Itoa(n)); !ok || !written {
			return
		}
		for pings, invalidated := 0, false; !invalidated; pings++ {
			if pings == patientPings {
				l.Kept++
				return
			}
			time.Sleep(betweenPings)
			if invalidated, ok = ask("PING"); !ok {
				return
			}
		}
		l.Tracked++
	}
}

func (r *run) checkListeners() {
	for _, p := range [...]promise{messagesInOrder, messagesFresh, invalidated} {
		r.verdict[p].moot = true
	}
	checked := func(p promise) {
		r.verdict[p].moot = false
		r.count(p)
	}
	for _, rec := range r.records {
		for _, heard := range rec.Listened.Subscriptions {
			last, lastOfChannel := map[int]int{}, map[[2]int]int{}
			for _, b := range heard {
				channel := [2]int{b.Publisher, b.Number % bulletinChannels}
				before, some := last[b.Publisher]
				beforeInChannel, someInChannel := lastOfChannel[channel]
				if checked(messagesInOrder); some && b.Number <= before || someInChannel && b.Number != beforeInChannel+bulletinChannels {
					r.fail(messagesInOrder, fmt.Sprintf("recorder %d heard publisher %d's message %d after %d, and in its channel after %d", rec.Index, b.Publisher, b.Number, before, beforeInChannel))
				}
				if last[b.Publisher], lastOfChannel[channel] = b.Number, b.Number; b.Read {
					checked(messagesFresh)
				}
				if b.Missed {
					r.fail(messagesFresh, fmt.Sprintf("recorder %d heard publisher %d's message %d, and then missed its key", rec.Index, b.Publisher, b.Number))
				}
			}
		}
		for range rec.Listened.Tracked + rec.Listened.Kept {
			checked(invalidated)
		}
		for range rec.Listened.Kept {
			r.fail(invalidated, fmt.Sprintf("recorder %d's node went on answering, and never invalidated a key that was written", rec.Index))
		}
	}
}
