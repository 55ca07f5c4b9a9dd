package group

import (
	"encoding/json"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/resume"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// These tests count what things cost. Whether the answers are right is the business of internal/oracle.

const (
	isMember = `{"exists": {"from": "member", "on": {"project": "project"}, "where": ["person", "=", {"auth": "sub"}]}}`
	rules    = `{
		"notice": {"read": true},
		"member": {"read": ` + isMember + `},
		"task":   {"read": ` + isMember + `},
		"tag":    {"read": {"exists": {"from": "task", "on": {"id": "task"}, "where": ` + isMember + `}}}}`

	notice = `{"from": "notice", "where": ["id", "=", {"param": "p"}]}`
	board  = `{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "desc"]], "limit": 50,
		"related": {"tags": {"from": "tag", "on": {"task": "id"}}}}`
	preload = `{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "desc"]],
		"related": {"tags": {"from": "tag", "on": {"task": "id"}}}}`
	tagged = `{"from": "task", "where": {"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"param": "p"}]}},
		"order": [["rank", "desc"]], "limit": 50}`
)

func intTable(name string, keys int, columns []string, indexes ...[]row.Sort) *row.Table {
	t := &row.Table{Name: name}
	for i, column := range columns {
		t.Columns = append(t.Columns, row.Column{Name: column, Type: row.Type{Kind: row.Int, Name: "int8"}})
		if i < keys {
			t.Key = append(t.Key, i)
		}
	}
	for _, order := range indexes {
		t.Indexes = append(t.Indexes, &row.Index{Order: order})
	}
	return t
}

// node is a hub on a real copy, with openings run in line.
type node struct {
	testing.TB
	*Hub
	store   *store.Store
	opener  *view.Opener
	now     time.Duration
	version uint64
	clients int
	first   *row.Schema
}

func newNode(t testing.TB, tune ...func(*Config)) *node {
	return newNodeOf(t, rules, []*row.Table{
		intTable("notice", 1, []string{"id", "value"}),
		intTable("member", 2, []string{"project", "person"}, []row.Sort{{Column: 1}}),
		intTable("task", 1, []string{"id", "project", "rank"}, []row.Sort{{Column: 1}, {Column: 2, Desc: true}}),
		intTable("tag", 2, []string{"task", "label"}, []row.Sort{{Column: 1}}),
	}, tune...)
}

func newNodeOf(t testing.TB, rules string, tables []*row.Table, tune ...func(*Config)) *node {
	schema := row.NewSchema(append([]*row.Table{row.Ledger()}, tables...))
	schema.Rules = []byte(rules)
	parsed, err := query.ParseRules(schema, []byte(rules))
	if err != nil {
		t.Fatal(err)
	}
	config := Config{
		Epoch: row.Epoch{ID: "test", Schema: schema}, Compiler: query.NewCompiler(schema, parsed),
		Grace: 30 * time.Second,
		Budget: Budget{
			View:    view.Budget{Rows: 1000, Bytes: 1 << 20, OpenReads: 20_000, TickWork: 5000, Spare: 4},
			Queries: 1000, UserRows: 100_000, UserWork: 1 << 30, NodeRows: 10_000_000,
		},
	}
	for _, f := range tune {
		f(&config)
	}
	n := &node{TB: t, store: storetest.Open(t, schema), opener: view.NewOpener(config.Budget.View), version: 1}
	n.first = schema
	n.Hub = NewHub(config, store.Tick{Version: 1, Snapshot: n.store.Snapshot()})
	return n
}

// restart replaces the hub, as if the clients had moved to another node.
func roomForLongLists(c *Config) { c.Budget.View.Rows, c.Budget.View.OpenReads = 50_000, 100_000 }

func (n *node) restart() {
	n.Shutdown(protocol.Errorf(protocol.Draining, "test"))
	n.Hub = NewHub(n.config, store.Tick{Version: n.version, Snapshot: n.store.Snapshot()})
}

func (n *node) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *node) op(kind row.OpKind, table string, values ...int) row.Op {
	var cells row.Row
	for _, v := range values {
		cells = cells.Append(row.AppendInt(nil, int64(v)))
	}
	op := row.Op{Kind: kind, Table: n.config.Epoch.Schema.Table(table).ID, Row: cells}
	if kind == row.Delete {
		op.Key, op.Row = cells, nil
	}
	return op
}

func (n *node) insert(table string, count int, values func(i int) []int) {
	n.advanceInserts(table, count, values)
	n.wait(0)
}

func (n *node) advanceInserts(table string, count int, values func(i int) []int) {
	var ops []row.Op
	for i := range count {
		ops = append(ops, n.op(row.Insert, table, values(i)...))
	}
	n.advance(ops...)
}

// project makes project 1, whose task i has rank i and one tag.
func (n *node) project(members, tasks int) {
	n.insert("member", members, func(i int) []int { return []int{1, i} })
	n.insert("task", tasks, func(i int) []int { return []int{i, 1, i} })
	n.insert("tag", tasks, func(i int) []int { return []int{i, i % 1000} })
}

func (n *node) advance(ops ...row.Op) {
	n.version++
	tick, err := n.store.Apply([]row.Transaction{{Version: n.version, Ops: ops}})
	n.must(err)
	n.must(n.Advance(tick))
}

func (n *node) commit(ops ...row.Op) {
	n.advance(ops...)
	n.wait(0)
}

func (n *node) openNext(worker Worker) bool {
	o := n.NextOpening(worker)
	if o != nil {
		n.opener.Open(o)
		n.must(n.Opened([]*view.Opening{o}))
	}
	return o != nil
}

// wait finishes every opening, and lets time pass.
func (n *node) wait(d time.Duration) {
	for n.Stats.Opening > 0 {
		for worker := range Workers {
			n.openNext(worker)
		}
	}
	for end := n.now + d; ; {
		next := n.Flush(n.now)
		if n.now == end {
			return
		}
		n.now = min(next, end)
	}
}

// device applies patches as a client does.
type device struct {
	*node
	group    *Group
	claims   query.Values
	position protocol.Position
	rows     map[string]protocol.Items // by key, as an item
	states   map[uint32]protocol.QueryState
	last     protocol.Patch
	patches  int
	records  int
	busy     bool
	drops    Drops
	ended    *protocol.Error
	queries  []protocol.Query
	schema   *row.Schema // the latest that it was told of
}

func (n *node) connect(person int) *device {
	d := &device{
		node: n, claims: query.Values{"sub": json.RawMessage(strconv.Itoa(person))},
		rows: map[string]protocol.Items{}, states: map[uint32]protocol.QueryState{},
	}
	d.join(nil)
	return d
}

func (d *device) join(held resume.Held) {
	d.clients++
	a := Arrival{
		Client: fmt.Sprint(d.clients), User: string(d.claims["sub"]), Claims: d.claims, Position: d.position, Held: held,
		Socket: d, Record: func(*Record) { d.records++ }, Loaded: func() {}, Drops: &d.drops,
	}
	for _, q := range d.queries {
		a.Queries = append(a.Queries, Compile(d.Compiler().For(d.claims), q))
	}
	var err error
	d.group, err = d.Join(d.now, a)
	d.must(err)
}

func (d *device) resume() {
	var keys protocol.Items
	for key := range d.rows {
		keys = append(keys, key...)
	}
	d.join(resume.ByKeys(keys, d.position.Version))
}

func (d *device) open(text string, param int) uint32 {
	q := protocol.Query{ID: uint32(len(d.queries)), Query: []byte(text), Params: query.Values{"p": []byte(strconv.Itoa(param))}}
	d.queries = append(d.queries, q)
	d.Open(d.group, []Query{Compile(d.Compiler().For(d.claims), q)})
	return q.ID
}

func (d *device) Busy() bool { return d.busy }
func (d *device) Send(m protocol.Message) {
	d.ended, _ = m.(*protocol.Error)
	if schema, ok := m.(*protocol.Schema); ok {
		d.adopt(schema)
	}
}

func (d *device) SendPatch(frame []byte, _ bool) {
	p := &d.last
	d.must(p.Decode(frame))
	if p.FromVersion != d.position.Version || p.FromStep != d.position.Step {
		d.Fatalf("a patch from %d/%d for a replica at %+v", p.FromVersion, p.FromStep, d.position)
	}
	for table, key := range p.Deletes.All() {
		delete(d.rows, string(protocol.Items{}.Append(table, key)))
	}
	for table, r := range p.Puts.All() {
		key := d.config.Epoch.Schema.Tables[table].AppendKey(nil, r)
		d.rows[string(protocol.Items{}.Append(table, key))] = protocol.Items{}.Append(table, r)
	}
	var digest uint32
	for _, item := range d.rows {
		for table, r := range item.All() {
			digest += protocol.Hash(table, r)
		}
	}
	if digest != p.Digest {
		d.Fatal("the digests differ")
	}
	for _, state := range p.Queries {
		d.states[state.ID] = state
	}
	d.position = protocol.Position{Epoch: "test", Version: p.Version, Step: p.FromStep + 1}
	d.patches++
}

func (n *node) expect(what string, got, want any) {
	n.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		n.Errorf("%s: got %v, want %v", what, got, want)
	}
}
