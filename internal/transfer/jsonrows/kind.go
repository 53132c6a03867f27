package jsonrows

import (
	"errors"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

// marks are the fields of a line that give its row's kind.
type marks struct {
	// Type is given for a decided value.
	Type     string `json:"type,omitempty"`
	Disputed bool   `json:"disputed,omitempty"`
	// Kind is loaded or written. It is left out of a disputed row, of Redis's strings, and by earlier releases.
	Kind string `json:"kind,omitempty"`
}

const loaded, written = "loaded", "written"

func marksOf(row *transfer.Row) (m marks) {
	switch row.Kind {
	case transfer.Loaded:
		m.Kind = loaded
	case transfer.Disputed:
		m.Disputed = true
	case transfer.Written:
		m.Kind = written
	case transfer.Decided:
		m.Kind, m.Type = written, row.Type.String()
	case transfer.Unmarked, transfer.Ended:
	}
	return m
}

func (l *line) takeKind(row *transfer.Row) error {
	t, typed := keycmd.ParseType([]byte(l.Type))
	ofDatabase := l.Rev != 0 || l.Group != "" || l.Disputed
	switch {
	case l.Type != "" && (!typed || ofDatabase || l.Kind != "" && l.Kind != written):
		return errors.New(`a "type" is string, hash, set, zset or list, and its row is written, with no "rev", "group" or "disputed"`)
	case typed:
		row.Kind, row.Type = transfer.Decided, t
	case l.Kind == written && !ofDatabase:
		row.Kind = transfer.Written
	case l.Kind != "" && l.Kind != loaded:
		return errors.New(`a "kind" is loaded or written, and a written row has no "rev", "group" or "disputed"`)
	case l.Disputed:
		row.Kind = transfer.Disputed
	case l.Kind == loaded:
		row.Kind = transfer.Loaded
	}
	return nil
}
