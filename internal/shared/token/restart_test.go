package token

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestATimeFromBeforeARestartSurvives(t *testing.T) {
	const backup, lost, restart, later = 100, 200, 300, 400
	wrote := Token{Cluster: 1, Now: backup, Cut: stamp.Vector{backup}}
	wrote.Wrote(Write{Safe: lost})
	sound := Token{Cluster: 1, Now: backup, Cut: stamp.Vector{backup}}
	sound.Cross(restart)
	sound.Saw(&stamp.Vector{later}, later)
	lifted := wrote
	lifted.Cross(restart)
	lifted.Saw(&stamp.Vector{later}, later)
	for text, want := range map[string]stamp.Time{
		sound.String():                        backup,
		sound.String() + ".new":               backup,
		lifted.String():                       lost,
		wrote.String() + "." + sound.String(): lost,
		sound.String() + "." + wrote.String(): lost,
	} {
		got, err := Parse([]byte(text))
		if err != nil || got.Restart != restart || got.Before != (stamp.Vector{want}) {
			t.Errorf("got %+v, %v, and not a time of %d before the restart", got, err, want)
		}
	}
}

func TestTheLargestTokenThatCrossedARestartFits(t *testing.T) {
	const now = 1<<timeBits - 1
	const early = now - 1<<(8*ageBytes) + 1
	full := Token{Cluster: 1, Era: now, Now: now, Cut: stamp.Vector{early, early, early, early, early, early}}
	for i := range stamp.Time(MaxRecent) {
		full.Wrote(Write{Safe: early + 1 + i, Region: stamp.Region(i)})
	}
	full.Cross(now)
	text := full.Append(nil)
	got, err := Parse(text)
	if err != nil || len(text) > encoding.EncodedLen(promisedBytes) || got.Past() != full.Past() || got.Before != full.Before {
		t.Errorf("%d characters hold %+v, %v, for %+v", len(text), got, err, full)
	}
}
