package server

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// The CLUSTER commands describe the node's own region in Redis Cluster's
// terms, so that clients go straight to a replica. It is only advice: any node
// takes any key.

// slotRange is slots with their replicas. Clients send to the first.
type slotRange struct {
	first, last int
	replicas    [topology.Replicas]topology.NodeID
}

// slotRanges lists a region's slots. The replicas of a replica set are equals, so each
// comes first for a third of the replica set's slots, unless it is down.
func slotRanges(m *topology.Map, self topology.NodeID, down map[topology.NodeID]bool) []slotRange {
	var replicaSets []slotRange
	for s := range keyspace.Shard(m.Shards) {
		var r slotRange
		r.first, r.last = s.SlotRange(m.Shards)
		for i, replica := range m.Group(self.Region(), s) {
			r.replicas[i] = replica.Holder.Node
			if r.replicas[i] == 0 {
				return nil
			}
		}
		if n := len(replicaSets); n > 0 && replicaSets[n-1].replicas == r.replicas {
			replicaSets[n-1].last = r.last
		} else {
			replicaSets = append(replicaSets, r)
		}
	}
	var ranges []slotRange
	for _, replicaSet := range replicaSets {
		size := replicaSet.last - replicaSet.first + 1
		for i := range topology.Replicas {
			r := slotRange{first: replicaSet.first + size*i/topology.Replicas, last: replicaSet.first + size*(i+1)/topology.Replicas - 1}
			copy(r.replicas[:], slices.Concat(replicaSet.replicas[i:], replicaSet.replicas[:i]))
			slices.SortStableFunc(r.replicas[:], func(a, b topology.NodeID) int { return cmp.Compare(bit(down[a]), bit(down[b])) })
			if r.first <= r.last {
				ranges = append(ranges, r)
			}
		}
	}
	return ranges
}

// region is what the CLUSTER commands report.
type region struct {
	*topology.Map
	self   topology.NodeID
	down   map[topology.NodeID]bool
	ranges []slotRange
	// cutOff says that this node can serve nothing. Its zone is then what is down.
	cutOff bool
}

func (r *region) nodeID(id topology.NodeID) string { return fmt.Sprintf("%08x%032x", r.Cluster, id) }

func (r *region) address(id topology.NodeID) (host string, port int) {
	n, _ := r.Node(id)
	host, portText, _ := net.SplitHostPort(n.Addr) // checked when the node joined
	port, _ = strconv.Atoi(portText)
	return host, port
}

// led returns the ranges in which a node comes first.
func (r *region) led(id topology.NodeID) []slotRange {
	return slices.DeleteFunc(slices.Clone(r.ranges), func(s slotRange) bool { return s.replicas[0] != id })
}

func (c *conn) cluster(args [][]byte) error {
	sub := args[1]
	if is(sub, "KEYSLOT") && len(args) == 3 {
		c.out = resp.AppendInt(c.out, int64(keyspace.Slot(args[2])))
		return nil
	}
	r := &region{Map: c.host.Map(), self: c.host.ID(), down: c.host.Absent(), cutOff: c.host.CutOff()}
	var nodes []topology.Node
	if own := r.Regions[r.self.Region()]; own != nil {
		nodes = own.Nodes
	}
	if r.cutOff {
		// Those that it cannot reach are the ones to send clients to.
		self, _ := r.Node(r.self)
		r.down = map[topology.NodeID]bool{}
		for _, n := range nodes {
			r.down[n.ID] = n.Zone == self.Zone
		}
	}
	r.ranges = slotRanges(r.Map, r.self, r.down)
	switch {
	case len(args) > 2:
		return unknownSubcommand(args)
	case is(sub, "SLOTS"):
		c.clusterSlots(r)
	case is(sub, "SHARDS"):
		c.clusterShards(r, nodes)
	case is(sub, "NODES"):
		c.out = c.version.AppendVerbatim(c.out, r.nodesText(nodes))
	case is(sub, "MYID"):
		c.out = resp.AppendBulk(c.out, r.nodeID(r.self))
	case is(sub, "INFO"):
		c.out = c.version.AppendVerbatim(c.out, r.infoText(nodes))
	default:
		return unknownSubcommand(args)
	}
	return nil
}

// infoText counts a slot as failed if this node cannot reach two of its replicas.
// The state fails only for the whole node, since clients then will not use it at all.
func (r *region) infoText(nodes []topology.Node) string {
	assigned, failed, leaders := 0, 0, map[topology.NodeID]bool{}
	for _, s := range r.ranges {
		leaders[s.replicas[0]] = true
		assigned += s.last - s.first + 1
		if r.cutOff || r.down[s.replicas[1]] { // those that are down come last
			failed += s.last - s.first + 1
		}
	}
	state := "ok"
	if assigned == 0 || r.cutOff {
		state = "fail"
	}
	return fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\ncluster_slots_pfail:0\r\n"+
		"cluster_slots_fail:%d\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\n", state, assigned, assigned-failed, failed, len(nodes), len(leaders))
}

func (c *conn) clusterSlots(r *region) {
	c.out = resp.AppendArray(c.out, len(r.ranges))
	for _, s := range r.ranges {
		replicas := s.replicas[:]
		if c.library == heedsHangUp {
			replicas = replicas[:1] // node-redis drops a node that it meets in two roles
		}
		c.out = resp.AppendInt(resp.AppendInt(resp.AppendArray(c.out, 2+len(replicas)), int64(s.first)), int64(s.last))
		for _, id := range replicas {
			host, port := r.address(id)
			c.out = resp.AppendInt(resp.AppendBulk(resp.AppendArray(c.out, 4), host), int64(port))
			n, _ := r.Node(id)
			c.out = c.appendFields(resp.AppendBulk(c.out, r.nodeID(id)), "availability-zone", n.Zone)
		}
	}
}

// clusterShards lists each node as the primary of the slots where it comes
// first. A node may be in only one of Redis's shards, so none has replicas.
func (c *conn) clusterShards(r *region, nodes []topology.Node) {
	var shards []byte
	count := 0
	for _, n := range nodes {
		led := r.led(n.ID)
		if len(led) == 0 {
			continue
		}
		slots := resp.AppendArray(nil, 2*len(led))
		for _, s := range led {
			slots = resp.AppendInt(resp.AppendInt(slots, int64(s.first)), int64(s.last))
		}
		host, port := r.address(n.ID)
		member := c.appendFields(resp.AppendArray(nil, 1), "id", r.nodeID(n.ID), "port", port, "ip", host, "endpoint", host,
			"role", "master", "replication-offset", 0, "health", "online")
		shards = c.appendFields(shards, "slots", encoded(slots), "nodes", encoded(member))
		count++
	}
	c.out = append(resp.AppendArray(c.out, count), shards...)
}

func (r *region) nodesText(nodes []topology.Node) string {
	var text strings.Builder
	for _, n := range nodes {
		led, flags, state := r.led(n.ID), "master", "connected"
		switch {
		case n.ID == r.self:
			flags = "myself,master"
		case r.down[n.ID]:
			flags, state = "master,fail?", "disconnected"
		case len(led) == 0:
			continue // tools warn of a primary without slots
		}
		host, port := r.address(n.ID)
		fmt.Fprintf(&text, "%s %s:%d@0 %s - 0 0 %d %s", r.nodeID(n.ID), host, port, flags, n.ID, state)
		for _, s := range led {
			fmt.Fprintf(&text, " %d-%d", s.first, s.last)
		}
		text.WriteByte('\n')
	}
	return text.String()
}
