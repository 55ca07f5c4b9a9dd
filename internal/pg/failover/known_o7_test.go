//go:build knownbugs

package failover

import "testing"

func TestABrokenHandshakeThatWasListedNeedsNoWord(t *testing.T) {
	p := newPrimary(t, true)
	p.exec(makeSpare)
	p.say(MayPromote, "spare")
	p.leave(p.connect("walreceiver"))
	_, err := Survey(p.Context(), p.role, false, true)
	p.must(err)
	p.standby("walreceiver", "spare")
	p.want("spare 1/1")
}
