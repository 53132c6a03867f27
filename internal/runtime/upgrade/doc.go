// Package upgrade is the reader of journals that earlier releases wrote. It converts each once,
// before its node opens it, so that no other package need know an old format.
//
// Its reader is frozen: it shares no code with package wire, whose encoding may therefore change.
// It fills in that package's messages, and writes them as a node would. Package wal makes the
// change safe through a crash; see its convert.go.
//
//	upgrade    the entry points
//	convert    one batch after another, and what must be remembered between them
//	reader     the numbers, times and strings of formats 1 and 2
//	frames     their messages
//	records    their records and entries
//	fills      the histories that the first release's fills lack
//	homes      whether the operator must first choose homes
//	leftovers  what the first release kept in shared memory
//
// A release that changes the format again adds a reader of this one's.
// journal/decisions/storage/converting-old-journals.md has the alternatives.
package upgrade
