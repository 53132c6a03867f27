package client

// overtaken holds the calls that later ones have passed. The server numbers them from
// zero, and answers them in nearly that order, so a window on the numbers is short.
type overtaken struct {
	calls []*call // from the oldest that waits, with nil for those that do not
	first int64   // the number of calls[0]
	count int
}

func (o *overtaken) add(cmd *call) { o.calls, o.count = append(o.calls, cmd), o.count+1 }

// take removes a call. It returns nil if none of that number waits.
func (o *overtaken) take(number int64) (cmd *call) {
	at := number - o.first
	if at < 0 || at >= int64(len(o.calls)) || o.calls[at] == nil {
		return nil
	}
	cmd, o.calls[at], o.count = o.calls[at], nil, o.count-1
	for len(o.calls) > 0 && o.calls[0] == nil {
		o.calls, o.first = o.calls[1:], o.first+1
	}
	return cmd
}
