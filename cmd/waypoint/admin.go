package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/secure"
)

// adminTimeout allows a node to survey a region and then call its leader.
const adminTimeout = 8 * time.Second

// administer runs a procedure against the cluster. It asks one node for as long
// as that answers, and those of the region to avoid last.
func (f surveyFlags) administer(avoid string, procedure func(*admin.Admin) error) error {
	addrs, err := f.addrs(avoid)
	if err != nil {
		return err
	}
	client, err := secure.HTTPClient(f.Keys, secure.AdminPasswordFile)
	if err != nil {
		return fmt.Errorf("--keys: %w", err)
	}
	client.Timeout = adminTimeout
	do := func(ctx context.Context, c control.Command) (out control.Outcome, err error) {
		for range addrs {
			err = control.Post(ctx, client, "http://"+addrs[0]+control.AdminPath, c, &out)
			if err != nil && f.Keys == "" && strings.Contains(err.Error(), "HTTPS server") {
				return out, control.RefusedError("this cluster is in secure mode; pass --keys DIR")
			}
			if _, refused := errors.AsType[control.RefusedError](err); err == nil || refused {
				break
			}
			err, addrs = fmt.Errorf("%s: %w", addrs[0], err), append(addrs[1:], addrs[0])
		}
		return out, err
	}
	return procedure(&admin.Admin{Do: do, Out: os.Stdout})
}
