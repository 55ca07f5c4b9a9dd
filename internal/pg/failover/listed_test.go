package failover

import (
	"maps"
	"slices"
	"testing"
)

func TestABrokenHandshakeThatWasListedNeedsNoWordUnlessItsNameHasFollowedSince(t *testing.T) {
	p := newPrimary(t, true)
	p.exec(makeSpare)
	p.say(MayPromote, "spare")
	p.leave(p.connect("walreceiver"))
	_, err := Survey(p.Context(), p.role, false, true)
	p.must(err)
	bare := sender{Connection: "2", Name: "walreceiver", Kind: hidden}
	slotted := sender{Connection: "2", Name: "walreceiver", Kind: hidden, Slot: "spare"}
	for name, c := range map[string]struct {
		looks            [][]sender
		watched, awaited bool
	}{
		"it takes its slot at once":      {[][]sender{{slotted}}, true, false},
		"its next handshake is seen":     {[][]sender{nil, {bare}, {slotted}}, true, false},
		"it has followed without a slot": {[][]sender{{bare}, nil, {slotted}}, true, true},
		"no tailer has watched":          {[][]sender{nil, {slotted}}, false, true},
	} {
		l, err := takeLook(p.Context(), p.role, lookSQL)
		p.must(err)
		l.Watched = c.watched
		for _, l.Senders = range c.looks {
			l.Seen = slices.Collect(maps.Values(l.sightings()))
		}
		if _, awaited := l.recorded()[ID{Name: "walreceiver"}]; awaited != c.awaited {
			t.Errorf("%s: awaited is %v", name, awaited)
		}
	}
	p.standby("walreceiver", "spare")
	p.want("spare 1/1")
}
