package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A result's version says only what it has read, and may be far older than its decision. Whatever
// must know when a key was written asks DateOf, and never takes a decided version for a time.

// Dates says when the decisions behind a result count as made. Each is the version that the call
// would have had as a set, and is inherited from the record that was read until a call changes it.
type Dates struct {
	// Made is that of the last change of the value, and Retimed that of the last change of its TTL alone.
	Made, Retimed stamp.Version
	// Source is the version of the ordinary value whose deadline the result still has, or zero.
	Source stamp.Version
	// Created is when a decision last gave the key a value where it had none, or deleted it. No delete from
	// before then makes a difference. It leads no clock.
	Created stamp.Version
	// Sent is when the latest of the calls that changed it was sent, if that was long before it was made, and otherwise zero.
	Sent stamp.Version
	// Together, unless zero, is no date. It names the batch of a result that is to show together with other keys'.
	Together stamp.Version
}

// SetDates gives them to a new result.
func SetDates(result *Record, d Dates) {
	result.History = d.appendTo(newHistory(result))
}

// newHistory returns that of a new write, in a form that takes further items.
func newHistory(write *Record) []byte {
	if len(write.History) == 0 {
		return []byte{itemRevision, 0}
	}
	return write.History
}

// DatesOf returns what a result inherits from the record that it has read.
func DatesOf(r *Record) Dates {
	h := historyOf(r)
	if h.dates != (Dates{}) {
		return h.dates
	}
	d := Dates{Made: r.Version, Retimed: h.retiming.id}
	if r.Flags&Filled != 0 {
		d.Made = h.miss.Version
	}
	if !Decided(r) && r.Flags&Dead == 0 {
		d.Source = r.Version
	}
	return d
}

// DateOf returns when a decided record counts as made, and zero for any other.
func DateOf(r *Record) stamp.Version {
	if !Decided(r) {
		return stamp.Version{}
	}
	return DatesOf(r).Made
}

// Outdates reports whether r is a result that a version would replace, although it counts as made later.
func Outdates(r *Record, version stamp.Version) bool {
	return r.Version.Less(version) && version.Less(DateOf(r))
}

func (d *Dates) fields() [6]*stamp.Version {
	return [...]*stamp.Version{&d.Made, &d.Retimed, &d.Source, &d.Created, &d.Sent, &d.Together}
}

// Stored dates are an itemDates, a byte with a bit for each that is not zero, and then those.
func (d *Dates) appendTo(dst []byte) []byte {
	if *d == (Dates{}) {
		return dst
	}
	dst = append(dst, itemDates, 0)
	present := len(dst) - 1
	for i, v := range d.fields() {
		if *v != (stamp.Version{}) {
			dst[present] |= 1 << i
			dst = appendVersion(dst, *v)
		}
	}
	return dst
}

// read takes what follows an itemDates, and returns the rest of data.
func (d *Dates) read(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	present, data := data[0], data[1:]
	for i, v := range d.fields() {
		if present&(1<<i) == 0 {
			continue
		}
		if len(data) < versionBytes {
			return nil
		}
		*v, data = readVersion(data), data[versionBytes:]
	}
	return data
}
