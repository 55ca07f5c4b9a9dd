package fault

import (
	"testing"

	"github.com/levada-sync/levada/lab/report"
)

func TestARestartMustBeFeltAlsoWhereFaultsOverlap(t *testing.T) {
	for name, c := range map[string]struct {
		dropped                                      int
		hadClients, handedOver, anotherIsWell, valid bool
	}{
		"alone, with hand-overs":       {hadClients: true, handedOver: true, anotherIsWell: true, valid: true},
		"alone, with a drop as well":   {dropped: 1, hadClients: true, handedOver: true, anotherIsWell: true},
		"alone, with no effect":        {hadClients: true, anotherIsWell: true},
		"overlapped, with hand-overs":  {hadClients: true, handedOver: true, valid: true},
		"overlapped, with drops":       {dropped: 9, hadClients: true, valid: true},
		"overlapped, with no effect":   {hadClients: true},
		"overlapped, of an empty node": {valid: true},
	} {
		if err := judgeDrain(report.Window{Clients: c.dropped}, c.hadClients, c.handedOver, c.anotherIsWell); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}
