package node

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// A planned restart keeps the arenas. The node that stops writes a checkpoint which leaves out
// the records in them, and the next one replays that in place of its journal. It is then what a
// replay would have made it, an old replica, and starts in the same way.

// Kept is all that a node leaves to the next, beside its arenas and its journal.
type Kept struct {
	Node     topology.NodeID
	Arenas   []slab.Kept
	Replicas []replica.Kept
	// Checkpoint and Logs are frames.
	Checkpoint, Logs []byte
	// Evictions tells that the journal may have values which the stores lack.
	Evictions uint64
}

// The frames pass through memory, so they may take keptShare percent of the limit, or minKeptBytes.
const keptShare, minKeptBytes = 5, 4 << 20

var (
	errBacklog = errors.New("too much is in the node's logs, or waits on its disk")
	errCopying = errors.New("the node is part of the way through a large copy, or through its images")
)

// Keep ends the node. Take the journal before it, and once more afterwards unless it fails.
func (n *Node) Keep() (*Kept, error) {
	if n.measureMemory(); n.logBytes+n.CheckpointBytes()-n.env.Arenas.Bytes() > max(n.share(keptShare), minKeptBytes) {
		return nil, errBacklog
	}
	if slices.ContainsFunc(n.replicas, func(s *replica.Replica) bool { return !s.CanKeep() }) {
		return nil, errCopying
	}
	var head, rest, logs wire.Writer
	for content := range n.env.Packer.Dictionaries() {
		head.Put(0, &wire.Dictionary{Content: content})
	}
	for _, s := range n.replicas {
		s.KeepRest(&rest)
	}
	n.BeginCheckpoint()
	k := &Kept{Node: n.env.Self, Evictions: n.env.Counters.Evictions}
	k.Checkpoint = bytes.Join([][]byte{head.Take(), n.env.Journal.Take(), rest.Take()}, nil)
	n.BeginCheckpoint() // the next node must not vouch for more than a replay of its journal would
	for _, s := range n.replicas {
		k.Replicas = append(k.Replicas, s.Keep(&logs))
	}
	k.Logs = logs.Take()
	for _, a := range n.env.Arenas {
		kept, err := a.Keep()
		if err != nil {
			return nil, err
		}
		k.Arenas = append(k.Arenas, kept)
	}
	return k, nil
}

// Inherit takes the place of Replay, for a node whose first arenas are those that were kept.
// The caller must prove that its journal is just as that node left it.
func (n *Node) Inherit(k *Kept) error {
	if k.Node != n.env.Self || len(k.Arenas) > len(n.env.Arenas) {
		return errors.New("it is another node's")
	}
	for i := range k.Arenas {
		n.env.Arenas[i].Resume(&k.Arenas[i])
	}
	if n.env.Arenas.LiveBytes() > n.limit {
		return errors.New("it is over the memory limit")
	}
	// The node's own frames number the shards. Every table must then be back before any changes, as blocks may move.
	frames := k.Checkpoint
	for len(frames) > 0 {
		_, m, rest, err := n.reader.Next(frames)
		if err != nil {
			return err
		} else if !ofNoShard(m) {
			break
		}
		n.replayOwn(m)
		frames = rest
	}
	for i := range k.Replicas {
		if shard := k.Replicas[i].Shard; int(shard) >= len(n.replicaOf) {
			return fmt.Errorf("it has shard %d, and the cluster only %d shards", shard, len(n.replicaOf))
		}
		n.takeReplica(replica.Inherit(&n.env, &k.Replicas[i]))
	}
	n.env.Counters.Evictions = k.Evictions
	for n.Foresee(frames); len(frames) > 0; {
		var batch []byte
		batch, frames = wire.CutBatch(frames, maxBatchBytes)
		if err := n.Replay(batch); err != nil {
			return err
		}
	}
	for i := range k.Replicas {
		n.replicaOf[k.Replicas[i].Shard].Resume(&k.Replicas[i])
	}
	return n.resumeLogs(k.Logs)
}

func (n *Node) resumeLogs(frames []byte) error {
	for len(frames) > 0 {
		shard, m, rest, err := n.reader.Next(frames)
		if err != nil {
			return err
		}
		n.replicaOf[shard].ResumeLog(m.(*wire.Logged))
		frames = rest
	}
	return nil
}
