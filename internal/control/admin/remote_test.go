package admin

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestCommandsStayWithTheNodeThatAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		statuses []int
		// asked has the index of each node that two commands reach.
		asked string
		fails bool
	}{
		"the first answers":  {[]int{http.StatusOK, http.StatusOK}, "00", false},
		"the first is down":  {[]int{http.StatusServiceUnavailable, http.StatusOK}, "011", false},
		"all are down":       {[]int{http.StatusServiceUnavailable, http.StatusServiceUnavailable}, "0101", true},
		"a refusal is final": {[]int{http.StatusConflict, http.StatusOK}, "00", true},
	} {
		var addrs []string
		visits := make(chan int, 8)
		for i, status := range c.statuses {
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				visits <- i
				w.WriteHeader(status)
				fmt.Fprint(w, "{}")
			}))
			t.Cleanup(node.Close)
			addrs = append(addrs, node.Listener.Addr().String())
		}
		a := testutil.Must(New(addrs, "", io.Discard))
		for range 2 {
			if _, err := a.Do(t.Context(), control.Command{}); (err != nil) != c.fails {
				t.Errorf("%s: error %v", name, err)
			}
		}
		var asked strings.Builder
		for len(visits) > 0 {
			fmt.Fprint(&asked, <-visits)
		}
		if asked.String() != c.asked {
			t.Errorf("%s: asked %s, want %s", name, &asked, c.asked)
		}
	}
}
