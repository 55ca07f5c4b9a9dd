package groups

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	client "github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/engine/waits"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/internal/sys/pager"
	"github.com/levada-sync/levada/protocol"
)

// These tests say what a client is sent and when, and count what that costs. Whether the answers are right for any query
// is the business of lab/oracle.

const (
	isMember = `{"exists": {"from": "member", "on": {"project": "project"}, "where": ["person", "=", {"auth": "sub"}]}}`
	rules    = `{
		"notice": {"read": true},
		"member": {"read": ` + isMember + `},
		"task":   {"read": ` + isMember + `},
		"tag":    {"read": {"exists": {"from": "task", "on": {"id": "task"}, "where": ` + isMember + `}}}}`
	openRules = `{"notice": {"read": true}, "task": {"read": true}, "tag": {"read": true}}`

	notice = `{"from": "notice", "where": ["id", "=", {"param": "p"}]}`
	valued = `{"from": "notice", "where": ["value", "=", {"param": "p"}]}`
	board  = `{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "desc"]], "limit": 50,
		"related": {"tags": {"from": "tag", "on": {"task": "id"}}}}`
	preload = `{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "desc"]],
		"related": {"tags": {"from": "tag", "on": {"task": "id"}}}}`
	tagged = `{"from": "task", "where": {"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"param": "p"}]}},
		"order": [["rank", "desc"]], "limit": 50}`
	// scanAll reads every notice, is told of every change of one, and keeps none if its param is not positive.
	scanAll = `{"from": "notice", "where": {"or": [["value", "<", {"param": "p"}], ["value", ">", 1000000000]]}}`
)

// trackerTables are the tables 1 to 4 of most tests.
func trackerTables() []*row.Table {
	return []*row.Table{
		storetest.IntTable("notice", 1, []string{"id", "value"}),
		storetest.IntTable("member", 2, []string{"project", "person"}, []row.Sort{{Column: 1}}),
		storetest.IntTable("task", 1, []string{"id", "project", "rank"}, []row.Sort{{Column: 1}, {Column: 2, Desc: true}}),
		storetest.IntTable("tag", 2, []string{"task", "label"}, []row.Sort{{Column: 1}}),
	}
}

// numbers returns a JSON list of n negative numbers.
func numbers(n int) string {
	list := make([]string, n)
	for i := range list {
		list[i] = fmt.Sprint(-1 - i)
	}
	return "[" + strings.Join(list, ",") + "]"
}

// node is a hub on a real copy, with a simulated clock and simulated cores.
//
// There are two ways to let it work. With wait, its cores are infinitely fast. With runFor and runUntil it has one core,
// on which each slice takes the time that the scheduler has counted for it.
type node struct {
	testing.TB
	*Hub
	stats   *views.Stats
	store   *store.Store
	version uint64
	clients int
	reads   int                 // seeks in the copy, and rows read from it
	indexes map[*row.Index]bool // that were scanned or counted

	// stuck, if set, says which slices do not end for now, as on a core that has stopped.
	stuck  func(*sched.Fiber) bool
	parked []*sched.Fiber
}

func newNode(t testing.TB, tune ...func(*Config)) *node {
	return newNodeOf(t, rules, trackerTables(), tune...)
}

func newNodeOf(t testing.TB, rules string, tables []*row.Table, tune ...func(*Config)) *node {
	schema := row.NewSchema(append([]*row.Table{row.Ledger()}, tables...))
	schema.Rules = []byte(rules)
	if _, err := permit.RulesOf(schema); err != nil {
		t.Fatal(err)
	}
	config := Config{
		Epoch:    row.Epoch{ID: "test", Schema: schema},
		Compiler: func(schema *row.Schema) *compile.Compiler { return compile.CompilerOf(schema, nil) },
		Views: views.Config{Buckets: 1 << 14, Env: ivm.Env{
			Hasher: rows.Hasher{Seed: 1}, MaxRows: 1000, MaxBytes: 64 << 20,
		}},
		Limits: Limits{Queries: 1000, Closed: 1000, UserBytes: 128 << 20, NodeBytes: 1 << 30, Wait: time.Minute},
		Grace:  30 * time.Second,
	}
	for _, f := range tune {
		f(&config)
	}
	n := &node{TB: t, store: storetest.Open(t, schema), version: 1, indexes: map[*row.Index]bool{}}
	n.start(config, n.store.Snapshot(), time.Hour)
	t.Cleanup(func() {
		if n.TB = t; !t.Failed() {
			n.stop()
		}
	})
	return n
}

func roomForLongLists(c *Config) { c.Views.Env.MaxRows = 50_000 }

// slowReads makes each read cost as much as so many, so that a few rows keep a core busy for long.
func slowReads(times int) func(*Config) {
	return func(c *Config) {
		c.Views.ReadPrice, c.Views.Unfiltered = time.Duration(times)*sched.ReadPrice, true
		c.Views.Env.Tuning.SliceWork = max(int(sched.SliceTime/c.Views.ReadPrice), 1)
	}
}

func (n *node) start(config Config, snapshot store.Snapshot, now time.Duration) {
	config.Views.Env.Rows = rows.NewTable(config.Views.Env.Hasher)
	n.Hub = New(config, store.Tick{Version: n.version, Snapshot: watchedCopy{snapshot, n}})
	n.SetTime(now)
	n.stats = &n.Views().Stats
}

// stop ends the hub, and checks that it then holds nothing.
func (n *node) stop() {
	n.Shutdown(protocol.Errorf(protocol.Draining, "test"))
	for _, fiber := range n.parked {
		n.finish(fiber)
	}
	n.stuck, n.parked = nil, nil
	n.expect("views, rows, queries, bytes and tasks after a shutdown",
		[]any{n.stats.Views, n.stats.Rows, n.Stats.Queries, n.Memory(), n.Queue().Waiting()}, []int{0, 0, 0, 0, 0})
	n.Hub.Close()
	n.Hub.config.Views.Env.Rows.Close()
}

// restart replaces the hub, as if the clients had moved to another node.
func (n *node) restart() {
	n.stop()
	n.start(n.config, n.store.Snapshot(), n.now())
}

func (n *node) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *node) expect(what string, got, want any) {
	n.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		n.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func atMost[T ~int | ~int64](t testing.TB, what string, got, most T) {
	t.Helper()
	if t.Logf("%s: %v of at most %v", what, got, most); got > most {
		t.Errorf("%s: got %v, want at most %v", what, got, most)
	}
}

func (n *node) op(kind row.OpKind, table string, values ...int) row.Op {
	return storetest.IntOp(kind, n.Compiler().Schema().Table(table), values...)
}

func (n *node) ops(kind row.OpKind, table string, count int, values func(i int) []int) (ops []row.Op) {
	for i := range count {
		ops = append(ops, n.op(kind, table, values(i)...))
	}
	return ops
}

func (n *node) insert(table string, count int, values func(i int) []int) {
	n.commit(n.ops(row.Insert, table, count, values)...)
}

// notices makes notices whose values are their ids.
func (n *node) notices(count int) {
	n.insert("notice", count, func(i int) []int { return []int{i, i} })
}

// sevens makes three notices with the value 7.
func (n *node) sevens() { n.insert("notice", 3, func(i int) []int { return []int{i, 7} }) }

// project makes project 1, whose task i has rank i and one tag.
func (n *node) project(members, tasks int) {
	n.insert("member", members, func(i int) []int { return []int{1, i} })
	n.insert("task", tasks, func(i int) []int { return []int{i, 1, i} })
	n.insert("tag", tasks, func(i int) []int { return []int{i, i % 1000} })
}

// advancePartway gives the hub a piece of the next transaction.
func (n *node) advancePartway(ops ...row.Op) {
	n.apply(row.Transaction{Version: n.version + 1, Ops: ops, More: true})
}

// advance gives the hub a commit, and runs none of the tasks that follow from it.
func (n *node) advance(ops ...row.Op) {
	n.version++
	n.apply(row.Transaction{Version: n.version, Ops: ops})
}

func (n *node) apply(transactions ...row.Transaction) {
	tick, err := n.store.Apply(transactions)
	n.must(err)
	tick.Snapshot = watchedCopy{tick.Snapshot, n}
	n.Advance(tick)
	n.must(n.Err())
}

// Advance lets nothing happen between the steps of a tick.
func (n *node) Advance(t store.Tick) {
	n.Stage(t)
	for n.Views().Match(); !n.Publish(); n.Views().Match() {
	}
}

func (n *node) commit(ops ...row.Op) {
	n.advance(ops...)
	n.wait(0)
}

// viewWork is for node.stuck: no view is hydrated or repaired.
func viewWork(fiber *sched.Fiber) bool {
	_, ofView := fiber.Job().(*views.View)
	return ofView
}

// hydrations is for node.stuck: no new view gets its first result.
func hydrations(fiber *sched.Fiber) bool {
	return viewWork(fiber) && !fiber.Job().(*views.View).Ready()
}

// unstick lets the slices that were stuck end.
func (n *node) unstick() {
	for _, fiber := range n.parked {
		n.finish(fiber)
	}
	n.stuck, n.parked = nil, nil
}

func (n *node) finish(fiber *sched.Fiber) {
	fiber.Slice()
	n.Hub.config.Views.Env.Rows.Sweep()
	n.End(fiber)
}

// step runs the most urgent slice, and reports whether any task was waiting.
func (n *node) step() bool {
	n.Poll()
	waiting := n.Queue().Waiting() > 0
	switch fiber := n.Next(); {
	case fiber == nil:
	case n.stuck != nil && n.stuck(fiber):
		n.parked = append(n.parked, fiber)
	default:
		n.finish(fiber)
	}
	return waiting
}

// wait lets time pass, while every task takes none.
func (n *node) wait(d time.Duration) {
	for end := n.now() + d; ; n.SetTime(min(n.Poll(), end)) {
		for n.step() {
		}
		if n.now() == end {
			return
		}
	}
}

// work returns all the work that the scheduler has counted.
func (n *node) work() (sum time.Duration) {
	for _, done := range n.Queue().Done {
		sum += done
	}
	return sum
}

// runOnce has one core run a slice, or else sleep until the next alarm but not past a time.
func (n *node) runOnce(latest time.Duration) {
	if before := n.work(); n.step() {
		n.SetTime(n.now() + n.work() - before + sched.TaskPrice)
	} else {
		n.SetTime(min(n.Poll(), latest))
	}
}

// runFor lets time pass on a node with one core.
func (n *node) runFor(d time.Duration) {
	for end := n.now() + d; n.now() < end; {
		n.runOnce(end)
	}
}

// runUntil returns how long a node with one core takes to get something done.
func (n *node) runUntil(done func() bool) time.Duration {
	n.Helper()
	const patience = 10 * time.Minute
	began := n.now()
	for !done() {
		if n.runOnce(began + patience); n.now() >= began+patience {
			n.Fatal("it never happened")
		}
	}
	return n.now() - began
}

// watchedCopy tells a node what is read.
type watchedCopy struct {
	store.Snapshot
	node *node
}

type watchedReader struct {
	store.Reader
	node *node
}

type watchedCursor struct {
	store.Cursor
	node *node
}

func (c watchedCopy) Reader() store.Reader { return &watchedReader{c.Snapshot.Reader(), c.node} }

// ReadFor keeps the reads of an audit out of the count.
func (r *watchedReader) ReadFor(class pager.Class, _ store.Worker) {
	if class == pager.Background {
		r.node = &node{indexes: map[*row.Index]bool{}}
	}
}

func (r *watchedReader) Get(t *row.Table, key []byte) (store.Stored, bool) {
	r.node.reads++
	return r.Reader.Get(t, key)
}

func (r *watchedReader) Count(index *row.Index, low, high []byte) int {
	r.node.reads, r.node.indexes[index] = r.node.reads+1, true
	return r.Reader.Count(index, low, high)
}

func (r *watchedReader) Scan(index *row.Index, low, high []byte, backwards bool) store.Cursor {
	r.node.reads, r.node.indexes[index] = r.node.reads+1, true
	return watchedCursor{r.Reader.Scan(index, low, high, backwards), r.node}
}

func (c watchedCursor) Next() (store.Stored, bool) {
	found, ok := c.Cursor.Next()
	c.node.reads += int(bit(ok))
	return found, ok
}

// readsOf returns how many reads it takes to finish all work after f.
func (n *node) readsOf(f func()) int {
	before := n.reads
	f()
	n.wait(0)
	return n.reads - before
}

// device is a socket whose patches go to the Go client's replica, which checks their digests.
type device struct {
	inBurst bool // its last patch was
	*node
	group    *Group
	claims   query.Values
	queries  []protocol.Query // by id
	replica  *client.Replica
	position protocol.Position
	// The schema of the replica, and that of the next patch.
	schema, announced protocol.Schema

	states  map[uint32]protocol.QueryState
	last    protocol.Patch
	patches int
	records int
	loaded  int // calls of Arrival.Loaded
	busy    bool
	lies    bool // it has claimed keys that it does not have, even of tables that do not exist
	drops   Drops
	ended   *protocol.Error
	onPatch func()
	loader  patch.Loader
}

func (n *node) connect(person int) *device {
	d := &device{
		node: n, claims: query.Values{"sub": json.RawMessage(strconv.Itoa(person))}, states: map[uint32]protocol.QueryState{},
	}
	d.join(nil)
	return d
}

// crowd connects users from 1000 on, of whom the ith watches notice i.
func (n *node) crowd(users int) (devices []*device) {
	for i := range users {
		d := n.connect(1000 + i)
		d.open(notice, i)
		devices = append(devices, d)
	}
	n.wait(time.Second)
	return devices
}

func (d *device) join(replica resume.Replica) {
	d.clients++
	d.announced.Schema, d.announced.ID = d.Compiler().Schema().Public()
	d.group = d.Join(Arrival{
		Client: fmt.Sprint(d.clients), User: d.name(), Claims: d.claims, Position: d.position, Replica: replica, Queries: d.queries,
		Schema: d.schema.ID, Announced: d.announced.ID,
		Socket: d, Record: func(*patch.Record) { d.records++ }, Loaded: func() { d.loaded++ }, Drops: &d.drops,
		Loader: d.loader, Post: func(f func()) { f() },
	})
}

func (d *device) name() string { return string(d.claims["sub"]) }

func (d *device) report() waits.UserReport {
	report, _ := d.User(d.name())
	return report
}

func (d *device) resume() {
	var keys protocol.Items
	for item := range d.replica.Confirmed() {
		keys = keys.Append(item.Table, []byte(item.Key))
	}
	d.join(resume.ByKeys(keys, d.position.Version))
}

// open opens a query with the param p.
func (d *device) open(text string, param any) uint32 {
	p, err := json.Marshal(param)
	d.must(err)
	q := protocol.Query{ID: uint32(len(d.queries)), Query: []byte(text), Params: query.Values{"p": p}}
	d.queries = append(d.queries, q)
	d.group.Open([]protocol.Query{q})
	return q.ID
}

func (d *device) close(ids ...uint32) { d.group.Close(d.now(), ids) }

func (d *device) rows() int {
	if d.replica == nil {
		return 0
	}
	return d.replica.Len()
}

// complete returns how many of its queries are.
func (d *device) complete() (count int) {
	for _, state := range d.states {
		count += int(bit(state.State == protocol.Complete))
	}
	return count
}

// answered is for runUntil.
func (d *device) answered(id uint32) func() bool {
	return func() bool { return d.states[id].State != 0 }
}

// isCurrent reports whether it has been sent the latest commit.
func (d *device) isCurrent() bool { return d.position.Version == d.version }

func (d *device) Busy() bool { return d.busy }

func (d *device) Send(m protocol.Message) {
	d.ended, _ = m.(*protocol.Error)
	if schema, ok := m.(*protocol.Schema); ok {
		d.announced = *schema
	}
}

func (d *device) SendPatch(frame []byte, burst bool) {
	d.inBurst = burst
	p := &d.last
	d.must(p.Decode(frame))
	if p.FromVersion != d.position.Version || p.FromStep != d.position.Step || p.Version < p.FromVersion {
		d.Fatalf("a patch from %d/%d to %d for a replica at %+v", p.FromVersion, p.FromStep, p.Version, d.position)
	}
	if old := d.replica; old == nil || p.Reset || d.schema.ID != d.announced.ID {
		var err error
		d.replica, err = client.New(d.announced.Schema)
		if d.must(err); old != nil && !p.Reset {
			d.replica.Inherit(old, p)
		}
	}
	if d.lies && p.First {
		p.Deletes = nil
	}
	_, err := d.replica.Apply(p)
	d.must(err)
	d.replica.Forget()
	for _, state := range p.Queries {
		d.states[state.ID] = state
	}
	d.schema, d.position = d.announced, protocol.Position{Epoch: "test", Version: p.Version, Step: p.FromStep + 1}
	if d.patches++; d.onPatch != nil {
		d.onPatch()
	}
}
