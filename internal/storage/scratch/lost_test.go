package scratch

import (
	"runtime"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAPageThatCannotBeReadIsReportedAndNeverUsed(t *testing.T) {
	s, lost := testutil.Must(Open(t.TempDir())), make(chan error, 2)
	s.Lost = func(err error) {
		lost <- err
		runtime.Goexit()
	}
	page := mustWrite(t, s, []byte("page"))
	testutil.NoError(t, s.Close())
	go func() {
		s.Read(page, make([]byte, 4))
		lost <- nil
	}()
	if <-lost == nil {
		t.Error("the read returned")
	}
}
