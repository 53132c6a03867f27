package database

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// standbyDelay is about the most with which a loader may still read a standby.
const standbyDelay = 29 * time.Second

// postgres is a primary and its standby, which listen only on sockets in dir.
type postgres struct {
	t                *testing.T
	dir              string
	primary, standby *pgxpool.Pool
}

// startPostgres runs schema on a new primary, and then copies that to the standby.
func startPostgres(t *testing.T, schema string) *postgres {
	dir, err := os.MkdirTemp("", "postgres") //nolint:usetesting // t.TempDir is closed to other users
	testutil.NoError(t, err)
	t.Cleanup(func() { testutil.NoError(t, os.RemoveAll(dir)) })
	testutil.NoError(t, os.Chmod(dir, 0o777))
	db := &postgres{t: t, dir: dir}
	db.run("initdb", "--pgdata=primary", "--username=postgres", "--auth=trust", "--no-sync", "--no-locale")
	db.primary = db.serve("primary", 1)
	_, err = db.primary.Exec(t.Context(), schema)
	testutil.NoError(t, err)
	db.run("pg_basebackup", "--pgdata=standby", "--dbname="+db.url(1), "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
	// The standby cannot hide a stale fill by catching up.
	db.standby = db.serve("standby", 2, fmt.Sprint("--recovery_min_apply_delay=", standbyDelay.Milliseconds()))
	return db
}

func (db *postgres) url(port int) string {
	return fmt.Sprintf("host=%s port=%d user=postgres", db.dir, port)
}

func (db *postgres) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(devtest.Program(db.t, name), args...)
	cmd.Dir = db.dir
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root
		const nobody = 65534
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return cmd
}

func (db *postgres) run(name string, args ...string) {
	out, err := db.command(name, args...).CombinedOutput()
	if err != nil {
		db.t.Fatalf("%s: %v\n%s", name, err, out)
	}
}

func (db *postgres) serve(name string, port int, settings ...string) *pgxpool.Pool {
	t := db.t
	args := []string{"-D", filepath.Join(db.dir, name), "-k", db.dir, "-p", fmt.Sprint(port), "--listen_addresses=", "--fsync=off"}
	server := db.command("postgres", append(args, settings...)...)
	server.Stderr = t.Output()
	testutil.NoError(t, server.Start())
	t.Cleanup(func() { testutil.NoError(t, errors.Join(server.Process.Signal(syscall.SIGQUIT), server.Wait())) })
	pool, err := pgxpool.New(context.Background(), db.url(port))
	testutil.NoError(t, err)
	t.Cleanup(pool.Close)
	for deadline := time.Now().Add(time.Minute); pool.Ping(t.Context()) != nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the %s did not start", name)
		}
	}
	return pool
}
