package control

import (
	"io"
	"sync"

	"github.com/hashicorp/raft"
)

// snapshots keeps Raft's newest complete snapshot in memory. The library's own
// store replaces its snapshot as soon as the next one begins, so a transfer that
// broke off would be listed, and sent on to other voters. Here each snapshot gets
// such a store to itself, which is published only when its sink is closed.
type snapshots struct {
	mu     sync.Mutex
	newest *raft.InmemSnapshotStore
	index  uint64 // of the last entry that newest covers
}

func newSnapshots() *snapshots { return &snapshots{newest: raft.NewInmemSnapshotStore()} }

func (s *snapshots) Create(
	version raft.SnapshotVersion, index, term uint64, voters raft.Configuration, votersIndex uint64, transport raft.Transport,
) (raft.SnapshotSink, error) {
	draft := raft.NewInmemSnapshotStore()
	sink, err := draft.Create(version, index, term, voters, votersIndex, transport)
	if err != nil {
		return nil, err
	}
	return &snapshotSink{SnapshotSink: sink, publish: func() { s.publish(draft, index) }}, nil
}

// publish ignores a snapshot that a later one has overtaken.
func (s *snapshots) publish(draft *raft.InmemSnapshotStore, index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if index >= s.index {
		s.newest, s.index = draft, index
	}
}

func (s *snapshots) published() *raft.InmemSnapshotStore {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest
}

func (s *snapshots) List() ([]*raft.SnapshotMeta, error) { return s.published().List() }

func (s *snapshots) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	return s.published().Open(id)
}

// snapshotSink publishes its snapshot on Close, unless Cancel came first.
type snapshotSink struct {
	raft.SnapshotSink
	publish func()
	ended   sync.Once
}

func (s *snapshotSink) Close() error {
	s.ended.Do(s.publish)
	return nil
}

func (s *snapshotSink) Cancel() error {
	s.ended.Do(func() {})
	return nil
}
