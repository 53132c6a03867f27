package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// contact is a node that is in no map yet, or perhaps under an old address.
// Nodes that share nothing but a seed find each other as its contacts.
type contact struct {
	Region string        `json:"region"`
	Node   topology.Node `json:"node"`
	// Permitted is that of its Report.
	Permitted bool `json:"permitted,omitempty"`
	// Age stands in for heard between nodes, whose clocks differ.
	Age   time.Duration `json:"age"`
	heard time.Time
	// direct is set if the node itself called this one.
	direct bool
}

func (c contact) address() address { return addressOf(c.Region, c.Node) }

func (x address) compare(y address) int {
	return cmp.Or(cmp.Compare(x.Region, y.Region), cmp.Compare(x.Name, y.Name), cmp.Compare(x.PeerAddr, y.PeerAddr))
}

// remember needs mu held. Each hop adds to the age, so that a contact that is
// passed back and forth still expires.
func (a *Agent) remember(c contact) {
	c.heard = time.Now().Add(-c.Age)
	if c.heard.After(a.contacts[c.address()].heard) {
		a.contacts[c.address()] = c
	}
}

// allContacts needs mu held. The list is in order, and includes this node.
func (a *Agent) allContacts() []contact {
	a.remember(contact{Region: a.cfg.Region, Node: a.cfg.Self, Permitted: a.permitted()})
	maps.DeleteFunc(a.contacts, func(_ address, c contact) bool { return time.Since(c.heard) > contactLife })
	list := slices.SortedFunc(maps.Values(a.contacts), func(x, y contact) int { return x.address().compare(y.address()) })
	for i := range list {
		list[i].Age = time.Since(list[i].heard) + tick
	}
	return list
}

// contactsFor returns what a node of a region needs: its neighbours, and the
// first node anywhere that may found the cluster. The caller holds mu.
func (a *Agent) contactsFor(region string) (list []contact) {
	founder := false
	for _, c := range a.allContacts() {
		if c.Region == region || c.Permitted && !founder {
			list = append(list, c)
		}
		founder = founder || c.Permitted
	}
	return list
}

// neighbours returns a region's contacts.
func (a *Agent) neighbours(region string) []contact {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(a.allContacts(), func(c contact) bool { return c.Region != region })
}

// lostMessage asks for a place among a peer's contacts. A node that others use
// as their seed also relays, so that seeds may form a chain.
func (a *Agent) lostMessage(wantContacts bool) message {
	a.mu.Lock()
	defer a.mu.Unlock()
	ask := message{Lost: true, WantContacts: wantContacts}
	if time.Since(a.calledAt) < contactLife {
		ask.WantContacts = true
		ask.Contacts = slices.DeleteFunc(a.allContacts(), func(c contact) bool { return !c.direct && c.Region != a.cfg.Region })
	}
	return ask
}
