package control

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
)

// raftLog passes Raft's log on to slog, one level lower: only repairs wait for a leader,
// and the Agent says when there is none.
type raftLog struct {
	log *slog.Logger

	mu sync.Mutex // guards saidAt
	// saidAt has an entry for each of Raft's messages, whose texts are constants.
	saidAt map[string]time.Time
}

func newRaftLog(log *slog.Logger) hclog.Logger {
	logger := hclog.NewInterceptLogger(&hclog.LoggerOptions{Output: io.Discard, Level: hclog.Off})
	logger.RegisterSink(&raftLog{log: log, saidAt: map[string]time.Time{}})
	return logger
}

// Accept implements hclog.SinkAdapter.
func (l *raftLog) Accept(_ string, from hclog.Level, message string, args ...any) {
	level := slog.LevelDebug
	if from >= hclog.Warn && l.isNews(message) {
		level = slog.LevelInfo
		if from == hclog.Error {
			level = slog.LevelWarn
		}
	}
	args = slices.Clone(args)
	for i, arg := range args {
		switch arg := arg.(type) {
		case hclog.Format:
			args[i] = fmt.Sprintf(fmt.Sprint(arg[0]), arg[1:]...)
		case fmt.Stringer: // such as the Raft itself, which JSON would show as {}
			args[i] = fmt.Sprint(arg)
		}
	}
	l.log.Log(context.Background(), level, "raft: "+message, args...)
}

func (l *raftLog) isNews(message string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.saidAt[message]) < repeatAfter {
		return false
	}
	l.saidAt[message] = time.Now()
	return true
}
