package main

const (
	tap        = "storage/mvcc/tap.go"
	feedSource = "protocol/feed/source.go"
	follower   = "protocol/feed/follower.go"
	feedWatch  = "protocol/feed/watch.go"
	interest   = "protocol/feed/interest.go"
	news       = "protocol/feed/news.go"
	copyRules  = "shared/token/copies.go"
)

// feedMutants are flaws in what watchers are told.
var feedMutants = []mutant{
	{"plainUntapped", tap, "s.Tap.Entry(key, due, false)", ""},
	{"entriesUntapped", "storage/mvcc/store.go", "tapEntry(s.Tap, e)", ""},
	{"copiesUntapped", tap, "} else if s.Lacks(key, r) {", "} else if false {"},
	{"depsNotAwaited", tap, "r.Deps(&due.View)", ""},
	{"noRecount", feedSource, "store.Recount(newcomers{s})", ""},
	{"marksNotPolled", feedSource, "if marked {", "if marked && false {"},
	{"marksSpoilNoFill", feedSource, " && own.Flags != mvcc.Dead|mvcc.Filled", ""},
	{"safeNotAwaited", feedSource, "due.Safe > to.View[due.Origin]", "false"},
	{"failedReadForgotten", feedSource, "s.note(&note{key: string(key), cause: st.causes[string(key)]})", "_ = key"},
	{"expiriesUnheard", feedSource, "|| !s.remember(key, read)", "|| why == byDeadline || !s.remember(key, read)"},
	{"expiriesUndated", feedSource, "changes.At.Swept = max(changes.At.Swept, own.Expires)", ""},
	{"tokenOfNothing", feedSource, "op.Token.String()", "new(s.gateway.TokenAt(stamp.Vector{})).String()"},
	{"tapOutlivesReplica", feedSource, "store == nil || store != s.store || store.Tap != s || lastLoss != s.lastLoss || ", ""},
	{"noticeAtFloor", "protocol/gateway/notice.go", "c.request.Cut.Merge(&c.least)", ""},
	{"viewBeyondWatermark", "protocol/replica/feed.go", "at.View.Limit(&s.watermark); ", ""},
	{"noReplay", "protocol/feed/session.go", "append(se.next.Changes, found...)", "append(se.next.Changes, found[:0]...)"},
	{"gapIgnored", follower, "gap = true", ""},
	{"hubByFirstShard", "protocol/feed/stream.go", "s.through.Limit(&fo.at)", ""},
	{"resumesWithoutLog", feedWatch, "return false, errGap", "return true, nil"},
	{"resumesWithoutReplay", feedWatch, "missed, ok := w.missed()", "missed, ok := w.missed(); missed = nil"},
	{"firstCursorUnserved", feedWatch, "if w.at = w.reached(); !ok {", "if !ok {"},
	{"anyErasEvents", feedWatch, "return c.Era != f.era", "return false"},
}

// listenerMutants are flaws in messages, invalidations and local copies.
var listenerMutants = []mutant{
	{"messagesUnannounced", news, "f.gateway.ShowEverywhere(*h.view) && ", ""},
	{"changesUnannounced", news, " && f.gateway.ShowEverywhere(*f.changes[n].view)", ""},
	{"messagesByOneStream", news, " && f.reaches(&reached, *h.view)", " && reached[0] >= 0"},
	{"messagesUnsorted", news, "if f.unsorted {", "if false {"},
	{"messagesOvertake", news, "if !due || blocked[h.publisher] {", "if !due {"},
	{"messagesRepeat", news, "if met || metEarlier {", "if false && (met || metEarlier) {"},
	{"lateMessagesLapse", interest, "p.channels > 0 && is[r] > was[r]", "false && is[r] > was[r]"},
	{"stallUnnoticed", interest, "f.env.TickDueAt-p.movedAt > stalledAfter", "false"},
	{"interestsGapIgnored", interest, "lacks(*topic) { in.end(errMissed) }", "lacks(*topic) {}"},
	{"begunBeforeReady", interest, "case !in.seat.topic.ready:", "case !in.seat.topic.ready && !in.Prefix:"},
	{"trackedOnceBegun", interest, "if in.begun || !in.Prefix {", "if in.begun {"},
	{"copiesOfAnySession", copyRules, " || !t.Cut.Covers(&session.Cut)", ""},
	{"copiesBeforeOwnWrite", copyRules, " || w.Tag == TagOf(hash)", ""},
	{"copiesOfLaterStates", copyRules, "t.sameHistory(copied) && t.Cut.Covers(&copied.Cut)", "t.sameHistory(copied)"},
}
