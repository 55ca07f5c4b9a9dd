//go:build knownbugs

package hub

import (
	"testing"
	"time"
)

// A query that a client has been answered is kept, so the next one's fate depends on whether it came before that answer.
func TestHowSoonAQueryIsReadyDoesNotDecideWhetherALaterOneIsRefused(t *testing.T) {
	var rows []int
	for quick := range 2 {
		n, d := race(t, quick, 700, 1)
		d.close(1)
		n.wait(time.Second)
		d.open(noticesBelow, 600)
		n.unstick()
		n.wait(time.Second)
		rows = append(rows, d.rows())
	}
	if rows[0] != rows[1] {
		t.Errorf("time decides which query is kept: %v", rows)
	}
}
