package observe

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

func TestAReplicaThatIsBeingCopiedIsNotAlone(t *testing.T) {
	var report survey.Report
	report.Replicas = []replica.Status{{State: replica.Waiting, Copying: true}, {State: replica.Superseded}, {State: replica.Active}, {State: replica.AwaitsOperator}}
	want := `
# HELP waypoint_seats_alone Replicas that hear neither of the other two, and so cannot acknowledge writes.
# TYPE waypoint_seats_alone gauge
waypoint_seats_alone 2
`
	replicas := prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { sink(metrics).replicas(&report) })
	if err := testutil.CollectAndCompare(replicas, strings.NewReader(want), "waypoint_seats_alone"); err != nil {
		t.Error(err)
	}
}
