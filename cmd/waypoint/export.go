package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/transfer"
	"github.com/waypoint-cache/waypoint/internal/transfer/jsonrows"
)

// sourceFlags name a server to take keys from, and which keys.
type sourceFlags struct {
	From  string `placeholder:"URL" help:"A running Redis or Valkey to read, such as redis://host:6379/0, or rediss:// for TLS. Its password may be in REDISCLI_AUTH."`
	Match string `default:"*" placeholder:"GLOB" help:"Read only the server's keys that match, and the keys of their groups."`
}

func (f sourceFlags) source() transfer.Source {
	return transfer.Source{URL: f.From, Password: os.Getenv("REDISCLI_AUTH"), Match: f.Match, Warn: printWarning}
}

func printWarning(warning string) { fmt.Fprintln(os.Stderr, "warning:", warning) }

type exportCmd struct {
	File string `arg:"" optional:"" help:"The file to write, which is replaced only by a whole export (default: the standard output)."`
	clusterFlags
	Region    string `help:"The region to read (default: that of --addr, or else the first)."`
	Partial   bool   `xor:"whole" help:"Save what can be had, though a region or a node does not answer. The file is then not one snapshot either."`
	Snapshot  bool   `xor:"whole" help:"Stop at once if so much is written meanwhile that the export cannot be one snapshot."`
	AllowTorn bool   `xor:"whole" help:"Succeed in that case, with a warning."`
	sourceFlags
}

// snapshotTries is how often an export to a file begins, so that a burst of writes does not cost it its snapshot.
const snapshotTries = 3

// errTorn ends an export whose file is whole.
var errTorn = errors.New("the export has every key, but is not one snapshot; run it at a quieter time, or accept that with --allow-torn")

func (*exportCmd) Help() string {
	return `The export has every write that any region had acknowledged before it began, or it fails. It is one snapshot of the region, or else it is saved as FILE.torn, and the command fails.`
}

func (c *exportCmd) Validate() error {
	if (c.Partial || c.Snapshot || c.AllowTorn) && c.From != "" {
		return errors.New("--partial, --snapshot and --allow-torn are for an export of Waypoint, not of --from")
	}
	return nil
}

func (c *exportCmd) Run(ctx context.Context) error {
	if c.File == "" {
		return c.export(ctx, os.Stdout, c.Snapshot)
	}
	if info, err := os.Lstat(c.File); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; redirect the standard output to it instead", c.File)
	}
	return c.tryForSnapshot(ctx, c.exportToFile)
}

func (c *exportCmd) tryForSnapshot(ctx context.Context, export func(ctx context.Context, onlySnapshot bool) error) error {
	for range snapshotTries - 1 {
		err := export(ctx, true)
		if !errors.Is(err, transfer.ErrNoSnapshot) {
			return err
		}
		fmt.Fprintln(os.Stderr, "beginning again, since", err)
		if !ctxtime.Sleep(ctx, transfer.ThawsWithin) { // or the old versions would take the next try's room
			return ctx.Err()
		}
	}
	return export(ctx, c.Snapshot)
}

func (c *exportCmd) exportToFile(ctx context.Context, onlySnapshot bool) error {
	return saveExport(c.File, func(file io.Writer) error { return c.export(ctx, file, onlySnapshot) })
}

// saveExport puts a torn export beside the file, which may be the last sound backup.
func saveExport(path string, export func(io.Writer) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes what is unfinished
	err = export(file)
	if errors.Is(err, errTorn) {
		aside := path + ".torn"
		if err := errors.Join(file.Sync(), os.Rename(file.Name(), aside)); err != nil {
			return errors.Join(errTorn, err)
		}
		return fmt.Errorf("%w; it is saved as %s", errTorn, aside)
	}
	if whole(err) {
		err = errors.Join(err, file.CloseAtomicallyReplace())
	}
	return err
}

// whole reports whether a source gave all that Waypoint can hold.
func whole(err error) bool {
	_, leftOut := errors.AsType[*transfer.LeftOutError](err)
	return err == nil || leftOut || errors.Is(err, errTorn)
}

func (c *exportCmd) export(ctx context.Context, output io.Writer, onlySnapshot bool) error {
	writer, progress, rows := jsonrows.NewWriter(output), newProgress(time.Now()), 0
	readErr := c.read(ctx, onlySnapshot, writer.Begin, func(page []transfer.Row) error {
		for i := range page {
			if err := writer.Write(&page[i]); err != nil {
				return err
			}
		}
		rows += len(page)
		progress.show(exported(rows))
		return nil
	})
	if errors.Is(readErr, transfer.ErrRegionNeeded) || errors.Is(readErr, transfer.ErrNodeNeeded) {
		return fmt.Errorf("%w; run it again, or save what can be had with --partial", readErr)
	} else if !whole(readErr) {
		return readErr
	}
	if err := writer.Finish(); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, progress.line(exported(rows)))
	return readErr
}

func exported(rows int) (int, string) { return rows, fmt.Sprintf("%d exported", rows) }

// read tells begin how old the rows may be, before it reads any row.
func (c *exportCmd) read(ctx context.Context, onlySnapshot bool, begin func(time.Time) error, sink transfer.Sink) error {
	if c.From != "" {
		if err := begin(time.Now()); err != nil {
			return err
		}
		return transfer.FromRedis(ctx, c.source(), sink)
	}
	opts, m, r, err := c.clientOptions(ctx, c.Region)
	if err != nil {
		return err
	}
	asker, err := survey.WithKeys(c.Keys)
	if err == nil {
		m, err = asker.MapInForce(ctx, m, r)
	}
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "reading", m.Regions[r].Name)
	for _, scope := range m.Scopes.Current().List {
		if scope.Each {
			fmt.Fprintf(os.Stderr, "warning: keys that begin with %q are left out, since each region has its own\n", scope.Prefix)
		} else if !scope.Regions.Has(r) {
			fmt.Fprintf(os.Stderr, "warning: keys that begin with %q are left out; export them with --region, from one of %s\n", scope.Prefix, m.Names(scope.Regions))
		}
	}
	now, err := transfer.ClusterClock(ctx, opts)
	if err != nil {
		return err
	}
	began, reports := now(), asker.ReportsIn(ctx, m, r)
	var unheard func(error)
	if c.Partial {
		unheard = func(why error) {
			printWarning(fmt.Sprintf("not every region answers, so the export has only the writes that %s shows: %v", m.Regions[r].Name, why))
		}
		opts.PassOver = func(why error) {
			printWarning(fmt.Sprint("the export lacks any keys that only one node has kept: ", why))
		}
	}
	if opts.Start, err = transfer.ExportStart(ctx, opts, shownIn(m, r, reports), unheard); err != nil {
		return err
	}
	if err := begin(exportDate(m, r, opts.Start.Past(), began)); err != nil {
		return err
	}
	if mayEvict(m, r, reports) {
		opts.Uneven = m.Regions[r].Nodes
	} else if mayHaveEvicted(reports) {
		opts.Uneven = m.Regions[r].Nodes
		opts.PassOver = func(why error) {
			printWarning(fmt.Sprint("if the cluster has ever had evict, the export lacks any keys that only one node has kept from then: ", why))
		}
	}
	var torn bool
	if !c.Partial {
		var thaw func()
		goOn := func(why error) {
			torn = true
			printWarning(fmt.Sprint(why, "; so it may hold a write without one that came before"))
		}
		if onlySnapshot {
			goOn = nil
		}
		if opts, thaw, err = transfer.Freeze(ctx, opts, goOn); err != nil {
			return err
		}
		defer thaw()
	}
	if err = transfer.FromWaypoint(ctx, opts, m, c.Match, sink); err == nil && torn && !c.AllowTorn {
		return errTorn
	}
	return err
}
