package group

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

const valued = `{"from": "notice", "where": ["value", "=", {"param": "p"}]}`

// adopt empties the tables that a schema has changed.
func (d *device) adopt(m *protocol.Schema) {
	next, err := row.ParseSchema(m.Schema)
	d.must(err)
	was := cmp.Or(d.schema, d.first)
	maps.DeleteFunc(d.rows, func(key string, _ protocol.Items) bool {
		return was.Tables[key[0]].Revision != next.Tables[key[0]].Revision
	})
	d.schema = next
}

// lingerer takes a node's hub through a migration, and on.
type lingerer struct {
	*node
	former  *store.Former
	waiting []string
}

func (n *node) migrate(change func(*row.Schema)) *lingerer {
	next := n.config.Epoch.Schema.Clone()
	next.Number++
	change(next)
	l := &lingerer{node: n, former: store.NewFormer(n.config.Epoch.Schema)}
	n.Cleanup(l.former.Close)
	l.commit(row.Op{Kind: row.Migrate, Row: next.Text()})
	return l
}

func (l *lingerer) commit(ops ...row.Op) {
	l.version++
	tick, err := l.store.Apply([]row.Transaction{{Version: l.version, Ops: ops}})
	l.must(err)
	tick, ok, err := l.former.Translate(tick, l.Views().Snapshot())
	if l.must(err); !ok {
		l.Fatal("the hub cannot go on")
	}
	if tick.Schema != nil {
		if l.waiting, ok = l.Narrow(tick.Schema); !ok {
			tick.Snapshot.Release()
			return
		}
		slices.Sort(l.waiting)
	}
	l.must(l.Advance(tick))
	l.wait(0)
}

// moveOn replaces the node's hub by one under the copy's schema.
func (l *lingerer) moveOn(devices ...*device) {
	l.beginMove(devices...)
	l.wait(0)
}

func (l *lingerer) beginMove(devices ...*device) {
	old, config := l.Hub, l.config
	config.Epoch.Schema = l.store.Origin().Epoch.Schema
	rules, _ := query.RulesOf(config.Epoch.Schema)
	config.Compiler = query.NewCompiler(config.Epoch.Schema, rules)
	l.Hub = NewHub(config, store.Tick{Version: l.version, Snapshot: l.store.Snapshot()})
	for _, d := range devices {
		m := old.MoveOn(d.group, config.Epoch.Schema)
		m.Prepare(config.Compiler)
		var err error
		d.group, err = l.MoveIn(l.now, m)
		l.must(err)
	}
}

func TestADroppedColumnHoldsOnlyTheGroupsThatNameIt(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	n.project(3, 5)
	bystander, namer := n.connect(1), n.connect(2)
	bystander.open(notice, 1)
	bystander.open(board, 1)
	namer.open(board, 1)
	named := namer.open(valued, 7)
	n.wait(time.Second)
	before := namer.position

	l := n.migrate(func(s *row.Schema) {
		s.Tables[1].Columns, s.Tables[1].Revision = s.Tables[1].Columns[:1], 1
		s.Tables[1].Lacks = map[string]row.Absence{"value": {Reason: "it was dropped"}}
	})
	l.commit(n.op(row.Update, "notice", 1), n.op(row.Insert, "task", 9, 1, 9))
	n.expect("the clients that wait", l.waiting, []string{"2"})
	n.expect("the bystander's version", bystander.position.Version, l.version)
	n.expect("the dropped column's name", bystander.schema.Tables[1].Columns[1].Name, "")
	n.expect("the other's position", namer.position, before)

	l.moveOn(bystander, namer)
	n.expect("rows sent to the bystander on moving", bystander.last.PutCount, 1)
	n.expect("the other's rows, and those sent", []int{len(namer.rows), namer.last.PutCount}, []int{11, 1})
	state := namer.states[named]
	if state.Code != protocol.BadQuery || !strings.HasSuffix(state.Message, "was dropped") {
		t.Errorf("the query that names it is %+v", state)
	}
}

func TestANewRuleHoldsOnlyTheGroupsThatItReachesAndKeepsTheirGracePeriods(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	n.project(3, 5)
	bystander, ruled := n.connect(1), n.connect(2)
	bystander.open(notice, 1)
	closed := ruled.open(board, 1)
	n.wait(time.Second)
	n.Close(n.now, ruled.group, []uint32{closed})
	before := ruled.position

	l := n.migrate(func(s *row.Schema) { // the old rules lose their table, and the new ones do without it
		s.Tables[2] = row.Vacancy()
		s.Tables[2].ID = 2
		s.Rules = []byte(`{"notice": {"read": true, "write": true},
			"task": {"read": ["id", "<", 2]}, "tag": {"read": true}}`)
	})
	l.commit(n.op(row.Update, "notice", 1, 8), n.op(row.Update, "task", 3, 1, 99))
	n.expect("the clients that wait", l.waiting, []string{"2"})
	n.expect("the bystander's version", bystander.position.Version, l.version)
	n.expect("the other's position", ruled.position, before)

	l.moveOn(bystander, ruled)
	n.expect("rows under the new rule, and those sent", []int{len(ruled.rows), ruled.last.PutCount}, []int{4, 0})
	n.wait(29 * time.Second)
	n.expect("the closed query within its grace period", ruled.states[closed].State, protocol.Complete)
	n.wait(2 * time.Second)
	n.expect("and after it", ruled.states[closed].State, protocol.Dropped)
}

func TestANewSecretHoldsAGroupThatOpensAQueryOnItsTable(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	d := n.connect(1)
	l := n.migrate(func(s *row.Schema) {
		s.Rules = []byte(strings.Replace(string(s.Rules), `"notice":{`, `"notice":{"secret":["value"],`, 1))
	})
	n.expect("held before it opens", l.Holds(d.group), false)
	probe := d.open(valued, 7)
	n.wait(time.Second)
	n.expect("held, and sent nothing", []any{l.Holds(d.group), len(d.rows)}, []any{true, 0})
	l.moveOn(d)
	n.expect("the query that tests the secret", d.states[probe].Code, protocol.BadQuery)
}

func TestAHubThatWouldHoldMostGroupsStaysAsItIs(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	d := n.connect(1)
	closed := d.open(board, 1)
	n.wait(time.Second)
	n.Close(n.now, d.group, []uint32{closed})
	n.migrate(func(s *row.Schema) { s.Rules = []byte(`{}`) })
	n.wait(31 * time.Second)
	n.expect("the closed query, on time", d.states[closed].State, protocol.Dropped)
}

func TestAMovedGroupWaitsOnlyForTheQueriesThatItHadComplete(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	d := n.connect(1)
	d.open(notice, 1)
	n.wait(time.Second)
	l := n.migrate(func(*row.Schema) {})
	fresh, before := d.open(board, 1), d.position
	l.beginMove(d)
	for d.position == before {
		o := n.NextOpening(Quick)
		n.opener.Open(o)
		n.must(n.Opened([]*view.Opening{o}))
		n.Flush(n.now)
	}
	n.expect("the new query is complete at the first patch", d.states[fresh].State == protocol.Complete, false)
	n.wait(time.Second)
	n.expect("later it is", d.states[fresh].State, protocol.Complete)
}
