package control

import (
	"context"
	"slices"
)

// restartAll tells every node at once, and this one last. An operator could not tell them
// one by one, since a node that has restarted may have a protocol that the rest do not.
func (a *Agent) restartAll(ctx context.Context, all states, c Command) error {
	var others []address
	for _, s := range all {
		if s != nil && !s.Retired {
			others = append(others, s.addresses()...)
		}
	}
	others = slices.DeleteFunc(others, func(to address) bool { return to.PeerAddr == a.cfg.Self.PeerAddr })
	// Some have stopped by now, whatever became of the other calls. The operator finds any that has not.
	_, _ = a.exchangeAll(context.WithoutCancel(ctx), others, message{Command: &c})
	return a.obey(ctx, c)
}
