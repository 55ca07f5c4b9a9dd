//go:build knownbugs

package balance

import (
	"testing"
	"time"
)

// An overloaded Postgres answers a few nodes in time, and those cannot take the clients of all the others.
func TestANodeKeepsItsClientsWhilePostgresIsSlowForMostNodes(t *testing.T) {
	var f Fitness
	now := time.Now()
	f.Observe(Vitals{Serving: true, PostgresLost: 3 * time.Second}, now)
	for range 13 {
		f.Compare(Health{FreshFor: time.Minute}, now)
	}
	f.Compare(Health{FreshFor: time.Minute, WritableFor: time.Minute}, now)
	if f.Verdict().HandOver {
		t.Error("fourteen nodes would hand their clients to one")
	}
}
