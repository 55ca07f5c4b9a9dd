package oracle

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

func (n *simNode) newCompiler() *query.Compiler {
	rules, err := query.RulesOf(n.schema)
	if !n.migrates {
		must(err)
	}
	c := query.NewCompiler(n.schema, rules)
	c.Gathered = cmp.Or(n.Knobs.Gathered, c.Gathered)
	return c
}

func (n *simNode) begin(version uint64) {
	n.hub = group.NewHub(group.Config{
		Epoch: row.Epoch{ID: epoch, Schema: n.schema}, Compiler: n.newCompiler(),
		Budget: group.Budget{
			View: n.budget, Queries: plenty, UserRows: cmp.Or(n.Knobs.UserRows, plenty), NodeRows: plenty,
			UserWork: cmp.Or(4*n.Knobs.TickWork, plenty),
		},
		Grace: grace, Gap: time.Duration(n.Knobs.GapMS) * time.Millisecond, Unshared: n.Knobs.Unshared,
		RecordSoon:  time.Duration(n.Knobs.RecordMS) * time.Millisecond,
		ReviewSeats: time.Duration(n.Knobs.ReviewMS) * time.Millisecond,
	}, store.Tick{Version: version, Snapshot: n.store.Snapshot()})
	n.hub.Hold = time.Duration(n.Knobs.GapMS*(n.Knobs.Root%2)) * time.Millisecond
}

// adopted returns the schema of the node's latest whole version.
func (n *simNode) adopted() *row.Schema { return n.hub.Compiler().Schema() }

// advance takes over a tick.
func (n *simNode) advance(t store.Tick) {
	n.schema = cmp.Or(t.Schema, n.schema)
	must(n.hub.Advance(t))
	if !t.More && n.adopted() != n.schema {
		n.hub.Adopt(n.newCompiler())
	}
}

// usher takes one step after a migration, and reports whether there was one to take.
func (n *simNode) usher() bool {
	scoutFirst := n.hub.Lingering() > 0 && n.noisy()
	switch {
	case n.stalled != nil && !n.stalled.Ushers:
		return false
	case !scoutFirst && n.hub.MoveOn():
		n.world.log("node %d: moves a group on", n.number)
	case !n.lingers && n.hub.Scout():
		n.world.log("node %d: scouts for a group", n.number)
		n.counts["scouts"]++
	default:
		return n.hub.MoveOn()
	}
	return true
}

// announce follows what the client makes of a schema, which takes effect with the next patch.
func (s *socket) announce(id string, text []byte) {
	if s.schemas[id] == nil {
		schema, err := row.ParseSchema(text)
		must(err)
		s.schemas[id] = schema
	}
	s.announced = id
}

func (s *socket) takeUpSchema() *row.Schema {
	was, now := s.schemas[s.schemaID], s.schemas[s.announced]
	for item := range s.sent {
		if was != now && (int(item.Table) >= len(now.Tables) || now.Tables[item.Table].Hidden ||
			now.Tables[item.Table].Revision != was.Tables[item.Table].Revision) {
			delete(s.sent, item)
		}
	}
	s.schemaID = s.announced
	if s.group != nil && s.node.hub.CompilerOf(s.group) != s.node.hub.Compiler() {
		s.counts["patches under a former schema"]++
	}
	return now
}

// checkExtra fails if a client's schema names a column that is gone, or its row has a stale value there.
func (c *simClient) checkExtra(v *version, table uint32, cells row.Row, r *record) {
	t, plain := c.schema.Tables[table], c.engine.Tables[table]
	place, l := extraPlace(plain), v.layouts[t.Name]
	if len(t.Columns) == len(plain.Columns) || t.Columns[place].Name == "" {
		return
	}
	if t.Columns[place].Name != l.extra || !slices.Equal(cells.Cell(place), l.cell(c.born[r])) {
		fail("column", "at version %d, %s has %q with %v", v.number, r.label, t.Columns[place].Name, cells.Cell(place))
	}
}
