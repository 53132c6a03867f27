package main

import (
	"context"
	"log"
	"log/slog"
	"os"

	"github.com/waypoint-cache/waypoint/internal/daemon"
	"github.com/waypoint-cache/waypoint/internal/observe/logsink"
)

type relayCmd struct{ daemon.RelayConfig }

func (*relayCmd) Help() string {
	return "Run one on each machine that has several nodes, and give those its socket as --relay. It keeps nothing, and nodes do without it while it is down."
}

func (c *relayCmd) Run(ctx context.Context) error {
	outliveTheTerminal()
	output := logsink.Start(os.Stderr)
	defer output.Flush()
	log.SetOutput(output)
	return daemon.RunRelay(ctx, c.RelayConfig, slog.Default())
}
