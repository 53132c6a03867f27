package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// process is a node or the relay of this host, up or down.
//
// It inherits a lock on the file that holds its ID. So that ID is believed only while the
// lock is held, and never after a crash or a reboot, when it may be some other program's.
type process struct {
	name string
	plan *Plan
}

// start runs a command that writes to a log, unless the process is up. It outlives the caller.
func (p process) start(command func() (*exec.Cmd, *os.File, error)) error {
	lock, _, err := p.claim()
	if err != nil || lock == nil {
		return err
	}
	defer lock.Close()
	cmd, log, err := command()
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{lock}, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	_, err = lock.WriteString(strconv.Itoa(cmd.Process.Pid))
	return err
}

func (p process) logPath() string { return filepath.Join(p.plan.Logs, p.name+".log") }

func (p process) pidPath() string { return p.plan.path(p.name + ".pid") }

// claim returns the pid file, locked, if the process is down, or else its pid.
func (p process) claim() (lock *os.File, pid int, err error) {
	f, err := os.OpenFile(p.pidPath(), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, 0, err
	}
	// The file is empty while a command, and not the process, has the lock.
	for range 100 {
		if err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return f, 0, f.Truncate(0)
		}
		text, _ := os.ReadFile(p.pidPath()) // it has just been opened
		if pid, _ := strconv.Atoi(string(text)); pid > 0 && errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, pid, f.Close()
		}
		time.Sleep(pollEvery)
	}
	f.Close()
	return nil, 0, fmt.Errorf("lock %s: %w", p.pidPath(), err)
}

// pid returns zero if the process is down.
func (p process) pid() (int, error) {
	lock, pid, err := p.claim()
	if lock != nil {
		lock.Close()
	}
	return pid, err
}

// signal signals the process, if it is up.
func (p process) signal(signal syscall.Signal) error {
	pid, err := p.pid()
	if pid == 0 {
		return err
	}
	if err := syscall.Kill(pid, signal); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// end sends a signal that ends the process, even a paused one, and waits for that.
func (p process) end(ctx context.Context, signal syscall.Signal) error {
	if err := errors.Join(p.signal(signal), p.signal(syscall.SIGCONT)); err != nil {
		return err
	}
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		if pid, err := p.pid(); pid == 0 {
			return err
		}
	}
	return fmt.Errorf("%s has not ended: %w", p.name, ctx.Err())
}
