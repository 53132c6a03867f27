package daemon

import (
	"context"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestARelayTakesOnlyASocketThatWasLeft(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path must be short
	defer testutil.Must(net.Listen("unix", "used")).Close()
	left := testutil.Must(net.ListenUnix("unix", &net.UnixAddr{Name: "left"}))
	left.SetUnlinkOnClose(false)
	left.Close()
	testutil.NoError(t, os.WriteFile("file", []byte("kept"), 0o600))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	const loopback = "127.0.0.1:0"
	for cfg, want := range map[RelayConfig]string{
		{Socket: "left", Listen: loopback}:               "",
		{Socket: "used", Listen: loopback}:               "another process",
		{Socket: "file", Listen: loopback}:               "is no socket",
		{Socket: "", Listen: loopback}:                   "not the path",
		{Socket: "@name", Listen: loopback}:              "not the path",
		{Socket: "new", Listen: "0.0.0.0:0"}:             "beyond loopback",
		{Socket: "new", Listen: loopback, Keys: "empty"}: "--keys",
	} {
		if err := RunRelay(ended, cfg, slog.New(slog.DiscardHandler)); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", cfg, err, want)
		}
	}
	if string(testutil.Must(os.ReadFile("file"))) != "kept" {
		t.Error("the file was changed")
	}
	testutil.Must(net.Dial("unix", "used")).Close()
}
