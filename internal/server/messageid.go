package server

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A queue may deliver a message twice, and the second handler's session differs from the
// first's. An ordinary ID would then give another version, since that lies above the
// session's token. So a message's ID, <unix microseconds>+<step>@<the message's token>, fixes
// the version by itself. The write still depends on the whole past of its session.

// maxStep keeps a message's writes within the millisecond in which it was sent.
const maxStep = 999

var errMessageID = errors.New("ERR a message's ID is <unix microseconds>+<step from 0 to 999>@<the message's token>")

// parseMessageID gives r the version that a message's ID names, but for its contentHash.
func (c *conn) parseMessageID(r *request, when, tokenText []byte) error {
	sentText, stepText, _ := bytes.Cut(when, []byte{'+'})
	sent, okSent := resp.ParseInt(sentText)
	step, okStep := resp.ParseInt(stepText)
	if !okSent || sent <= 0 || stamp.Time(sent) >= stamp.Never/2 || !okStep || step < 0 || step > maxStep {
		return errMessageID
	}
	sender, _, err := token.ParseFor(c.host.Map().Cluster, append([]byte(token.Among), tokenText...))
	if err != nil {
		return badToken(err)
	}
	base := max(stamp.Time(sent), sender.Now+1)
	message := keyspace.Hash(fmt.Appendf(nil, "%d@%d", sent, sender.Now))
	r.ID, r.FixedVersion = stamp.Version{Time: base + stamp.Time(step), Rand: message}, true
	return nil
}

// contentHash completes a message's ID. Two handlers may write
// different values under one ID, and replicas must never hold those under one version.
// An atomic write adds the hash of its own changes.
func contentHash(r *request) uint64 {
	hash := keyspace.Hash(r.Value)
	for _, field := range []uint64{uint64(r.Kind), uint64(r.TTL), uint64(r.Revision)} {
		hash = hash*0x9e3779b97f4a7c15 + field<<8
	}
	return hash
}
