package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/groups"
	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/lab/oracle/cases"
)

func (n *simNode) newCompiler(schema *row.Schema) *compile.Compiler {
	if !n.migrates {
		_, err := permit.RulesOf(schema)
		cases.Must(err)
	}
	return compile.CompilerOf(schema, nil)
}

func (n *simNode) begin(epoch row.Epoch, version uint64) {
	k := &n.Knobs
	hasher := rows.Hasher{Seed: n.Seed + uint64(n.number), Distinct: k.Hashes}
	n.rows = rows.NewTable(hasher)
	config := views.Config{Buckets: 16, Unshared: k.Unshared, Polled: k.Polled, Env: ivm.Env{
		Hasher: hasher, Rows: n.rows,
		MaxRows: cmp.Or(k.Rows, plenty), MaxBytes: cmp.Or(k.Bytes, plenty), Tuning: k.Tuning, Trace: n.notePath,
		Advisor: &n.advisor,
	}}
	if n.number < len(k.Spare) {
		config.Env.Tuning.Spare = 1 + k.Spare[n.number]
	}
	config.Kept = views.Kept{For: time.Duration(k.KeptMS) * time.Millisecond, Changes: k.KeptChanges, Bytes: k.KeptBytes}
	if config.LargeTick = k.Large; k.Slices {
		config.ReadPrice = sched.SliceTime / 16
	}
	n.hub = groups.New(groups.Config{
		Epoch: epoch, Compiler: n.newCompiler, Views: config,
		Limits: groups.Limits{
			Queries: plenty, Closed: 1, UserBytes: cmp.Or(k.UserBytes, 1<<40), NodeBytes: cmp.Or(k.NodeBytes, 1<<40),
			Wait: cmp.Or(time.Duration(k.WaitMS)*time.Millisecond, 24*time.Hour),
		},
		Grace:      cases.Grace,
		RecordSoon: time.Duration(k.RecordMS) * time.Millisecond,
	}, store.Tick{Version: version, Snapshot: n.store.Snapshot()})
	n.hub.Pacer = pace.New(time.Duration(k.GapMS)*time.Millisecond, pace.Load{Cores: 1}, 20_000)
	if k.HoldMS > 0 { // a full link holds every change, for three budgets
		n.hub.Pacer = pace.New(time.Duration(k.HoldMS)*time.Millisecond, pace.Load{Link: 1}, 0)
	}
	n.hub.SetTime(n.now)
	n.hub.KeepOldSchemas(n.lingers)
}

// adopted returns the schema of the node's latest whole version.
func (n *simNode) adopted() *row.Schema { return n.hub.Compiler().Schema() }

// announce follows what the client makes of a schema, which takes effect with the next patch.
func (s *socket) announce(id string, text []byte) {
	if s.schemas[id] == nil {
		schema, err := row.ParseSchema(text)
		cases.Must(err)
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
	if s.group != nil && s.group.OnOldSchema() {
		s.Counts["patches under a former schema"]++
	}
	return now
}

// checkExtra fails if a client's schema names a column that is gone, or its row has a stale value there.
func (c *simClient) checkExtra(v *Version, table uint32, cells row.Row, r *cases.Record) {
	t, plain := c.schema.Tables[table].Whole(), c.Engine.Tables[table]
	place, l := cases.ExtraPlace(plain), v.layouts[t.Name]
	if len(t.Columns) == len(plain.Columns) || t.Columns[place].Name == "" {
		return
	}
	if t.Columns[place].Name != l.extra || !slices.Equal(cells.Cell(place), l.cell(c.born[r])) {
		cases.Fail("column", "at version %d, %s has %q with %v", v.number, r.Label, t.Columns[place].Name, cells.Cell(place))
	}
}
