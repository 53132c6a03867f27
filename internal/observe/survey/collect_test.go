package survey

import (
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowLookupIsNotHeldAgainstANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookup = 5 * time.Second
		began := time.Now()
		ctx, cancel := patient(t.Context())
		defer cancel()
		trace := httptrace.ContextClientTrace(ctx)
		trace.DNSStart(httptrace.DNSStartInfo{})
		time.Sleep(lookup)
		trace.DNSDone(httptrace.DNSDoneInfo{})
		<-ctx.Done()
		if waited := time.Since(began); waited != lookup+patience {
			t.Errorf("it gave up after %v", waited)
		}
	})
}
