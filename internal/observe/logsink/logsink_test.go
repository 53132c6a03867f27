package logsink

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestABlockedReaderHoldsUpNobodyAndIsToldWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		s := Start(writer)
		defer close(s.queue)
		for range 1 + maxLines + 7 {
			testutil.Must(io.WriteString(s, "event\n"))
			synctest.Wait()
		}
		s.Flush()
		go func() {
			s.Flush()
			writer.Close()
		}()
		got := string(testutil.Must(io.ReadAll(reader)))
		if kept := strings.Count(got, "event\n"); kept != 1+maxLines || !strings.Contains(got, `"lines":7}`) {
			t.Errorf("%d lines were kept, beside %q", kept, strings.ReplaceAll(got, "event\n", ""))
		}
	})
}
