package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/daemon"
	"github.com/waypoint-cache/waypoint/internal/daemon/settings"
	"github.com/waypoint-cache/waypoint/internal/observe/logsink"
	"github.com/waypoint-cache/waypoint/internal/runtime/keep"
)

type serveCmd struct {
	File       string `name:"config" help:"A TOML file of settings, named as these flags are." placeholder:"FILE"`
	Check      bool   `help:"Check the settings, keys and directory, print a summary as JSON, and exit."`
	CheckHomes bool   `help:"Read the journal of release a58caa59 or earlier, fail if its upgrade needs homes-chosen, and exit."`
	daemon.Config
	LogFormat string     `group:"Logs" help:"text or json." enum:"text,json" default:"text"`
	LogLevel  slog.Level `group:"Logs" help:"debug, info, warn or error." default:"info"`
}

func (*serveCmd) Help() string {
	return `Each flag can also be set in the environment, as WAYPOINT_MEMORY_LIMIT is for --memory-limit, or in the --config file. Flags beat the environment, which beats the file.`
}

// BeforeResolve is called by kong once it has read the command line.
func (*serveCmd) BeforeResolve(ctx *kong.Context) error {
	return cmp.Or(settings.CheckEnvironment(ctx), settings.Resolve(ctx, "config"))
}

func (c *serveCmd) Run(ctx context.Context) error {
	if c.CheckHomes {
		return daemon.CheckHomes(ctx, c.Config)
	}
	if c.Check {
		return c.check()
	}
	return c.run(ctx, daemon.Hooks{})
}

func (c *serveCmd) check() error {
	summary, err := daemon.Check(c.Config)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(summary)
}

func (c *serveCmd) run(ctx context.Context, hooks daemon.Hooks) error {
	outliveTheTerminal()
	output := logsink.Start(os.Stderr)
	defer output.Flush()
	options := &slog.HandlerOptions{Level: c.LogLevel}
	var logs slog.Handler = slog.NewTextHandler(output, options)
	if c.LogFormat == "json" {
		logs = slog.NewJSONHandler(output, options)
	}
	hooks.Configured, hooks.Limited = daemon.TuneRuntime, daemon.LimitHeap
	log := slog.New(logs)
	hooks.Abort = func(again bool) {
		output.Flush()
		if again && ctx.Err() == nil {
			log.Error("the node stops", "error", startAgain(nil))
			output.Flush()
		}
		os.Exit(1)
	}
	c.Restored = c.Restored && !keep.Succeeds() // a restart repeats the command line, but not the restore
	var kept keep.Memory
	hooks.Inherited, hooks.Keep = keep.Inherited(), func(m keep.Memory) { kept = m }
	err := daemon.Run(ctx, c.Config, hooks, log)
	if !errors.Is(err, control.ErrRestart) || ctx.Err() != nil {
		return err
	}
	output.Flush()
	return startAgain(kept)
}

// outliveTheTerminal keeps a server running when its terminal, or the reader of its logs, goes away.
func outliveTheTerminal() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }

// startAgain keeps the process's ID, so a restart needs nothing of a supervisor.
func startAgain(kept keep.Memory) error {
	binary, err := daemon.Binary()
	if err == nil {
		err = kept.Exec(binary)
	}
	return fmt.Errorf("restart: %w", err)
}
