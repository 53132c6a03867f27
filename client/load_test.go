package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// copies is a row in a database whose standby is stuck. Its revision is its value.
func copies(standby, primary int64, asked *[]client.Source) client.Loader {
	return func(_ context.Context, from client.Source) ([]byte, int64, error) {
		*asked = append(*asked, from)
		revision := map[client.Source]int64{client.AnyCopy: standby, client.Primary: primary}[from]
		return fmt.Append(nil, revision), revision, nil
	}
}

func TestRowThatTheCacheCannotJudgeComesFromThePrimary(t *testing.T) {
	const stale = "-STALE old; known revision 2\r\n"
	both, primary := []client.Source{client.AnyCopy, client.Primary}, []client.Source{client.Primary}
	for _, story := range []struct {
		command, answer string
		want            []client.Source
	}{
		{"WP.ROWS", "-TRYAGAIN later\r\n", primary},
		{"WP.LOAD", "-BUSY later\r\n", primary},
		{"WP.FILL", "-TRYAGAIN later\r\n", both},
		{"WP.FILL", "-BADID the ticket is too old; server time 5\r\n", both},
		{"WP.FILL", stale, both},
	} {
		scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			f.answerWith(func(r request) string { return map[string]string{story.command: story.answer}[r.words[0]] })
			var asked []client.Source
			row, err := c.GetOrLoadRow(ctx, "absent", client.RowOptions{StandbyLag: noLag}, copies(1, 2, &asked))
			if string(row) != "2" || err != nil || !slices.Equal(asked, story.want) {
				t.Errorf("%+v: got %q, %v from %v", story, row, err, asked)
			}
			if story.answer == stale {
				_, err = c.GetOrLoadRow(ctx, "absent", client.RowOptions{StandbyLag: noLag}, copies(1, 1, &asked))
				wantError(t, err, client.ErrStale)
			}
		})
	}
}

func TestUnreachableCacheIsPassedOverAtOnce(t *testing.T) {
	for name, fault := range map[string]func(*fakeRegion, string){"killed": (*fakeRegion).kill, "paused": func(f *fakeRegion, addr string) { f.pause(addr) }} {
		scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			for i := range 6 {
				fault(f, fmt.Sprintf("n%d:1", i))
			}
			start := time.Now()
			row, err := c.GetOrLoad(ctx, "k", 0, func(context.Context) ([]byte, error) { return []byte("row"), nil })
			if string(row) != "row" || err != nil || time.Since(start) > 400*time.Millisecond {
				t.Errorf("with every server %s: got %q, %v after %v", name, row, err, time.Since(start))
			}
		})
	}
}

func noLag(context.Context) (time.Duration, error) { return 0, nil }

func TestCallersWaitForALiveLoadUpToTheirDeadlineOrAMinute(t *testing.T) {
	for _, c := range []struct {
		load, deadline, took time.Duration
		want                 string
	}{
		{8 * time.Second, time.Hour, 8 * time.Second, "theirs"},
		{8 * time.Second, 6 * time.Second, 6 * time.Second, ""},
		{time.Hour, time.Hour, time.Minute, "own"},
	} {
		scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, cache *client.Client) {
			ctx, cancel := context.WithTimeout(ctx, c.deadline)
			defer cancel()
			began := time.Now()
			f.answerWith(func(r request) string {
				value, text := map[bool]string{false: "$-1", true: "$6\r\ntheirs"}[time.Since(began) >= c.load], tokenAt(0, 1)
				return map[string]string{"WP.LOAD": fmt.Sprintf("*3\r\n$%d\r\n%s\r\n%s\r\n$-1\r\n", len(text), text, value)}[r.words[0]]
			})
			row, err := cache.GetOrLoad(ctx, "absent", 0, func(context.Context) ([]byte, error) { return []byte("own"), nil })
			if took := time.Since(began).Truncate(100 * time.Millisecond); string(row) != c.want || took != c.took || errors.Is(err, context.DeadlineExceeded) != (c.want == "") {
				t.Errorf("%+v: got %q, %v after %v", c, row, err, took)
			}
		})
	}
}
