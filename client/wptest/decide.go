package wptest

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// receipt is what a decision answered, and the place of the last write of its key by then, or its own last.
type receipt struct {
	reply keycmd.Reply
	at    int
}

// decide answers a WP.DO. The fake is the key's home, so it sees every write of the key.
func (m *model) decide(key, tokens, id string, words []string) ([]byte, error) {
	seen, errToken := m.pastOf(tokens)
	from, errID := originOf(id)
	command, errCommand := encode(words)
	if err := cmp.Or(errToken, errID, errCommand); err != nil {
		return nil, err
	}
	if from.message != "" && m.now-from.sentAt > time.Minute {
		return nil, errors.New("BADID the ID is too old")
	}
	first, again := m.receipts[[2]string{key, id}]
	if !again {
		first.at = m.newest(key, func(int) bool { return true })
		var effects []keycmd.Effect
		first.reply, effects = m.run(key, first.at, command, func(other []byte) (keycmd.State, error) {
			at := m.newest(string(other), func(int) bool { return true })
			m.addPastOf(seen, at)
			return m.stateOf(at), nil
		})
		m.addPastOf(seen, first.at)
		for _, e := range effects {
			if e.Changed { // they share one past, and so show together
				first.at = len(m.writes)
				m.writes = append(m.writes, m.decision(string(e.Key), from, e.Next, seen.SetBit(seen, first.at, 1)))
			}
		}
		m.receipts[[2]string{key, id}] = first
	}
	m.addPastOf(seen, first.at)
	return m.wrap(seen, first.reply), nil
}

// addPastOf adds the settled writes, and the one at a place, if any, with all that it depends on.
func (m *model) addPastOf(seen past, at int) {
	m.addSettled(seen)
	if at >= 0 {
		seen.Or(seen, m.writes[at].past)
	}
}

// inspect answers a WP.READ.
func (m *model) inspect(key, tokens string, words []string) ([]byte, error) {
	seen, errToken := m.pastOf(tokens)
	command, errCommand := encode(words)
	if err := cmp.Or(errToken, errCommand); err != nil {
		return nil, err
	}
	if keycmd.Writes(command) {
		return nil, fmt.Errorf("ERR %s writes, so send it with WP.DO", words[0])
	}
	m.noteRead(seen, key)
	at, _ := m.shown(key, seen)
	reply, _ := m.run(key, at, command, nil)
	return m.wrap(seen, reply), nil
}

func (m *model) wrap(seen past, reply keycmd.Reply) []byte {
	return reply.AppendRESP(resp.AppendBulk(resp.AppendArray(nil, 2), m.tokenOf(seen)), resp.V2)
}

func encode(words []string) ([]byte, error) {
	args := bytesOf(words)
	if strings.EqualFold(words[0], "EVAL") && len(words) > 1 {
		return keycmd.EncodeScript(nil, args[1], args[2:], false)
	}
	return keycmd.Encode(nil, args[0], args[1:])
}

func bytesOf(words []string) [][]byte {
	all := make([][]byte, len(words))
	for i, word := range words {
		all[i] = []byte(word)
	}
	return all
}

// run gives a command the write at a place, or none if that is -1.
func (m *model) run(key string, at int, command []byte, other func([]byte) (keycmd.State, error)) (keycmd.Reply, []keycmd.Effect) {
	runner := keycmd.Runner{Scripts: m.scripts}
	reply, _, _ := runner.Run(nil, keycmd.Call{Key: []byte(key), Command: command, Now: m.began + stamp.Span(m.now), Other: other}, m.stateOf(at))
	return reply, runner.Effects()
}

func (m *model) stateOf(at int) (state keycmd.State) {
	if at >= 0 && m.writes[at].liveAt(m.now) && !m.writes[at].noRow {
		w := &m.writes[at]
		if state = (keycmd.State{Found: true, Type: w.kind, Value: w.value}); w.expires != 0 {
			state.Deadline = m.began + stamp.Span(w.expires)
		}
	}
	return state
}

func (m *model) decision(key string, from origin, state keycmd.State, seen past) write {
	w := m.newWrite(key, nil, nil)
	w.at, w.origin, w.past = m.now, from, seen
	w.date, w.decided = dates.Add(1), true
	if state.Found {
		w.value, w.kind = append([]byte{}, state.Value...), state.Type
	}
	if state.Deadline != 0 {
		w.expires = time.Duration(state.Deadline-m.began) * time.Microsecond
	}
	return w
}
