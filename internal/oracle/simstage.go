package oracle

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// stage is a node's hub under one schema. It outlasts a migration as one of package engine does.
type stage struct {
	schema   *row.Schema
	compiler *query.Compiler
	hub      *group.Hub
	former   *store.Former
	frozen   bool
}

func (n *simNode) current() *stage { return n.stages[len(n.stages)-1] }

func (n *simNode) begin(version uint64) {
	rules, err := query.RulesOf(n.schema)
	if !n.migrates {
		must(err)
	}
	s := &stage{schema: n.schema, compiler: query.NewCompiler(n.schema, rules), former: store.NewFormer(n.schema)}
	s.compiler.Gathered = cmp.Or(n.Knobs.Gathered, s.compiler.Gathered)
	s.hub = group.NewHub(group.Config{
		Epoch: row.Epoch{ID: epoch, Schema: n.schema}, Compiler: s.compiler,
		Budget: group.Budget{
			View: n.budget, Queries: plenty, UserRows: cmp.Or(n.Knobs.UserRows, plenty), NodeRows: plenty,
			UserWork: cmp.Or(4*n.Knobs.TickWork, plenty),
		},
		Grace: grace, Gap: time.Duration(n.Knobs.GapMS) * time.Millisecond, Unshared: n.Knobs.Unshared,
		RecordSoon:  time.Duration(n.Knobs.RecordMS) * time.Millisecond,
		ReviewSeats: time.Duration(n.Knobs.ReviewMS) * time.Millisecond,
	}, store.Tick{Version: version, Snapshot: n.store.Snapshot()})
	s.hub.Hold = time.Duration(n.Knobs.GapMS*(n.Knobs.Root%2)) * time.Millisecond
	n.stages = append(n.stages, s)
}

// advance takes over a tick.
func (n *simNode) advance(t store.Tick) {
	defer t.Snapshot.Release()
	n.schema = cmp.Or(t.Schema, n.schema)
	for _, s := range n.stages {
		if s.frozen {
			continue
		}
		if t.Snapshot.Retain(); s.schema == n.schema {
			must(s.hub.Advance(t))
		} else if s.frozen = !s.outlast(t); s.frozen {
			n.counts["frozen hubs"]++
		}
	}
	if !t.More && n.current().schema != n.schema {
		n.begin(t.Version)
	}
}

func (s *stage) outlast(t store.Tick) bool {
	t, ok, err := s.former.Translate(t, s.hub.Views().Snapshot())
	if must(err); ok && t.Schema != nil {
		if _, ok = s.hub.Narrow(t.Schema); !ok {
			t.Snapshot.Release()
		}
	}
	if ok {
		must(s.hub.Advance(t))
	}
	return ok
}

func (s *stage) end() {
	s.hub.Shutdown(protocol.Errorf(protocol.Draining, "the node is gone"))
	s.former.Close()
}

// moveOn takes the socket's group to its node's current stage, and reports whether it was in another.
func (s *socket) moveOn() bool {
	to := s.node.current()
	if s.group == nil || s.stage == to {
		return false
	}
	s.log("client %d moves on to schema %d", s.client.number, to.schema.Number)
	if s.stage.hub.Holds(s.group) {
		s.counts["groups that a migration held"]++
	}
	m := s.stage.hub.MoveOn(s.group, to.schema)
	if s.stage, s.group = to, group.Ended(); m != nil {
		m.Prepare(to.compiler)
		var err error
		s.group, err = to.hub.MoveIn(s.now, m)
		must(err)
	}
	return true
}

// replace ends a client's groups in former stages.
func (n *simNode) replace(client string) {
	for _, s := range n.stages[:len(n.stages)-1] {
		s.hub.Replace(client)
	}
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
	if s.schemaID = s.announced; s.stage != s.node.current() {
		s.counts["patches from a former hub"]++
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
