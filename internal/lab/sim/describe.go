package sim

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

var (
	// times matches cluster times near the epoch.
	times = regexp.MustCompile(`\b1(800000|799999)\d{9}\b`)
	// blanks matches fields that say nothing, and the unused end of a vector.
	blanks = regexp.MustCompile(`"\w+":(0|false|null|""|\[[0,]*\]|\{[,]*\}),?|\{\},?`)
	tails  = regexp.MustCompile(`(,0){3,}\]`)
)

// describe renders a batch for the trace, a message to a line.
func describe(batch []byte) string {
	var text strings.Builder
	var reader wire.Reader
	for len(batch) > 0 {
		shard, m, rest, err := reader.Next(batch)
		if err != nil {
			return err.Error()
		}
		batch = rest
		if frame, ok := m.(*wire.Usual); ok {
			usual.Spell(frame, func(shard keyspace.Shard, m wire.Message) { describeMessage(&text, "usual ", shard, m) })
		} else {
			describeMessage(&text, "", shard, m)
		}
	}
	return text.String()
}

func describeMessage(text *strings.Builder, prefix string, shard keyspace.Shard, m wire.Message) {
	fields, _ := json.Marshal(m) // messages hold only numbers, bytes and lists
	for blanks.Match(fields) {
		fields = blanks.ReplaceAll(fields, nil)
	}
	short := times.ReplaceAllStringFunc(tails.ReplaceAllString(string(fields), "]"), func(digits string) string {
		t, _ := strconv.ParseInt(digits, 10, 64)
		return strconv.FormatInt(t-int64(epoch), 10)
	})
	if text.Len() > 0 {
		text.WriteString("\n                    ")
	}
	fmt.Fprintf(text, "%s%s/%d %s", prefix, strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire."), shard, strings.ReplaceAll(short, `"`, ""))
}
