package decider

import (
	"bytes"
	"encoding/binary"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Each shard has these reserved keys for each region. None is as long as the key of a commit record.
const (
	// The claim has no value. Its version is the ballot.
	claimClass = 'c'
	// The proposal's version is its decider's ballot, plus a count.
	proposalClass = 'p'
	// Each open batch leaves its receipts under its number, with its time for a version.
	receiptsClass = 'r'
	// The release says that the region decides no more of the keys that it had given up by some epoch.
	releaseClass = 'x'
	// The notice says why a release has not come: it has the time of the loss that has halted the region.
	noticeClass = 'h'
)

func reservedKey(class byte, r stamp.Region) []byte {
	key := make([]byte, 0, len(keyspace.ReservedPrefix)+2+binary.MaxVarintLen64)
	return append(append(key, keyspace.ReservedPrefix...), class, byte(r))
}

func receiptsKey(at batchName) []byte {
	return binary.AppendUvarint(reservedKey(receiptsClass, at.region()), at.number())
}

// ProposalKeys has the key of each region's proposal.
var ProposalKeys = func() (keys [stamp.MaxRegions][]byte) {
	for r := range keys {
		keys[r] = reservedKey(proposalClass, stamp.Region(r))
	}
	return keys
}()

// batchName is a batch's number and its region.
type batchName uint64

func nameOf(r stamp.Region, number uint64) batchName {
	return batchName(number*stamp.MaxRegions + uint64(r))
}

func (n batchName) region() stamp.Region { return stamp.Region(n % stamp.MaxRegions) }
func (n batchName) number() uint64       { return uint64(n / stamp.MaxRegions) }

// Unpublished returns the results that a record may yet give their keys, if it is a proposal.
func Unpublished(key []byte, r *mvcc.Record) []wire.KeyRecord {
	if !keyspace.Reserved(key) || !bytes.Equal(key, ProposalKeys[key[len(key)-1]%stamp.MaxRegions]) {
		return nil
	}
	return wire.DecodeProposal(r.Value).Results
}
