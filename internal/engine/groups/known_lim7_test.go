//go:build knownbugs

package groups

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// anyZone has every name.
type anyZone struct{}

func (anyZone) Find(name string) (*zone.Rules, error) {
	return zone.New(name, []zone.Change{{At: zone.Start}}), nil
}

func TestACommitThatTouchesNoListWakesNoneHoweverManyZonesAreInUse(t *testing.T) {
	const onDay = `{"from": "event", "computed": {"day": {"expr": ["day", ["col", "at"]], "zone": {"param": "p"}}},
		"where": {"and": [["calendar", "=", 0], ["day", "=", "2024-06-01"]]}, "limit": 20}`
	const ofCalendar = `{"from": "event", "where": ["calendar", "=", {"param": "p"}], "limit": 5}`
	events := storetest.IntTable("event", 1, []string{"id", "calendar"}, []row.Sort{{Column: 1}})
	instant := row.Type{Kind: row.Timestamp, Name: "timestamptz"}
	events.Columns = append(events.Columns, row.Column{Name: "at", Type: instant})
	n := newNodeOf(t, `{"event": {"read": true}}`, []*row.Table{events}, func(c *Config) {
		c.Compiler = func(schema *row.Schema) *compile.Compiler {
			compiler := compile.CompilerOf(schema, nil)
			compiler.Zones = anyZone{}
			return compiler
		}
	})
	for i := range 100 {
		n.connect(i).open(onDay, fmt.Sprintf("Area/%c%c", 'a'+i/26, 'a'+i%26))
	}
	n.wait(time.Second)
	polled := n.stats.Polled
	for i := range 200 {
		n.connect(1000+i).open(ofCalendar, 1+i)
	}
	if n.wait(time.Second); n.stats.Views != 300 {
		t.Fatalf("there are %d views", n.stats.Views)
	} else if more := n.stats.Polled - polled; more > 0 {
		t.Errorf("%d plain lists look at every commit", more)
	}
}
