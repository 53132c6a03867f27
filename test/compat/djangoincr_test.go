package compat

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestADjangoRedisIncrementThatFailsIsNeitherEmulatedNorResent(t *testing.T) {
	python, cluster := devtest.InstallPython(t), devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	cluster.Fault("kill us-east-2")
	cluster.Fault("kill us-east-3")
	out, err := python.Command("clients/django_incr.py", cluster.Node("us-east-1").Addr).CombinedOutput()
	if err != nil || !timedOut.Match(out) {
		t.Errorf("want the caller to be told of the refusal; got %v\n%s", err, out)
	}
}
