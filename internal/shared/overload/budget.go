package overload

import "time"

const (
	// So many first attempts pay for one resend.
	resendCost = 10
	// The budget is spent once resendReserve are unpaid. Twice as many are remembered.
	resendReserve = 128
	// A resend then waits for restraint times the queueing, up to hopelessWait.
	restraint = 16
)

// Budget keeps hedges and retries from feeding an overload. It forbids none, since a paused server
// needs a copy of every call that it holds, at once. But while resends are over a tenth of the
// work, it takes a much longer wait to cause more. Where nothing queues, that costs no time.
//
// The zero value is unspent. It is not safe for concurrent use.
type Budget struct {
	calls, resends uint64
	owed           int64
}

// Note takes the totals so far of first attempts and of resends, and how long calls now queue.
// It returns how much longer than usual to wait before a resend.
func (b *Budget) Note(calls, resends uint64, queueing time.Duration) time.Duration {
	const reserve = resendReserve * resendCost
	b.owed = min(max(b.owed+int64(resends-b.resends)*resendCost-int64(calls-b.calls), 0), 2*reserve)
	b.calls, b.resends = calls, resends
	if b.owed <= reserve {
		return 0
	}
	return min(restraint*queueing, hopelessWait)
}
