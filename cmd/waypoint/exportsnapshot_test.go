package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
	"github.com/waypoint-cache/waypoint/internal/transfer/jsonrows"
)

// pausedExport has read its first rows, and waits for its reader to take more.
type pausedExport struct {
	cmd    *exec.Cmd
	rows   io.Reader
	stderr bytes.Buffer
}

func startPausedExport(t *testing.T, cluster *devtest.Cluster, flags ...string) *pausedExport {
	e := &pausedExport{cmd: exec.CommandContext(t.Context(), devtest.Binary(t), append([]string{"export", "--dir", cluster.Dir()}, flags...)...)}
	e.cmd.Stderr = &e.stderr
	output, first := testutil.Must(e.cmd.StdoutPipe()), make([]byte, 1)
	testutil.NoError(t, e.cmd.Start())
	testutil.Must(io.ReadFull(output, first))
	e.rows = io.MultiReader(bytes.NewReader(first), output)
	return e
}

func (e *pausedExport) finish() (map[string]string, error) {
	values, err := valuesIn(e.rows)
	if err = errors.Join(err, e.cmd.Wait()); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, &e.stderr)
	}
	return values, nil
}

func valuesIn(export io.Reader) (map[string]string, error) {
	values := map[string]string{}
	for row, err := range jsonrows.ReadExport(export) {
		if err != nil {
			return nil, err
		}
		values[row.Key] = string(row.Value)
	}
	return values, nil
}

// pages are so many that an export waits for its reader with most of them unread.
const pages = 20_000

func forEachPage(t *testing.T, c *resptest.Conn, command func(i int, key string) []string) {
	var commands [][]string
	for i := range pages {
		commands = append(commands, command(i, fmt.Sprint("page:", i)))
	}
	for some := range slices.Chunk(commands, 500) {
		insist(t, c, some...)
	}
}

func setPages(t *testing.T, c *resptest.Conn, value string) {
	forEachPage(t, c, func(_ int, key string) []string { return []string{"SET", key, value} })
}

func TestAnExportHasNoWriteFromAfterItsStart(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	c, old := resptest.Dial(t, cluster.Node("us-east-1").Addr), testutil.Noise("old", 400)
	setPages(t, c, old)
	export := startPausedExport(t, cluster)
	forEachPage(t, c, func(i int, key string) []string {
		if i%100 == 0 {
			return [][]string{{"MSET", key, "new", "new:" + key, "new"}, {"APPEND", key, "new"}}[i/100%2]
		}
		return [][]string{{"SET", key, "new"}, {"DEL", key}}[i%2]
	})
	cluster.Fault("kill us-east-2")
	values, err := export.finish()
	testutil.NoError(t, err)
	for i := range pages {
		if key := fmt.Sprint("page:", i); values[key] != old {
			t.Fatalf("%s is %.20q", key, values[key])
		}
	}
	if len(values) != pages {
		t.Errorf("the export has %d keys", len(values))
	}
}

func TestAnExportSaysWhenReplicasHaveNoRoomForItsVersions(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true, ServeArgs: []string{"--memory-limit=128MiB"}})
	c := resptest.Dial(t, cluster.Node("us-east-1").Addr)
	setPages(t, c, testutil.Noise("old", 400))
	whole, plain := startPausedExport(t, cluster, "--snapshot"), startPausedExport(t, cluster, "--allow-torn")
	byDefault := startPausedExport(t, cluster)
	for range 2 {
		setPages(t, c, testutil.Noise("new", 800))
	}
	if _, err := whole.finish(); err == nil || !strings.Contains(err.Error(), "one snapshot") {
		t.Errorf("the export ended with %v", err)
	}
	if values, err := plain.finish(); len(values) != pages || !strings.Contains(plain.stderr.String(), "warning: the export is not one snapshot") {
		t.Errorf("with --allow-torn it has %d keys, and ended with %v:\n%s", len(values), err, &plain.stderr)
	}
	values, err := valuesIn(byDefault.rows)
	if ended := byDefault.cmd.Wait(); len(values) != pages || ended == nil || !strings.Contains(byDefault.stderr.String(), "--allow-torn") {
		t.Errorf("with no flag it has %d keys (%v), and ended with %v:\n%s", len(values), err, ended, &byDefault.stderr)
	}
}

func TestAnExportToAFileBeginsAgainForItsSnapshot(t *testing.T) {
	for _, c := range []struct {
		cmd    exportCmd
		losses int
		want   string
	}{
		{exportCmd{}, 0, "[true] <nil>"},
		{exportCmd{}, 1, "[true true] <nil>"},
		{exportCmd{}, 3, "[true true false] <nil>"},
		{exportCmd{Snapshot: true}, 3, "[true true true] " + transfer.ErrNoSnapshot.Error()},
	} {
		synctest.Test(t, func(t *testing.T) {
			var tries []bool
			err := c.cmd.tryForSnapshot(t.Context(), func(_ context.Context, onlySnapshot bool) error {
				if tries = append(tries, onlySnapshot); onlySnapshot && len(tries) <= c.losses {
					return transfer.ErrNoSnapshot
				}
				return nil
			})
			if got := fmt.Sprint(tries, " ", err); got != c.want {
				t.Errorf("with %d snapshots lost: %s; want %s", c.losses, got, c.want)
			}
		})
	}
}

func TestATornExportLeavesTheLastBackup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.jsonl")
	save := func(rows string, end error) error {
		return saveExport(path, func(file io.Writer) error {
			testutil.Must(io.WriteString(file, rows))
			return end
		})
	}
	testutil.NoError(t, save("sound", nil))
	if err := save("torn", errTorn); !errors.Is(err, errTorn) || !strings.Contains(err.Error(), path+".torn") {
		t.Errorf("the export ended with %v", err)
	}
	for name, want := range map[string]string{path: "sound", path + ".torn": "torn"} {
		if got, err := os.ReadFile(name); string(got) != want {
			t.Errorf("%s holds %q (%v); want %q", name, got, err, want)
		}
	}
}

// Each writer counts up a row of keys: one by one, or all by one atomic write.
func TestExportsBesideWritersAreSnapshots(t *testing.T) {
	t.Parallel()
	const writers, width = 8, 6
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	nodes := cluster.File().Nodes
	for w := range writers {
		c := resptest.Dial(t, nodes[w%len(nodes)].Addr)
		running.Go(func() {
			for n := 1; ctx.Err() == nil; n++ {
				all := []string{"MSET"}
				for i := range width {
					all = append(all, fmt.Sprint(w, ":", i), strconv.Itoa(n))
				}
				commands := [][]string{all}
				if w%2 == 0 {
					commands = nil
					for pair := range slices.Chunk(all[1:], 2) {
						commands = append(commands, append([]string{"SET"}, pair...))
					}
				}
				for _, words := range commands {
					for c.Do(words...).Err() != nil && ctx.Err() == nil {
						continue
					}
				}
			}
		})
	}
	for range 6 {
		var values map[string]string
		testutil.Eventually(t, "an export ends well", func() bool {
			out, err := exec.CommandContext(ctx, devtest.Binary(t), "export", "--snapshot", "--dir", cluster.Dir()).Output()
			if err == nil {
				values, err = valuesIn(bytes.NewReader(out))
			}
			return err == nil
		})
		for w := range writers {
			var row []int
			for i := range width {
				n, _ := strconv.Atoi(values[fmt.Sprint(w, ":", width-1-i)])
				row = append(row, n)
			}
			if !slices.IsSorted(row) || row[width-1]-row[0] > 1-w%2 {
				t.Fatalf("writer %d's keys, last first, are %v", w, row)
			}
		}
	}
}
