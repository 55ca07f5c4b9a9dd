package group

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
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

func (n *node) migrate(change func(*row.Schema)) {
	n.migrateOnly(change)
	n.wait(0)
}

func (n *node) migrateOnly(change func(*row.Schema)) {
	next := n.Compiler().Schema().Clone()
	next.Number++
	change(next)
	n.advance(row.Op{Kind: row.Migrate, Row: next.Text()})
	schema := n.store.Origin().Epoch.Schema
	rules, _ := query.RulesOf(schema)
	n.Adopt(query.NewCompiler(schema, rules))
}

// moveAll returns how many views that opened.
func (n *node) moveAll() int64 {
	before := n.Views().Stats.Opened
	for n.MoveOn() || n.Scout() {
		n.wait(0)
	}
	n.expect("groups and eras left", []int{n.Lingering(), len(n.eras)}, []int{0, 1})
	return n.Views().Stats.Opened - before
}

func addColumn(t *row.Table, revision uint32) {
	t.Columns = append(t.Columns, row.Column{
		Name: fmt.Sprint("more", revision), ID: 100 + revision, Type: t.Columns[0].Type, Nullable: true,
	})
	t.Revision = revision
}

func tighten(s *row.Schema) {
	s.Rules = []byte(strings.Replace(string(s.Rules), `"notice":{"read":true`, `"notice":{"read":["id","<",2]`, 1))
}

func mustMove(devices ...*device) (list []bool) {
	for _, d := range devices {
		list = append(list, d.group.mustMove)
	}
	return list
}

func TestAMigrationOpensOnlyTheViewsOfItsOwnTables(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	n.project(3, 5)
	d := n.connect(1)
	d.open(notice, 1)
	d.open(board, 1)
	n.wait(time.Second)
	for _, m := range []struct {
		name         string
		change       func(*row.Schema)
		opened, sent int
	}{
		{"a table", func(s *row.Schema) {
			s.Tables = append(s.Tables, intTable("new", 1, []string{"id"}))
			s.Tables[5].ID, s.Tables[5].Revision = 5, 1
		}, 0, 0},
		{"a write rule", func(s *row.Schema) {
			s.Rules = []byte(strings.Replace(string(s.Rules), `"task":{`, `"task":{"write":true,`, 1))
		}, 0, 0},
		{"a column", func(s *row.Schema) { addColumn(s.Tables[1], 3) }, 1, 1},
		{"a column of the rule's table", func(s *row.Schema) { addColumn(s.Tables[2], 4) }, 1, 0},
		{"a read rule", tighten, 1, 0},
		{"a read rule that comes to the same for this user", func(s *row.Schema) {
			s.Rules = []byte(strings.Replace(string(s.Rules), `["id","\u003c",2]`,
				`{"or":[["id","<",2],["id","=",{"auth":"absent"}]]}`, 1))
		}, 0, 0},
		{"and one that does, but looks at another column", func(s *row.Schema) {
			s.Rules = []byte(strings.Replace(string(s.Rules), `["id","=",{"auth"`, `["value","=",{"auth"`, 1))
		}, 1, 0},
	} {
		puts, views := n.Stats.Puts, n.Views().Stats.Views
		n.migrate(m.change)
		n.expect("views opened for "+m.name, n.moveAll(), m.opened)
		n.expect("rows sent for it", n.Stats.Puts-puts, m.sent)
		n.expect("views after it", n.Views().Stats.Views, views)
		n.expect("the client's tables", len(d.schema.Tables), 6)
	}
}

func TestAGroupIsServedWhileItsNextViewsAreOpened(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	d := n.connect(1)
	d.open(notice, 1)
	d.open(board, 1)
	n.wait(time.Second)
	n.migrate(func(s *row.Schema) { addColumn(s.Tables[4], 1) })
	n.expect("scouted, and moved before its views are open", []bool{n.Scout(), n.MoveOn()}, []bool{true, false})
	n.advance(n.op(row.Update, "task", 3, 1, 99))
	n.Flush(n.now)
	n.expect("its version meanwhile", d.position.Version, n.version)
	n.wait(0)
	n.expect("moved, and views that it then waits for", []any{n.MoveOn(), n.Stats.Opening}, []any{true, 0})
	n.Flush(n.now)
	n.expect("rows, and those sent", []int{len(d.rows), d.last.PutCount}, []int{11, 5})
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

	n.migrate(func(s *row.Schema) {
		s.Tables[1].Columns, s.Tables[1].Revision = s.Tables[1].Columns[:1], 1
		s.Tables[1].Lacks = map[string]row.Absence{"value": {Reason: "it was dropped"}}
	})
	n.wait(tellWithin)
	n.expect("the idle bystander's version", bystander.position.Version, n.version)
	n.commit(n.op(row.Update, "notice", 1), n.op(row.Insert, "task", 9, 1, 9))
	n.expect("the clients that are held", mustMove(bystander, namer), []bool{false, true})
	n.expect("the bystander's version", bystander.position.Version, n.version)
	n.expect("the dropped column's name", bystander.schema.Tables[1].Columns[1].Name, "")
	n.expect("the other's position", namer.position, before)

	n.moveAll()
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

	n.migrate(func(s *row.Schema) { // the old rules lose their table, and the new ones do without it
		s.Tables[2] = row.Vacancy()
		s.Tables[2].ID = 2
		s.Rules = []byte(`{"notice": {"read": true, "write": true},
			"task": {"read": ["id", "<", 2]}, "tag": {"read": true}}`)
	})
	n.commit(n.op(row.Update, "notice", 1, 8), n.op(row.Update, "task", 3, 1, 99))
	n.expect("the clients that are held", mustMove(bystander, ruled), []bool{false, true})
	n.expect("the bystander's version", bystander.position.Version, n.version)
	n.expect("the other's position", ruled.position, before)

	n.moveAll()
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
	n.migrate(func(s *row.Schema) {
		s.Rules = []byte(strings.Replace(string(s.Rules), `"notice":{`, `"notice":{"secret":["value"],`, 1))
	})
	n.expect("held before it opens", d.group.mustMove, false)
	probe := d.open(valued, 7)
	n.wait(time.Second)
	n.expect("the query that tests the secret", d.states[probe].Code, protocol.BadQuery)
	d.open(notice, 1)
	n.wait(time.Second)
	n.expect("held, and sent nothing", []any{d.group.mustMove, len(d.rows)}, []any{true, 0})
	n.moveAll()
	n.expect("rows once it has moved on", len(d.rows), 1)
}

func TestARunOfMigrationsLeavesFewEras(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	for i := range 3 * mostEras {
		n.connect(1).open(board, 1)
		n.wait(0)
		n.migrate(func(s *row.Schema) { addColumn(s.Tables[3], uint32(i+1)) })
		for n.MoveOn() {
		}
	}
	n.expect("eras", len(n.eras), mostEras)
	n.moveAll()
}

func TestAMovedGroupWaitsOnlyForTheQueriesThatItHadComplete(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	d := n.connect(1)
	d.open(notice, 1)
	n.wait(time.Second)
	n.migrate(func(s *row.Schema) {
		tighten(s)
		addColumn(s.Tables[3], 1)
	})
	fresh, before := d.open(board, 1), d.position
	n.MoveOn()
	for d.position == before {
		n.openNext(Quick)
		n.Flush(n.now)
	}
	n.expect("the new query is complete at the first patch", d.states[fresh].State == protocol.Complete, false)
	n.wait(time.Second)
	n.expect("later it is", d.states[fresh].State, protocol.Complete)
}

// Both lists are nudged by the same table, which the migration leaves alone.
func TestAChildNudgesTheViewsOfEachGenerationOfItsParent(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	n.insert("notice", 1, func(int) []int { return []int{0, 7} })
	const noticed = `{"from": "task", "order": [["rank", "desc"]], "limit": 5, "where": {"and": [["project", "=", 1],
		{"exists": {"from": "notice", "on": {"id": "id"}, "where": ["value", "!=", {"param": "p"}]}}]}}`
	early := n.connect(1)
	early.open(noticed, 0)
	n.wait(time.Second)
	n.migrate(func(s *row.Schema) { addColumn(s.Tables[3], 1) })
	late := n.connect(2)
	late.open(noticed, 0)
	n.wait(time.Second)
	n.commit(n.op(row.Insert, "notice", 3, 7))
	n.expect("rows under each schema", []int{len(early.rows), len(late.rows)}, []int{4, 4})
}

// A rule's witness follows the order of its index, also in the columns that no query names.
func TestARenamedColumnInAnIndexMisleadsNoRefill(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 1, func(int) []int { return []int{1, 7} })
	n.insert("task", 2, func(i int) []int { return []int{i, 1, 5 - i} })
	n.migrate(func(s *row.Schema) {
		s.Rules = []byte(`{"task": {"read": true},
			"notice": {"read": {"not": {"exists": {"from": "task", "on": {"project": "id"}}}}}}`)
	})
	d := n.connect(1)
	d.open(notice, 1)
	n.wait(time.Second)

	n.migrate(func(s *row.Schema) { s.Tables[3].Columns[2].Name, s.Tables[3].Revision = "place", 2 })
	n.commit(n.op(row.Update, "task", 1, 1, 9))
	n.commit(n.op(row.Delete, "task", 0))
	n.expect("forbidden rows while it lingers", len(d.rows), 0)
	n.moveAll()
	n.expect("and afterwards", len(d.rows), 0)
}

// The ticks that an opening has missed are routed again, and their snapshots lack what later views are routed by.
func TestAnOpeningFromBeforeANewTableDoesNotLookForItInThePast(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	early := n.connect(1)
	early.open(valued, 7)
	slow := n.NextOpening(Quick)
	n.opener.Open(slow)
	n.Stats.Opening-- // so that wait does not wait for it
	n.advance(n.op(row.Insert, "notice", 3, 7))

	n.migrate(func(s *row.Schema) {
		s.Tables = append(s.Tables, intTable("new", 1, []string{"id"}))
		s.Tables[5].ID, s.Tables[5].Revision = 5, 1
		s.Rules = []byte(`{"notice": {"read": true}, "new": {"read": true}}`)
	})
	late := n.connect(2)
	late.open(`{"from": "new", "limit": 5, "where": {"exists": {"from": "notice", "on": {"id": "id"}}}}`, 0)
	n.wait(time.Second)

	n.Stats.Opening++
	n.must(n.Opened([]*view.Opening{slow}))
	n.wait(time.Second)
	n.expect("rows", len(early.rows), 4)
}

func TestAHeldGroupThatOpensAQueryGoesFirst(t *testing.T) {
	n := newNode(t)
	idle, asker := n.connect(1), n.connect(2)
	idle.open(notice, 1)
	asker.open(notice, 1)
	n.wait(time.Second)
	n.migrate(tighten)
	asker.open(board, 1)
	n.MoveOn()
	n.expect("the clients that are still held", mustMove(idle, asker), []bool{true, false})
}

func TestAHeldGroupThatLacksACommitGoesFirst(t *testing.T) {
	n := newNode(t)
	idle, concerned := n.connect(1), n.connect(2)
	idle.open(notice, 0)
	concerned.open(notice, 1)
	n.wait(time.Second)
	n.migrate(tighten)
	n.commit(n.op(row.Insert, "notice", 1, 7))
	n.MoveOn()
	n.wait(0)
	n.expect("the clients that are still held", mustMove(idle, concerned), []bool{true, false})
	n.expect("the other's rows", len(concerned.rows), 1)
}
