package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/test/steal"
)

// A virtual machine's host may be too busy for any time limit to be met. So a test waits
// for calm before it starts. It then runs once, and its verdict stands.
// See journal/decisions/checking/waiting-for-a-calm-machine.md.
const (
	// calmBudgetVariable is how long all tests together may wait. Without it none does.
	calmBudgetVariable = "FAULTS_CALM_BUDGET"
	// calmLedgerVariable names a directory, which gets a file for each second in which a test
	// waited. So processes share the budget, and those that wait together pay once.
	calmLedgerVariable = "FAULTS_CALM_LEDGER"

	// calmShare is the most that the host steals from a calm machine.
	calmShare = 0.04
	// calmInARow is how many calm probes, a second apart, show that a busy spell is over.
	calmInARow = 3
)

// awaitCalm waits until probe finds the machine calm, or the budget is spent.
func awaitCalm(t testing.TB, probe func() float64) {
	t.Helper()
	if os.Getenv(calmBudgetVariable) == "" {
		return
	}
	budget, err := time.ParseDuration(os.Getenv(calmBudgetVariable))
	if err != nil {
		t.Fatalf("%s: %v", calmBudgetVariable, err)
	}
	began := time.Now()
	var lost float64
	for wanted := 1; ; time.Sleep(time.Second - time.Duration(time.Now().Nanosecond())) {
		wanted--
		if lost = probe(); lost > calmShare {
			wanted = calmInARow
		}
		if wanted == 0 || spendThisSecond(t) > budget {
			break
		}
	}
	t.Logf("waited %v for calm; the host now steals %.0f%% of the CPU", time.Since(began).Round(time.Second), 100*lost)
}

// spendThisSecond returns how much is spent in all.
func spendThisSecond(t testing.TB) time.Duration {
	ledger := os.Getenv(calmLedgerVariable)
	seconds, err := os.ReadDir(ledger)
	if err == nil {
		err = os.WriteFile(filepath.Join(ledger, fmt.Sprint(time.Now().Unix())), nil, 0o600)
	}
	if err != nil {
		t.Fatalf("%s: %v", calmLedgerVariable, err)
	}
	return time.Duration(len(seconds)+1) * time.Second
}

// stolenShare returns what the host took in the last moment. A host steals nothing from an idle
// machine, so this needs scripts/awake.
func stolenShare() float64 { return *latestSteal().Load() }

// latestSteal goes on watching, so that only the first test waits for a look.
var latestSteal = sync.OnceValue(func() *atomic.Pointer[float64] {
	latest := new(atomic.Pointer[float64])
	look := func() {
		began := steal.Read()
		time.Sleep(800 * time.Millisecond)
		latest.Store(new(steal.Read().ShareSince(began)))
	}
	look()
	go func() {
		for {
			look()
		}
	}()
	return latest
})

func TestWaitsForCalmShareOneBudget(t *testing.T) {
	t.Setenv(calmBudgetVariable, "10s")
	t.Setenv(calmLedgerVariable, t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			probes []float64 // the last repeats
			want   time.Duration
		}{
			{[]float64{0}, 0},
			{[]float64{0.5, 0, 0, 0.5, 0}, 6 * time.Second},
			{[]float64{0.5}, 4 * time.Second},
			{[]float64{0.5}, 0},
		} {
			began, probed := time.Now(), 0
			awaitCalm(t, func() float64 {
				probed = min(probed+1, len(c.probes))
				return c.probes[probed-1]
			})
			if got := time.Since(began); got != c.want {
				t.Errorf("waited %v through %v, want %v", got, c.probes, c.want)
			}
		}
	})
}
