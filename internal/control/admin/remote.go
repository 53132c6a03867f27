package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/control"
)

// requestTimeout allows a node to survey a region and then call its leader.
const requestTimeout = 8 * time.Second

// New returns an Admin that reaches a cluster at the HTTP addresses of its nodes. It asks
// one for as long as that answers, and then the next. Keys is the directory of the
// cluster's keys, if it has any.
func New(addrs []string, keys string, out io.Writer) (*Admin, error) {
	client, err := secure.HTTPClient(keys, secure.AdminPasswordFile)
	if err != nil {
		return nil, fmt.Errorf("--keys: %w", err)
	}
	client.Timeout = requestTimeout
	r := &remote{client: client, addrs: slices.Clone(addrs), hasKeys: keys != ""}
	return &Admin{Do: r.do, Out: out}, nil
}

type remote struct {
	client *http.Client
	// addrs begins with the one in use.
	addrs   []string
	hasKeys bool
}

// do tries each node at most once. A refusal is final.
func (r *remote) do(ctx context.Context, c control.Command) (out control.Outcome, err error) {
	for range r.addrs {
		addr := r.addrs[0]
		err = control.Post(ctx, r.client, "http://"+addr+control.AdminPath, c, &out)
		if err != nil && !r.hasKeys && strings.Contains(err.Error(), "HTTPS server") {
			return out, control.RefusedError("this cluster is in secure mode; pass --keys DIR")
		}
		if _, refused := errors.AsType[control.RefusedError](err); err == nil || refused {
			break
		}
		err, r.addrs = fmt.Errorf("%s: %w", addr, err), append(r.addrs[1:], addr)
	}
	return out, err
}
