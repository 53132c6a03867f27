package settings

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

type command struct {
	Config     string
	Zone       string `default:"none"`
	MaxClients int
	Evict      bool
	Join       []string
	Sync       string `enum:"background,always" default:"background"`
}

func (*command) BeforeResolve(ctx *kong.Context) error {
	return errors.Join(CheckEnvironment(ctx), Resolve(ctx, "config"))
}

func TestSources(t *testing.T) {
	for _, c := range []struct{ file, env, flags, want string }{
		{want: "none 0 false []"},
		{file: "zone = 'a'\nmax-clients = 5\nevict = true\njoin = ['x:1', 'y:2']", want: "a 5 true [x:1 y:2]"},
		{file: "\ufeffzone = 'a' # from Windows\r\nmax_clients = '5'\r\njoin = 'x:1'\r\n", want: "a 5 false [x:1]"},
		{file: "zone = 'a'\nevict = true", env: "WAYPOINT_ZONE=b WAYPOINT_EVICT=false WAYPOINT_JOIN=x:1,y:2", want: "b 0 false [x:1 y:2]"},
		{file: "zone = 'a'\njoin = ['x:1']", env: "WAYPOINT_ZONE=b", flags: "--zone c --join z:3", want: "c 0 false [z:3]"},

		{file: "zoen = 'a'", want: `node.toml: there is no setting "zoen"`},
		{file: "[serve]\nzone = 'a'", want: `there is no setting "serve"`},
		{file: "\nzone = a", want: "node.toml, line 2"},
		{file: "max-clients = 1\nmax_clients = 2", want: `"max-clients" is set twice`},
		{file: "zone = ['a']", want: `the value of "zone" is of the wrong kind`},
		{file: "sync = 'never'", want: `node.toml: "never" is not one of`},
		{env: "WAYPOINT_MAX_CLIENTS=many", want: "--max-clients: in WAYPOINT_MAX_CLIENTS: "},
		{env: "WAYPOINT_ZOEN=a", want: "sets WAYPOINT_ZOEN, but there is no such setting"},
		{env: "WAYPOINT_PORT=7379", want: "sets WAYPOINT_PORT"},
		{env: "WAYPOINT_SERVICE_HOST=h WAYPOINT_SERVICE_PORT=1 WAYPOINT_SERVICE_PORT_PEERS=2 WAYPOINT_PORT=tcp://h:1 WAYPOINT_PORT_1_TCP_PORT=1 WAYPOINT_EU_SERVICE_HOST=h", want: "none 0"},
		{env: "WAYPOINT_SERVICE_SERVICE_HOST=h WAYPOINT_SERVICE_SERVICE_PORT=1 WAYPOINT_SERVICE_PORT=tcp://h:1 WAYPOINT_SERVICE_PORT_1_TCP=tcp://h:1", want: "none 0"},
		{env: "WAYPOINT_PORT_1_SERVICE_HOST=h WAYPOINT_PORT_1_PORT=tcp://h:1", want: "none 0"},
		{file: "\nzone\u00a0= 'a'", want: "line 2: the no-break space (U+00A0) at column 5"},
		{file: "zone =\u00a0'a'", want: "no-break space"},
		{file: "zone = 'a'\u00a0", want: "no-break space"},
		{file: "\u00a0zone = 'a'", want: "no-break space"},
		{file: "zone = \u201ca\u201d", want: "left double quotation mark"},
		{file: "# node\rzone = 'a'\r", want: "ends in CR alone"},
		{flags: "--config missing.toml", want: "missing.toml"},
	} {
		t.Run("", func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "node.toml")
			if err := os.WriteFile(path, []byte(c.file), 0o600); err != nil {
				t.Fatal(err)
			}
			t.Setenv("WAYPOINT_CONFIG", path)
			for pair := range strings.FieldsSeq(c.env) {
				name, value, _ := strings.Cut(pair, "=")
				t.Setenv(name, value)
			}
			var cli struct {
				Serve command `cmd:""`
			}
			_, err := kong.Must(&cli).Parse(strings.Fields("serve " + c.flags))
			got := fmt.Sprintf("%v %v %v %v", cli.Serve.Zone, cli.Serve.MaxClients, cli.Serve.Evict, cli.Serve.Join)
			if err != nil {
				got = err.Error()
			}
			if !strings.Contains(got, c.want) {
				t.Errorf("%+v gave %q", c, got)
			}
		})
	}
}
