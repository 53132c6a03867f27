package control

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// voteStream carries one voter's Raft connections. A Raft address is a voter's
// identity, which the caller sends first. So a node can move, and what is meant
// for a voter never reaches its successor.
type voteStream struct {
	agent  *Agent
	id     voterAddr
	conns  chan net.Conn
	ctx    context.Context // ends with the voter, and closes its connections
	cancel context.CancelFunc
}

// newVoteStream needs mu held.
func (a *Agent) newVoteStream() *voteStream {
	s := &voteStream{agent: a, id: voterAddr(a.voter), conns: make(chan net.Conn)}
	s.ctx, s.cancel = context.WithCancel(a.ctx)
	return s
}

func (a *Agent) acceptVotes() {
	for {
		conn, err := a.votes.Accept()
		if err != nil {
			return
		}
		a.tasks.Go(func() {
			if !a.handToVoter(conn) {
				conn.Close()
			}
		})
	}
}

func (a *Agent) handToVoter(conn net.Conn) bool {
	timeout := time.AfterFunc(callTimeout, func() { conn.Close() })
	defer timeout.Stop()
	var id [idBytes]byte
	if _, err := io.ReadFull(conn, id[:]); err != nil {
		return false
	}
	a.mu.Lock()
	c := a.raftGroup
	a.mu.Unlock()
	if c == nil || c.id != string(id[:]) {
		return false
	}
	select {
	case c.stream.conns <- c.stream.own(conn):
		return true
	case <-c.ended:
		return false
	}
}

// ownedConn is closed at the latest when its voter ends.
type ownedConn struct {
	net.Conn
	release func() bool
}

func (c ownedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

func (s *voteStream) own(conn net.Conn) net.Conn {
	return ownedConn{conn, context.AfterFunc(s.ctx, func() { conn.Close() })}
}

func (s *voteStream) Dial(to raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	home := s.agent.home()
	i := slices.IndexFunc(home.Voters, func(v Voter) bool { return v.ID == string(to) })
	if i < 0 {
		return nil, fmt.Errorf("%s is no voter", to)
	}
	m, _ := home.Member(home.Voters[i].Name)
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	conn, err := s.agent.cfg.Network.Dial(ctx, m.PeerAddr, kindRaft)
	if err != nil {
		return nil, err
	}
	conn = s.own(conn)
	if _, err := io.WriteString(conn, string(to)); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (s *voteStream) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (s *voteStream) Close() error {
	s.cancel()
	return nil
}

func (s *voteStream) Addr() net.Addr { return s.id }

type voterAddr string

func (voterAddr) Network() string  { return string(kindRaft) }
func (v voterAddr) String() string { return string(v) }
