//go:build knownbugs

package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestQueriesInAFewZonesLeaveAnotherDeclaredQueryItsIndex(t *testing.T) {
	const mine = `{"from": "event", "where": ["owner", "=", {"param": "owner"}],
		"order": [["score", "desc"]], "limit": 20}`
	const onDay = `{"from": "event", "computed": {"day": {"expr": ["day", ["col", "at"]], "zone": {"param": "zone"}}},
		"where": ["day", "=", {"param": "day"}], "order": [["score", "desc"]], "limit": 20}`
	a := openTables(`CREATE TABLE event (
			id int PRIMARY KEY, at timestamptz NOT NULL, owner int NOT NULL, score int NOT NULL);
		INSERT INTO event SELECT i, '2024-01-01'::timestamptz + i::int8 * 7919 % 1000000 * interval '60 s',
			i % 20000, i * 31 % 1000 FROM generate_series(1, 1000000) i`, "event")
	w := start(t, a.with("queries", `{"mine": `+mine+`, "onDay": `+onDay+`}`), devcluster.Options{})
	indexes := func() string {
		return strings.Join(find(w.levada("status", "--admin", w.Nodes[0].Admin).text, `(?m)^(event \(.*)$`), "\n")
	}
	w.until("the declared indexes are built", func() bool { return strings.Count(indexes(), "ready") == 2 })

	u := w.connect(1, client.Options{})
	for _, zone := range []string{"Europe/Paris", "America/New_York", "Asia/Tokyo", "Australia/Sydney"} {
		u.complete(onDay, client.Values{"zone": zone, "day": "2024-06-01"})
	}
	time.Sleep(2 * time.Second) // in which the node reviews its indexes
	w.until("no index is being built", func() bool { return !strings.Contains(indexes(), "building") })
	if len(find(indexes(), `(owner, score.*ready)`)) == 0 {
		t.Errorf("a declared query has lost its index:\n%s", indexes())
	}
}
