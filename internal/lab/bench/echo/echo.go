// Package echo is a server that only answers. It keeps nothing and asks nobody, but its
// replies have the shape and size of a node's. The benchmark's figures against it are the
// floor that the machines, the client and the generator set for any server.
package echo

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Server stands in for one node of a cluster.
type Server struct {
	Cluster *clusterfile.File
	Node    clusterfile.Node
	// ValueBytes is the mean size of the values that it makes up.
	ValueBytes int
}

// Serve answers l's connections until ctx ends, and closes them and l.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	var conns sync.WaitGroup
	defer conns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { l.Close() })
	for {
		conn, err := l.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		conns.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			s.converse(conn)
		})
	}
}

// converse answers all the commands of each read in one write, until the connection fails.
func (s *Server) converse(conn net.Conn) {
	const readBytes = 64 << 10
	var (
		a       = newAnswerer(s)
		in, out []byte
		args    [][]byte
	)
	for {
		in = slices.Grow(in, readBytes)
		n, err := conn.Read(in[len(in):cap(in)])
		if err != nil {
			return
		}
		rest := in[:len(in)+n]
		for a.tick(); ; rest = rest[n:] {
			if args, n, err = resp.ParseCommand(rest, args); err != nil {
				return
			} else if n == 0 {
				break
			} else if len(args) > 0 {
				out = a.answer(out, args)
			}
		}
		if _, err := conn.Write(out); err != nil {
			return
		}
		in, out = append(in[:0], rest...), out[:0]
	}
}

// appendSlots answers CLUSTER SLOTS with as many groups as a real region has shards. A
// group's replicas are far apart in the list of nodes, and so on different machines.
func (s *Server) appendSlots(out []byte) []byte {
	addrs := s.Cluster.Addrs(s.Node.Region)
	groups, replicas := clusterfile.DefaultShards(len(addrs)), min(topology.Replicas, len(addrs))
	out = resp.AppendArray(out, groups)
	for g := range groups {
		out = resp.AppendArray(out, 2+replicas)
		out = resp.AppendInt(resp.AppendInt(out, int64(g*keyspace.Slots/groups)), int64((g+1)*keyspace.Slots/groups-1))
		for r := range replicas {
			host, digits, _ := net.SplitHostPort(addrs[(g+r*len(addrs)/replicas)%len(addrs)])
			port, _ := strconv.ParseInt(digits, 10, 64)
			out = resp.AppendInt(resp.AppendBulk(resp.AppendArray(out, 2), host), port)
		}
	}
	return out
}
