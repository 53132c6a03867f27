package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/runtime/door"
	"github.com/waypoint-cache/waypoint/internal/runtime/doorway"
	"github.com/waypoint-cache/waypoint/internal/runtime/heap"
	"github.com/waypoint-cache/waypoint/internal/server"
	"github.com/waypoint-cache/waypoint/internal/shared/threads"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/transport/relay"
)

// doorMemory stands in for a node's memory limit, in proportion to which clients' buffers are bounded.
const doorMemory = 4 << 30

func (c *RelayConfig) listenAsDoor(addresses *Config) (endpoint, error) {
	switch {
	case !slab.CanShare:
		return endpoint{}, errors.New("--door: only Linux lets a relay read its nodes' memory")
	case c.MaxClients < 1:
		return endpoint{}, fmt.Errorf("--max-clients: %d is not at least 1", c.MaxClients)
	case c.Keys == "" && (c.PlainClients || len(c.TLSName) > 0):
		return endpoint{}, errors.New("--plain-clients and --tls-name need --keys")
	}
	return addresses.listen(portSettings{flag: "door", addr: c.Door, advertiseFlag: "door"})
}

// runWithDoor runs a relay that also serves clients. It goes on relaying until those have their answers.
func (c *RelayConfig) runWithDoor(ctx context.Context, relayed relay.Config, clients endpoint, keys *secure.Ring) error {
	nodes, err := listenPrivately(doorway.Socket(c.Socket))
	if err != nil {
		return fmt.Errorf("--socket: %w", err)
	}
	settings := server.Config{MaxClients: c.MaxClients, MemoryLimit: doorMemory, Log: relayed.Log}
	if keys != nil {
		if settings.Users = keys.Users; !c.PlainClients {
			settings.TLS = keys.ClientTLS
		}
	}
	defer runtime.KeepAlive(heap.Ballast(minHeapBytes, 0))
	front := server.New(settings)
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	d := door.New(life, door.Config{
		Nodes: nodes, Port: relayed.Port, Addr: relayed.Addr, MemoryLimit: doorMemory, HangUp: front.HangUp, Log: relayed.Log,
	})
	go d.Run()
	go func() {
		defer end()
		front.Listen(clients.Listener.(*net.TCPListener))
		select {
		case <-d.CanServe():
			front.Attach(d, observe.New(observe.Source{Status: d.Status, Map: d.Map}))
			relayed.Log.Info("the door is open", "addr", clients.advertised)
		case <-ctx.Done():
		}
		<-ctx.Done()
		front.Close(stopGrace)
	}()
	relayed.Door = d
	return relay.Run(life, relayed)
}

// nodeNice is the nice value of a node behind a door. Every call waits for doors, and few for any one node.
const nodeNice = 5

func (d *daemon) giveWayToDoor() {
	if err := threads.GiveWay(nodeNice); err != nil {
		d.log.Debug("cannot give way to the door", "error", err)
	}
}
