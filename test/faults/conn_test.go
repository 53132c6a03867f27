package faults

import (
	"bytes"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// pipeline sends the commands at once, and returns their replies.
func pipeline(c *rawresp.Conn, commands [][]string) ([]resp.Value, error) {
	err := c.Send(patience, commands...)
	replies := make([]resp.Value, len(commands))
	for i := 0; i < len(replies) && err == nil; i++ {
		replies[i], err = c.Replies.Read()
	}
	return replies, err
}

// exchange sends encoded commands, and returns all their replies unparsed.
func exchange(c *rawresp.Conn, commands []byte) (replies []byte, err error) {
	const end = "end of the replies"
	if _, err = c.Write(resp.AppendCommand(commands, "ECHO", end)); err != nil {
		return nil, err
	}
	for buf := make([]byte, 16<<10); err == nil && !bytes.HasSuffix(replies, []byte(end+"\r\n")); {
		var n int
		n, err = c.Read(buf)
		replies = append(replies, buf[:n]...)
	}
	return replies, err
}

// silent is the outcome of a call that got no reply.
const silent = "silent"

// outcome is empty for success, and otherwise silent or the error's prefix.
func outcome(reply resp.Value, err error) string {
	if err != nil {
		return silent
	}
	if reply.Kind != resp.Error {
		return ""
	}
	prefix, _, _ := strings.Cut(string(reply.Text), " ")
	return prefix
}

func retryable(outcome string) bool {
	return slices.Contains([]string{silent, "TRYAGAIN", "TIMEOUT", "CLUSTERDOWN", "MASTERDOWN", "BUSY"}, outcome)
}
