package sim

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// A value is its write's number, and then padding of a size that varies. In runs that pack,
// most go on with fields whose names change every few writes, so dictionaries come and go.

const (
	padding       = "                                        "
	writesPerForm = 40
	// samples is few, so that training is quick.
	samples = 8
)

func (w *world) valueOf(wr *write) []byte {
	if wr.Delete {
		return nil
	}
	value := append(strconv.AppendInt(nil, int64(wr.number), 10), padding[:wr.number*7%len(padding)]...)
	if w.packs && wr.number%5 != 0 {
		value = appendFields(value, wr.number/writesPerForm, wr.number)
	}
	return value
}

func appendFields(value []byte, form, number int) []byte {
	for field := range 8 {
		// A name with many digits would pass for data, which no dictionary takes.
		name := fmt.Appendf(nil, "%x", uint32(form*8+field+1)*0x9e3779b1)
		for i, c := range name {
			if c <= '9' {
				name[i] = c - '0' + 'g'
			}
		}
		value = fmt.Appendf(value, ` "field_%s":%d,`, name, number*(field+3)%997)
	}
	return value
}

func numberIn(value []byte) (int, error) {
	digits, _, _ := bytes.Cut(value, []byte(" "))
	return strconv.Atoi(string(digits))
}

// pack does for a call what a host does. A run has too few writes to train on, so now and
// then the node is shown many more of the same form.
func (m *machine) pack(c *call) {
	w := m.w
	if !w.packs || c.write == nil {
		return
	}
	if set := m.view.Scopes.Of(c.op.Keys[0]); set.Has(m.id.Region()) && w.percent(10) {
		for i := range 300 {
			m.packer.Sample(uint64(i), appendFields(nil, c.write.number/writesPerForm, w.IntN(1000)), pack.Audience(set), 1)
		}
	}
	c.op.Pack(m.packer, m.view.Scopes)
}

// expanded returns the value of a record that m has journalled.
func (m *machine) expanded(r *mvcc.Record) []byte {
	if !r.Packed {
		return r.Value
	}
	m.w.count("packed values journalled")
	if pack.DictionaryOf(r.Value) != 0 {
		m.w.count("packed values journalled with a dictionary")
	}
	value, err := m.packer.Expand(new([]byte), r.Value)
	if err != nil {
		m.w.failf("bad journal: %v: %v", m, err)
	}
	return value
}

// checkDictionaries fails the run if a batch takes a scope's dictionary out of its regions.
func (w *world) checkDictionaries(batch []byte, to *machine) {
	for w.packs && len(batch) > 0 {
		_, message, rest, _ := w.sent.Next(batch) // its receiver reports a bad one
		if d, ok := message.(*wire.Dictionary); ok && d.Content[0] != 0 {
			w.count("dictionaries of scopes sent")
			if !topology.RegionSet(d.Content[0]).Has(to.id.Region()) {
				w.failf("out of scope: %v was sent a dictionary of regions %b", to, d.Content[0])
			}
		}
		batch = rest
	}
}
