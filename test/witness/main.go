// Witness records what clients of a cluster send and get, on any number of
// hosts, and checks the records against Waypoint's promises.
//
// It speaks raw RESP, treats tokens as opaque text, and uses none of the
// protocol's code. Unlike test/faults it causes no faults, and it needs no common
// clock: the recorders' pings bound how far theirs differ.
package main

import (
	"github.com/alecthomas/kong"
)

func main() {
	var cli struct {
		Record recordCommand `cmd:"" help:"Use a cluster from one region, and record every call."`
		Check  checkCommand  `cmd:"" help:"Check the records of one run against each promise."`
	}
	ctx := kong.Parse(&cli, kong.Description("Check Waypoint's promises from outside."))
	ctx.FatalIfErrorf(ctx.Run())
}
