package database

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

var fares = flag.Int("fares", 20000, "how many fares the table has")

// Fares 1 to 100 are of the airline BA, and each fare's price is its ID plus 100.
const schema = `
	CREATE SEQUENCE revisions;
	CREATE TABLE fares (id int PRIMARY KEY, airline text, price int, revision bigint DEFAULT nextval('revisions'));
	INSERT INTO fares SELECT id, CASE WHEN id <= 100 THEN 'BA' ELSE 'AF' END, id + 100 FROM generate_series(1, %d) id`

// agency is a travel agency's database and cache.
type agency struct {
	db         *postgres
	cluster    *devtest.Cluster
	east, west *client.Client
	// everywhere has a client of each node.
	everywhere []*client.Client
}

func TestNoOldPriceComesFromTheDatabase(t *testing.T) {
	a := &agency{db: startPostgres(t, fmt.Sprintf(schema, *fares))}
	a.cluster = devtest.Start(t, devtest.Options{Regions: 2, Nodes: 3, NoRace: true})
	a.east, a.west = a.patientClient(t, "us-east-1"), a.patientClient(t, "us-west-1")
	for _, node := range a.cluster.File().Nodes {
		a.everywhere = append(a.everywhere, a.patientClient(t, node.Name))
	}
	t.Run("a fill from a standby", a.fillFromAStandby)
	t.Run("a purge with a fill in flight", a.purgeWithAFillInFlight)
	t.Run("a change while warming", a.changeWhileWarming)
}

// patientClient returns a client that waits for a busy machine instead of falling back.
func (a *agency) patientClient(t *testing.T, node string) *client.Client {
	cache, err := client.Dial(t.Context(), client.Options{Addrs: []string{a.cluster.Node(node).Addr}, Timeout: time.Minute, FallbackAfter: time.Minute})
	testutil.NoError(t, err)
	t.Cleanup(func() { _ = cache.Close() })
	return cache
}

func begin(t *testing.T) context.Context { return client.WithSession(t.Context(), client.NewSession()) }

func standbyLag(context.Context) (time.Duration, error) { return standbyDelay, nil }

func key(id int) string { return fmt.Sprint("fare:", id) }

func (a *agency) loader(id int) client.Loader {
	return func(ctx context.Context, from client.Source) (price []byte, revision int64, err error) {
		pool := map[client.Source]*pgxpool.Pool{client.AnyCopy: a.db.standby, client.Primary: a.db.primary}[from]
		err = pool.QueryRow(ctx, "SELECT price::text, revision FROM fares WHERE id = $1", id).Scan(&price, &revision)
		return price, revision, err
	}
}

// raise adds 1,000 to the prices of some fares, and returns the highest new revision.
func (a *agency) raise(t *testing.T, which string) (revision int64) {
	t.Helper()
	testutil.NoError(t, a.db.primary.QueryRow(t.Context(), `
		WITH changed AS (UPDATE fares SET price = price + 1000, revision = nextval('revisions') WHERE `+which+` RETURNING revision)
		SELECT max(revision) FROM changed`).Scan(&revision))
	return revision
}

// expectRaised checks what each node gives a session.
func (a *agency) expectRaised(session context.Context, t *testing.T, group string, ids ...int) {
	t.Helper()
	origin, err := client.SessionFrom(session)
	testutil.NoError(t, err)
	for _, cache := range a.everywhere {
		for _, id := range ids {
			// Each read has a fork, so that it gains nothing from the one before.
			ctx := client.WithSession(session, origin.Fork())
			price, err := cache.GetOrLoadRow(ctx, key(id), client.RowOptions{TTL: time.Hour, Group: group, StandbyLag: standbyLag}, a.loader(id))
			if string(price) != fmt.Sprint(id+1100) || err != nil {
				t.Errorf("fare %d costs %s (%v), but the database has %d", id, price, err, id+1100)
			}
		}
	}
}

// awaitEverywhere waits until every node shows a session's writes to new sessions. The fault suite times that.
func (a *agency) awaitEverywhere(session context.Context, t *testing.T) {
	a.cluster.AwaitVisible(t, testutil.Must(client.SessionFrom(session)).Export())
}

func (a *agency) fillFromAStandby(t *testing.T) {
	const followed, raced, untouched = 111, 112, 113
	ctx, options := begin(t), client.RowOptions{TTL: time.Hour, StandbyLag: standbyLag}
	revision := a.raise(t, "id = 112")
	// This fill comes between the commit and the delete.
	_, err := a.west.GetOrLoadRow(begin(t), key(raced), options, a.loader(raced))
	testutil.NoError(t, err)
	testutil.NoError(t, a.east.DelRow(ctx, key(raced), revision))
	testutil.NoError(t, a.east.DelRow(ctx, key(followed), a.raise(t, "id = 111")))
	testutil.NoError(t, a.east.DelRow(ctx, key(untouched), a.raise(t, "id = 113")))

	var loaded []string
	price, err := a.west.GetOrLoadRow(ctx, key(followed), options, func(ctx context.Context, from client.Source) ([]byte, int64, error) {
		price, revision, err := a.loader(followed)(ctx, from)
		loaded = append(loaded, string(price))
		return price, revision, err
	})
	if string(price) != "1211" || err != nil || loaded[0] != "211" {
		t.Errorf("got %s (%v) after loading %v; want the standby's 211 refused, and then 1211", price, err, loaded)
	}
	a.expectRaised(ctx, t, "", followed, raced)
	a.awaitEverywhere(ctx, t)
	a.expectRaised(begin(t), t, "", followed, raced, untouched)
}

func (a *agency) purgeWithAFillInFlight(t *testing.T) {
	const inFlight = 7
	ctx, options := begin(t), client.RowOptions{TTL: time.Hour, Group: "BA", StandbyLag: standbyLag}
	for id := 8; id <= 100; id++ {
		_, err := a.west.GetOrLoadRow(ctx, key(id), options, a.loader(id))
		testutil.NoError(t, err)
	}
	changed := false
	_, err := a.west.GetOrLoadRow(begin(t), key(inFlight), options, func(loadCtx context.Context, from client.Source) ([]byte, int64, error) {
		price, revision, err := a.loader(inFlight)(loadCtx, from)
		if !changed {
			a.raise(t, "airline = 'BA'")
			testutil.NoError(t, a.east.Invalidate(ctx, "BA"))
			changed = true
		}
		return price, revision, err
	})
	testutil.NoError(t, err)
	a.expectRaised(ctx, t, "BA", 1, inFlight, 8, 50)
	a.awaitEverywhere(ctx, t)
	a.expectRaised(begin(t), t, "BA", 1, 2, inFlight, 8, 9, 100)
}

// The query's snapshot has the old prices of its first and last fares. They change
// once it has begun, so one after it was filled and one before. Neither line has a revision.
func (a *agency) changeWhileWarming(t *testing.T) {
	first, last, ctx := 199, *fares, begin(t)
	query := a.db.command("psql", a.db.url(1), "-Atc",
		"SELECT json_build_object('key', 'fare:' || id, 'value', price) FROM fares WHERE id >= 199 ORDER BY id")
	rows, err := query.StdoutPipe()
	testutil.NoError(t, err)
	fill := exec.CommandContext(t.Context(), devtest.Binary(t), "fill", "--dir", a.cluster.Dir(), "--ttl", "1h", "--region", "us-east")
	var report strings.Builder
	fill.Stdout, fill.Stderr = &report, t.Output()
	input, err := fill.StdinPipe()
	testutil.NoError(t, err)
	testutil.NoError(t, query.Start())
	testutil.NoError(t, fill.Start())

	lines := bufio.NewReader(rows)
	_, err = io.CopyN(input, lines, 200<<10)
	testutil.NoError(t, err)
	for _, id := range []int{first, last} {
		a.raise(t, fmt.Sprint("id = ", id))
		testutil.NoError(t, a.west.Del(ctx, key(id)))
	}
	_, err = io.Copy(input, lines)
	testutil.NoError(t, err)
	testutil.NoError(t, input.Close())
	testutil.NoError(t, query.Wait())
	testutil.NoError(t, fill.Wait())
	t.Log(&report)

	a.expectCached(ctx, t, []int{first, last}, "", "")
	a.awaitEverywhere(ctx, t)
	a.expectCached(begin(t), t, []int{first, last, first + 1}, "", "", "300")
}

// expectCached checks what each node holds for some fares. An empty price is a miss.
func (a *agency) expectCached(session context.Context, t *testing.T, ids []int, want ...string) {
	t.Helper()
	for _, cache := range a.everywhere {
		for i, id := range ids {
			price, _, err := cache.Get(session, key(id))
			if string(price) != want[i] || err != nil {
				t.Errorf("fare %d is cached as %q (%v), want %q", id, price, err, want[i])
			}
		}
	}
}
