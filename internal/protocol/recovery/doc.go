// Package recovery decides whether a token's past still exists. A group that starts from its
// disks may lack a history, since any disk may be a backup, and one that is refounded may have
// lost writes.
//
// Reads and writes ask one question, [Gate.Check]: serve this token, try elsewhere, or LOST.
// Each replica has a Gate, and each node a [Ledger]. Package replica runs the protocols that
// find the facts, and records them here.
//
// # Where things are
//
//	the question            gate; clearance is a summary of it, for readers
//	writes that were lost   loss, unheardloss, destroyed; lossreport describes them to people
//	times that may be lost  doubts (this group's), dependents, refusals (every region's)
//	the node's record       ledger, uptime, restarts, oldrestarts, proposals
//	asking every node       rollcall
//	timeouts and limits     tunables
package recovery
