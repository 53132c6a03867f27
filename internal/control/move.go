package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/shared/boot"
	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// How a node comes back at another address.
//
// Silence at its old address proves nothing, so a stranger with its name has to
// wait out the timeouts. But each process locks its data directory, and leaves its
// ID there. The next one to get the lock reports that as its predecessor, which is
// proof that the process and its voters have ended. A copy of the directory has a
// lock of its own, so the ID counts only in the directory that it was written in.
// So has a snapshot of the volume, whose directory looks the same. Until its process
// has stopped in good order, the ID therefore counts only in that boot and on that device.

// succeed locks the cache until release, and records this process. It returns the
// last one that had the lock, if that is sure to have ended.
func (c *cache) succeed(process string) (predecessor string, err error) {
	dir, err := durable.LockDir(c.dir, 0o700)
	if err != nil {
		return "", fmt.Errorf("%s: %w", c.dir, err)
	}
	here, hereErr := durable.Identity(dir)
	scope, err := lockScope(dir)
	if err := errors.Join(hereErr, err); err != nil {
		return "", errors.Join(err, dir.Close())
	}
	held := &dirLock{dir: dir, record: process + "\n" + here}
	c.lock.Store(held)
	last, err := os.ReadFile(held.path())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if id, where, _ := strings.Cut(string(last), "\n"); where == here || where == here+scope {
		predecessor = id
	}
	return predecessor, durable.WriteFile(held.path(), []byte(held.record+scope), 0o600)
}

// dirLock is a directory that this process has, and what it leaves there as it stops.
type dirLock struct {
	dir    *os.File
	record string
}

func (l *dirLock) path() string { return filepath.Join(l.dir.Name(), "process") }

// lockScope returns a line that names the kernel and the device on which dir is locked.
func lockScope(dir *os.File) (string, error) {
	var stat unix.Stat_t
	id, err := boot.ID()
	err = errors.Join(err, unix.Fstat(int(dir.Fd()), &stat))
	return fmt.Sprintf("\n%d %d", id, stat.Dev), err
}

func (c *cache) release() {
	if held := c.lock.Swap(nil); held != nil {
		_ = durable.WriteFile(held.path(), []byte(held.record), 0o600) // at worst its successor waits
		held.dir.Close()
	}
}

// newVoterID returns a Raft identity whose first half names its process.
func newVoterID(process string) string { return process[:idBytes/2] + randomID()[idBytes/2:] }

// outlives reports whether r's sender proves that the voter with its name has ended.
func (r *Report) outlives(v Voter, oldAddr string) bool {
	inherits := len(r.Predecessor) == idBytes && strings.HasPrefix(v.ID, r.Predecessor[:idBytes/2])
	return r.Voter != v.ID && (r.PeerAddr == oldAddr || inherits)
}

// announce keeps telling a seed where this node is, and asking where the others
// are, until ctx ends. When a whole region has moved, its members meet no other way.
func (a *Agent) announce(ctx context.Context, seed string) {
	for ctx.Err() == nil {
		pause := tick
		if list, err := a.resolve(ctx, seed); err == nil {
			reports, _ := a.exchangeAll(ctx, meetingPlaces(list), a.lostMessage(true))
			if r := firstAnswer(reports); r != nil {
				pause = surveyPoll + crowdPause(r)
			}
		}
		a.sleep(pause, ctx.Done())
	}
}

// greetSeniors calls the first member among the contacts, which is the one to bootstrap
// a Raft group, until ctx ends. The seed may be far away, and would tell it of this
// node only later.
func (a *Agent) greetSeniors(ctx context.Context) {
	var greeted address
	for a.sleep(surveyPoll/2, ctx.Done()) && ctx.Err() == nil {
		if senior, ok := a.seniorContact(); ok && senior != greeted {
			greeted = senior
			a.tasks.Go(func() { _, _ = a.exchange(ctx, senior, message{Lost: true}) }) // the seed makes up for a failure
		}
	}
}

// seniorContact returns the new address of the first member that has one, if that is not this node.
func (a *Agent) seniorContact() (senior address, ok bool) {
	home := a.home()
	best := home.find(a.cfg.Self.Name)
	for _, c := range a.neighbours(home.Name) {
		if rank := home.find(c.Node.Name); rank >= 0 && rank < best && c.Node.PeerAddr != home.Nodes[rank].PeerAddr {
			best, senior, ok = rank, c.address(), true
		}
	}
	return senior, ok
}

func firstAnswer(reports []*Report) *Report {
	for _, r := range reports {
		if r != nil {
			return r
		}
	}
	return nil
}
