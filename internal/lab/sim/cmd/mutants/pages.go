package main

const (
	decidedPages = "protocol/decider/pages.go"
	shownPages   = "protocol/readrule/pages.go"
	orphans      = "storage/mvcc/pages.go"
)

// pageMutants break large collections.
var pageMutants = []mutant{
	{"headWithoutReceipts", batch, "if changed.state.Paged() {", "if false {"},
	{"pagesAheadOfHeads", "protocol/decider/turn.go", "[...]bool{false, true}", "[...]bool{true, false}"},
	{"forgetEarlierTurns", "protocol/decider/turn.go", "b.Past.Merge(&t.before)", ""},
	{"ignoreBatchsPages", decidedPages, "d.running.batch.pages[name]; written", "d.running.batch.pages[name]; written && false"},
	{"ignoreUnstoredPages", decidedPages, "d.turn.unstored(d.pageKey); own != nil", "d.turn.unstored(d.pageKey); own != nil && false"},
	{"reuseACollectionsName", decidedPages, "return keyspace.Hash(seed)", "return uint64(len(seed))"},
	{"leaveHalfABatch", decidedPages, "isPage && published[name.Collection]", "isPage && published[name.Collection] && false"},
	{"showAheadOfThePast", shownPages, "rd.early = rd.awaits(past) || rd.early", "_ = past"},
	{"exportLaterPages", shownPages, "gone || view != &rd.View", "gone"},
	{"showAGoneRegionsHalf", shownPages, "!head.gone {", "true {"},
	{"mixTwoHistories", "shared/keycmd/paged.go", "lostAt > p.revision {", "false {"},
	{"dropWithoutWaiting", orphans, "c.foundAt < arrived && budget > 0", "budget > 0"},
	{"forgetKeptCollections", "storage/mvcc/keep.go", "s.collections.resume(k.Collections)", "s.collections.resume(nil)"},
	{"keepOrphans", orphans, "c.listed = false\n", "\n"},
}
