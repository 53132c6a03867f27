package trunk

import "testing"

func TestASessionEndsWhenARecoverysLastLaneIsGivenUp(t *testing.T) {
	trunk, l := idleLane(t)
	const now = 2 * giveUpAfter
	trunk.ping(l, 0)
	l.distrust()
	// A lane that has since closed was answered just now.
	trunk.path.answeredAt, trunk.path.reserveUntil = now, now+recoveryWithin
	trunk.dials.notBefore = now + holdBack
	if trunk.tick(now); trunk.session != nil {
		t.Error("the session outlived its lanes")
	}
}
