package mvcc

import (
	"encoding/binary"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A history is stored as a run of varints, each a signed number above a label.
// Times are relative to the one before, and the first to the version's. A key that
// was written once needs one item, of about three bytes.
const (
	// Each of these three is followed by one label for each log.
	itemOwn    = 0
	itemBeaten = itemOwn + stamp.MaxLogs
	itemSeen   = itemBeaten + stamp.MaxLogs

	itemThrough = itemSeen + stamp.MaxLogs
	itemFloor   = itemThrough + 1
	// itemStep is how far a fill's version lies above the one that its miss saw.
	itemStep = itemFloor + 1
	// itemWrite is the time of a fill's write, unless that is what its miss saw.
	// The random part follows, in eight bytes.
	itemWrite = itemStep + 1
	// A revision follows each of these two, as a varint. itemRevision is the record's
	// own, and its number is zero. itemGiven is the time of one of the revisions.
	itemRevision = itemWrite + 1
	itemGiven    = itemRevision + 1
	// itemLead comes before all of those. Its number is zero, and the time follows as a varint.
	itemLead = itemGiven + 1
	// Before that come any itemRetiming, and then any marks. Both have a fixed size,
	// so that a read finds them without decoding the rest. Bare marks are from old journals.
	itemBareMark = itemLead + 1
	itemRetiming = itemBareMark + 1
	// itemLoaded follows itemFloor.
	itemLoaded = itemRetiming + 1
	itemMark   = itemLoaded + 1
	// A digest's tail follows each of these two. itemDigest is the record's own, and its number
	// is zero. itemRow is followed by one label for each log.
	itemDigest = itemMark + 1
	itemRow    = itemDigest + 1
	// Each of these two is the time of the history's field of that name.
	itemEvicted   = itemRow + stamp.MaxLogs
	itemUnrevised = itemEvicted + 1
	// itemFirst is a time that earlier releases stored. It is skipped.
	itemFirst = itemUnrevised + 1
	// itemDigestHead is followed by the head of the digests that come after it. Its number is zero.
	itemDigestHead = itemFirst + 1
	// itemHint comes first, but for any itemLead and what precedes that. Its number is zero.
	itemHint = itemDigestHead + 1
	// itemEnds and itemUncut are times from old journals. They are skipped.
	itemEnds = itemHint + 1
	// itemTouch is followed by its deadline, as a varint, a byte for its log, and the steps to made and had.
	itemTouch = itemEnds + 1
	// itemEarlierStep is from old journals. It is skipped, with the eight bytes that follow.
	itemEarlierStep = itemTouch + 1
	itemUncut       = itemEarlierStep + 1
	// itemTouched is followed by the evicted of the touch before it, in eight bytes. Its number is zero.
	itemTouched = itemUncut + 1
	// The random part of a version follows each of these two, as it does itemWrite.
	// Any itemOwn after an itemPrior is a dot of that write.
	itemPrior    = itemTouched + 1
	itemReplaced = itemPrior + 1
	// Each of these two is the stamp of an aim, and its target follows.
	itemAimAtFill    = itemReplaced + 1
	itemAimAtAbsence = itemAimAtFill + 1
	// itemDates is followed by a result's Dates. Its number is zero.
	itemDates = itemAimAtAbsence + 1
	// itemOfMessage stands alone. Its number is zero.
	itemOfMessage = itemDates + 1
	// itemOrdinary is the history's field of that name, as itemWrite is, unless the rest implies it.
	itemOrdinary = itemOfMessage + 1
	// itemValued comes last, but for the items of a fill. Its number is zero; see valued.go.
	itemValued = itemOrdinary + 1

	labelBits = 7
	_         = uint(1<<labelBits - 1 - itemValued)
	// maxTime keeps an item within a varint.
	maxTime = 1<<56 - 1
)

// read fills in a zero history from a record's. It ignores what follows a damaged item.
//
// It and readEntry stay out of line. A profile would otherwise have them inlined into their
// constructors, which then grow too large to inline, and put each history on the heap.
//
//go:noinline
func (h *history) read(r *Record) {
	last, hasWrite, hasOrdinary, hasValued := r.Version.Time, false, false, false
	var data []byte
	var head uint64
	own := &h.own
	h.version = r.Version
	h.retiming, data = cutRetiming(r.History)
	h.marks, data = cutMarks(nil, data)
	for len(data) > 0 {
		item, n := binary.Uvarint(data)
		if n <= 0 {
			break
		}
		data = data[n:]
		label, number := splitItem(item)
		if label == itemStep {
			h.miss.Version = r.Version.Minus(uint64(number))
			continue
		}
		last = stepFrom(last, number)
		switch {
		case label < itemBeaten:
			own.Raise(stamp.Log(label-itemOwn), last)
		case label < itemSeen:
			h.beaten.Raise(stamp.Log(label-itemBeaten), last)
		case label < itemThrough:
			h.miss.Seen.Raise(stamp.Log(label-itemSeen), last)
		case label == itemThrough:
			h.miss.Through = last
		case label == itemFloor:
			h.miss.Floor = last
		case label == itemLoaded:
			h.loaded = last
		case label == itemTouch:
			data = h.touch.read(last, data)
		case label == itemAimAtFill || label == itemAimAtAbsence:
			data = h.aims.read(label, last, data)
		case label == itemDates:
			data = h.dates.read(data)
		case label == itemOfMessage:
			h.ofMessage = true
		case label == itemEvicted:
			h.evicted = last
		case label == itemUnrevised:
			h.unrevised = last
		case label == itemDigestHead && len(data) >= 8:
			head, data = binary.LittleEndian.Uint64(data), data[8:]
		case label == itemEarlierStep && len(data) >= 8:
			data = data[8:]
		case label == itemWrite && len(data) >= 8:
			h.write, hasWrite = stamp.Version{Time: last, Rand: binary.LittleEndian.Uint64(data)}, true
			data = data[8:]
		case label == itemOrdinary && len(data) >= 8:
			h.ordinary, hasOrdinary, data = stamp.Version{Time: last, Rand: binary.LittleEndian.Uint64(data)}, true, data[8:]
		case label == itemValued:
			data, hasValued = h.readValued(data), true
		case label == itemPrior && len(data) >= 8:
			h.prior, own, data = stamp.Version{Time: last, Rand: binary.LittleEndian.Uint64(data)}, &h.priorDots, data[8:]
		case label == itemReplaced && len(data) >= 8:
			h.miss.Replaced, data = stamp.Version{Time: last, Rand: binary.LittleEndian.Uint64(data)}, data[8:]
		case label == itemRevision || label == itemGiven:
			data = h.readRevision(label, last, data)
		case label == itemHint:
			h.hint = true
		case label == itemLead:
			h.lead, data = readLead(data)
		case label >= itemDigest && label < itemRow+stamp.MaxLogs:
			data = h.readDigest(label, last, head, data)
		}
	}
	switch {
	case r.Flags&Filled == 0:
		h.write = r.Version
	case !hasWrite && !h.own.Empty():
		h.write = h.miss.Version
	}
	if !hasOrdinary && !h.ofMessage {
		h.ordinary = h.write
	}
	if !hasValued {
		h.valued = h.impliedValued(r)
	}
}

func splitItem(item uint64) (label uint64, number int64) {
	zigzag := item >> labelBits
	return item % (1 << labelBits), int64(zigzag>>1) ^ -int64(zigzag&1)
}

// stepFrom returns the time of an item, given that of the one before.
func stepFrom(last stamp.Time, number int64) stamp.Time {
	return min(max(last+stamp.Time(number), 0), maxTime)
}

// readRevision reads the number that follows an item, and returns the rest of data.
func (h *history) readRevision(label uint64, at stamp.Time, data []byte) []byte {
	revision, n := binary.Uvarint(data)
	switch {
	case n <= 0:
		return nil
	case label == itemRevision:
		h.revision = Revision(revision)
	default:
		h.revisions = h.revisions.with(given{Revision(revision), at})
	}
	return data[n:]
}

// readDigest reads the tail of a digest that follows an item, and returns the rest of data.
func (h *history) readDigest(label uint64, at stamp.Time, head uint64, data []byte) []byte {
	if len(data) < digestTailBytes {
		return nil
	}
	if d := (digest{head, binary.LittleEndian.Uint32(data)}); label == itemDigest {
		h.digest = d
	} else {
		h.rows = h.rows.with(row{stamp.Log(label - itemRow), at, d})
	}
	return data[digestTailBytes:]
}

func historyOf(r *Record) *history {
	h := new(history)
	h.read(r)
	return h
}

// appendTo encodes h as the history of r.
func (h *history) appendTo(dst []byte, r *Record) []byte {
	dst = h.retiming.appendTo(dst)
	for _, mark := range h.marks {
		dst = mark.appendTo(dst)
	}
	w := historyWriter{data: dst, last: r.Version.Time}
	if h.lead != 0 && r.Flags&Filled != 0 {
		w.data = binary.AppendUvarint(append(w.data, itemLead), uint64(h.lead))
	}
	if h.hint {
		w.number(itemHint, 0)
	}
	w.writes(&h.writes)
	for _, g := range h.revisions {
		w.revision(itemGiven, w.stepTo(g.at), g.revision)
	}
	if h.unrevised != 0 {
		w.time(itemUnrevised, h.unrevised)
	}
	for _, row := range h.rows {
		w.digest(itemRow+uint64(row.log), w.stepTo(row.at), row.digest)
	}
	w.aims(&h.aims)
	w.touch(h.touch)
	w.data = h.dates.appendTo(w.data)
	if h.ofMessage {
		w.number(itemOfMessage, 0)
	}
	if h.ofMessage && h.ordinary.Time != 0 || r.Flags&Filled != 0 && !h.own.Empty() && h.ordinary != h.write {
		w.version(itemOrdinary, h.ordinary)
	}
	if h.evicted != 0 {
		w.time(itemEvicted, h.evicted)
	}
	if h.valued != h.impliedValued(r) {
		w.data = h.appendValued(w.data)
	}
	if r.Flags&Filled == 0 {
		return w.data
	}
	if h.digest != noDigest {
		w.digest(itemDigest, 0, h.digest)
	}
	if h.revision != 0 {
		w.revision(itemRevision, 0, h.revision)
	}
	w.dots(itemSeen, &h.miss.Seen)
	if h.miss.Replaced.Time != 0 {
		w.version(itemReplaced, h.miss.Replaced)
	}
	w.time(itemThrough, h.miss.Through)
	w.time(itemFloor, h.miss.Floor)
	if h.loaded != 0 {
		w.time(itemLoaded, h.loaded)
	}
	w.number(itemStep, int64((r.Version.Rand-h.miss.Version.Rand)%MaxFillStep))
	if !h.own.Empty() && h.write != h.miss.Version {
		w.version(itemWrite, h.write)
	}
	return w.data
}

type historyWriter struct {
	data []byte
	last stamp.Time
	// head is that of the last digest.
	head uint64
}

func (w *historyWriter) number(label uint64, n int64) {
	w.data = appendItem(w.data, uint64(n<<1^n>>63)<<labelBits|label)
}

// stepTo returns how far t is from the last time, which it becomes.
func (w *historyWriter) stepTo(t stamp.Time) int64 {
	last := w.last
	w.last = min(max(t, 0), maxTime)
	return int64(w.last - last)
}

func (w *historyWriter) time(label uint64, t stamp.Time) { w.number(label, w.stepTo(t)) }

func (w *historyWriter) version(label uint64, v stamp.Version) {
	w.time(label, v.Time)
	w.data = binary.LittleEndian.AppendUint64(w.data, v.Rand)
}

func (w *historyWriter) writes(all *writes) {
	w.dots(itemOwn, &all.own)
	w.prior(all.prior, &all.priorDots)
	w.dots(itemBeaten, &all.beaten)
}

func (w *historyWriter) prior(v stamp.Version, dots *stamp.Dots) {
	if !dots.Empty() {
		w.version(itemPrior, v)
		w.dots(itemOwn, dots)
	}
}

func (w *historyWriter) revision(label uint64, n int64, revision Revision) {
	w.number(label, n)
	w.data = binary.AppendUvarint(w.data, uint64(revision))
}

func (w *historyWriter) digest(label uint64, n int64, d digest) {
	if d.head != w.head {
		w.number(itemDigestHead, 0)
		w.data, w.head = binary.LittleEndian.AppendUint64(w.data, d.head), d.head
	}
	w.number(label, n)
	w.data = binary.LittleEndian.AppendUint32(w.data, d.tail)
}

func (w *historyWriter) dots(first uint64, d *stamp.Dots) {
	for log, t := range d.All() {
		w.time(first+uint64(log), t)
	}
}
