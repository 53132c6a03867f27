// Package clusterfile reads and writes cluster.json, which tells tools and
// tests where the nodes of a cluster are.
package clusterfile

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/waypoint-cache/waypoint/internal/storage/textfile"
)

// Name is the file's name in the directory of a dev cluster.
const Name = "cluster.json"

// Node is one server process.
type Node struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Zone   string `json:"zone"`
	// Addr is where clients reach the node, Peer where other nodes do, and HTTP
	// where it serves metrics and status.
	Addr string `json:"addr"`
	Peer string `json:"peer,omitempty"`
	HTTP string `json:"http,omitempty"`
	// PID is that of the node's latest process, or zero if it is on another machine.
	PID int    `json:"pid"`
	Dir string `json:"dir"`
	// State is kept for the nodes of a dev cluster.
	State State `json:"state,omitempty"`
}

// State is what a node's process is doing.
type State string

// The states of a process.
const (
	Running State = "running"
	Paused  State = "paused"
	Down    State = "down"
)

// File is the content of cluster.json.
type File struct {
	Nodes []Node `json:"nodes"`
	// RTTms holds the round trips between regions. Either order of a pair will do.
	RTTms map[string]map[string]float64 `json:"rtt_ms"`
}

// Read loads a cluster file.
func Read(path string) (*File, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("no cluster is described: %w", err)
	}
	var f File
	if err := json.Unmarshal(data, &f); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(f.Nodes) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", path)
	}
	return &f, nil
}

// Write replaces the file at path in one step, so that no reader sees half of it.
func (f *File) Write(path string) error {
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o644)
}

// RTT returns the round trip between two regions, or zero if none is given.
func (f *File) RTT(a, b string) time.Duration {
	return time.Duration(max(f.RTTms[a][b], f.RTTms[b][a]) * float64(time.Millisecond))
}

// Node looks a node up by its name.
func (f *File) Node(name string) (Node, bool) {
	if i := slices.IndexFunc(f.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return f.Nodes[i], true
	}
	return Node{}, false
}

// Regions returns the regions' names, in the order of their first nodes.
func (f *File) Regions() []string {
	var names []string
	for _, n := range f.Nodes {
		if !slices.Contains(names, n.Region) {
			names = append(names, n.Region)
		}
	}
	return names
}

// Addrs returns the client addresses of a region's nodes.
func (f *File) Addrs(region string) []string {
	var addrs []string
	for _, n := range f.Nodes {
		if n.Region == region {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}
