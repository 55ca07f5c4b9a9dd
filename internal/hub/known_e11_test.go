//go:build knownbugs

package hub

import (
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// An app asks for the rows whose ids are on the screen, ten times a second while the user scrolls. It closes each query when
// it opens the next, so only one is ever open.
func scrollByIDs(t *testing.T, ids int) {
	const byIDs = `{"from": "notice", "where": ["id", "in", {"param": "p"}]}`
	n := newNode(t)
	n.notices(10)
	d := n.connect(1)
	for page := range 500 {
		list := make([]json.Number, ids)
		for i := range list {
			// These have 19 digits, as ids of the snowflake kind do. A UUID takes twice as many bytes.
			list[i] = json.Number(strconv.Itoa(1e18 + page + i))
		}
		id := d.open(byIDs, list)
		n.wait(100 * time.Millisecond)
		if state := d.states[id]; state.State != protocol.Complete {
			t.Fatalf("page %d, the only open query, is refused as %s: %s", page, state.Code, state.Message)
		}
		d.close(id)
	}
}

func TestClosedQueriesWithLongListsMakeRoom(t *testing.T) {
	t.Run("control: 100 ids", func(t *testing.T) { scrollByIDs(t, 100) })
	t.Run("1,000 ids", func(t *testing.T) { scrollByIDs(t, 1000) })
}
