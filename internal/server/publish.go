package server

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// To publish is to make a plain write; see keyspace/message.go. So a message joins a run of writes, or an
// atomic write. One that a decision makes is written after it.

// publisher numbers a connection's messages.
type publisher struct{ id, sent uint64 }

func (p *publisher) change(m keycmd.Message) gateway.Change {
	if p.sent++; p.id == 0 {
		p.id = rand.Uint64() | 1
	}
	return gateway.Change{Key: m.Key(p.id, p.sent), Value: m.Text, TTL: feed.MessageLife}
}

// queuePublish reads PUBLISH or SPUBLISH.
func (c *plainSession) queuePublish(args [][]byte) (queued, error) {
	m, err := keycmd.NewMessage(args[0], args[1], args[2])
	return queued{setVerb, []gateway.Change{c.publisher.change(m)}, keycmd.Lifetime{TTL: feed.MessageLife}}, err
}

func (q *queued) publishes() bool { return q.verb == setVerb && keyspace.IsMessage(q.changes[0].Key) }

func (c *plainSession) publish(args [][]byte) error {
	q, err := c.queuePublish(args)
	if err != nil {
		return err
	}
	return c.holdWrite(q)
}

// answer gives a decision's reply, once it has published the messages in that.
func (c *plainSession) answer(reply keycmd.Reply) {
	messages, reply := reply.TakeMessages()
	var changes []gateway.Change
	for _, m := range messages {
		changes = append(changes, c.publisher.change(m))
	}
	if err := c.publishInTurn(changes); err != nil {
		c.fail(fmt.Sprintf("ERR the changes were made, but their messages may not have been published: %v", err))
	} else {
		c.pipeline.answer(reply)
	}
}

func (c *plainSession) publishInTurn(messages []gateway.Change) error {
	if err := authorizeUse(c.user.Load(), keysOf(messages), false, true); err != nil {
		return err
	}
	for _, m := range messages {
		if _, err := c.write(new(setting(m.Key, m.Value, keycmd.Lifetime{TTL: m.TTL})), true); err != nil {
			return err
		}
	}
	return nil
}

// answerAround returns an answer for a transaction that was decided without its PUBLISHes.
func (c *plainSession) answerAround(queue []queued) func(keycmd.Reply) {
	if !slices.ContainsFunc(queue, func(q queued) bool { return q.publishes() }) {
		return c.answer
	}
	return func(reply keycmd.Reply) {
		rest, ran := reply.Elements()
		if !ran {
			c.answer(reply)
			return
		}
		whole := keycmd.Reply{}.Array(len(queue))
		for i := range queue {
			var own keycmd.Reply
			if q := &queue[i]; q.publishes() {
				channel, _, _, _ := keyspace.ParseMessageKey(string(q.changes[0].Key))
				own = own.Message(keycmd.Message{Channel: channel, Text: q.changes[0].Value}).Int(c.server.audience.count(q.changes[0].Key))
			} else {
				own, rest = rest.Cut()
			}
			whole = append(whole, own...)
		}
		c.answer(whole)
	}
}

// runKeyless answers a script that has no keys, and so can change nothing, but may publish.
func (c *plainSession) runKeyless(command []byte) error {
	call := keycmd.Call{Command: command, Now: c.host.Now()}
	return c.inRoom(func(room int) int {
		scriptTurns <- struct{}{}
		r := runners.Get().(*runner)
		reply, _, _ := r.Run(nil, call, keycmd.State{})
		runners.Put(r)
		<-scriptTurns
		if needs := reply.RESPBytes(); needs > room {
			return needs
		}
		c.answer(reply)
		return 0
	})
}

// channelOf returns the name that grants go by, if a key is a message's.
func channelOf(key []byte) (name []byte, isMessage bool) {
	if !keyspace.IsMessage(key) {
		return nil, false
	}
	channel, _, _, ok := keyspace.ParseMessageKey(string(key))
	return []byte(channel.Name), ok
}
