//go:build knownbugs

package hub

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A user's budget has room for one project and a half. The laptop's project is emptied, and then the phone opens another.
func TestAnIdleDeviceIsNotChargedForRowsThatLeft(t *testing.T) {
	const project = `{"from": "task", "where": ["project", "=", {"param": "p"}]}`
	for name, opensOneMore := range map[string]bool{"control: the laptop has opened a query since": true, "the laptop is idle": false} {
		t.Run(name, func(t *testing.T) {
			n := newNodeOf(t, openRules, trackerTables())
			n.insert("task", 1800, func(i int) []int { return []int{i, i % 2, i} })
			laptop := n.connect(1)
			laptop.open(project, 0)
			n.wait(time.Second)
			n.config.Limits.UserBytes = laptop.report().Bytes * 3 / 2
			n.commit(n.ops(row.Delete, "task", 900, func(i int) []int { return []int{2 * i} })...)
			if opensOneMore {
				laptop.open(notice, 0)
			}
			n.wait(time.Hour)

			phone := n.connect(1)
			id := phone.open(project, 1)
			n.wait(time.Second)
			if state := phone.states[id]; state.State != protocol.Complete {
				t.Errorf("the laptop has held %d rows for an hour, yet the phone is told: %s", laptop.rows(), state.Message)
			}
		})
	}
}
