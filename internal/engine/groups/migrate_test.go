package groups

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

// migrate commits a migration. Groups that can stay on their schemas then do so until moveAll.
func (n *node) migrate(change func(*row.Schema)) {
	n.KeepOldSchemas(true)
	next := n.Compiler().Schema().Clone()
	next.Number++
	change(next)
	n.commit(row.Op{Kind: row.Migrate, Row: next.Text()})
}

func (n *node) moveAll() {
	n.Helper()
	n.KeepOldSchemas(false)
	n.unstick()
	n.wait(2 * quietAfter)
	n.expect("groups on old schemas", n.OnOldSchemas(), 0)
}

func (d *device) tables() []*row.Table {
	schema, err := row.ParseSchema(d.schema.Schema)
	d.must(err)
	return schema.Tables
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

func renameValue(s *row.Schema) { s.Tables[1].Columns[1].Name, s.Tables[1].Revision = "other", 1 }

func TestAMigrationOpensOnlyTheViewsOfItsOwnTables(t *testing.T) {
	n := newNode(t)
	n.sevens()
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
			s.Tables = append(s.Tables, storetest.IntTable("new", 1, []string{"id"}))
			s.Tables[5].ID, s.Tables[5].Revision = 5, 1
		}, 0, 0},
		{"a write rule", func(s *row.Schema) {
			s.Rules = []byte(strings.Replace(string(s.Rules), `"task":{`, `"task":{"delete":true,`, 1))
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
		}, 0, 0},
	} {
		puts, views, hydrations := n.Stats.Puts, n.stats.Views, n.stats.Hydrations
		n.migrate(m.change)
		n.moveAll()
		n.expect("views opened for "+m.name, n.stats.Hydrations-hydrations, m.opened)
		n.expect("rows sent for it", n.Stats.Puts-puts, m.sent)
		n.expect("views after it", n.stats.Views, views)
		n.expect("the client's tables", len(d.tables()), 6)
	}
}

func TestAGroupIsServedWhileItsNextViewsAreOpened(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	n.sevens()
	d := n.connect(1)
	d.open(notice, 1)
	d.open(board, 1)
	n.wait(time.Second)
	n.migrate(func(s *row.Schema) { addColumn(s.Tables[4], 1) })
	n.KeepOldSchemas(false)
	n.stuck = hydrations
	n.wait(10 * time.Second)
	n.expect("views that it waits for, and groups on old schemas", []int{len(n.parked), n.OnOldSchemas()}, []int{1, 1})
	n.commit(n.op(row.Update, "task", 3, 1, 99))
	n.expect("its version meanwhile", d.position.Version, n.version)
	n.moveAll()
	n.expect("rows, and those sent", []int{d.rows(), d.last.PutCount}, []int{11, 5})
	n.expect("groups that were held", n.Stats.UnrehearsedMoves, 0)
}

func TestAGroupLeavesItsSchemaWithoutItsNextViews(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(1)
	id := d.open(valued, 7)
	n.wait(time.Second)
	n.migrate(func(s *row.Schema) { addColumn(s.Tables[1], 1) })
	n.KeepOldSchemas(false)
	n.stuck = hydrations
	n.wait(time.Minute - time.Second)
	n.commit(n.op(row.Insert, "notice", 3, 7, 0))
	n.expect("groups on old schemas, and its rows", []int{n.OnOldSchemas(), d.rows()}, []int{1, 4})
	n.wait(time.Second)
	n.expect("groups on old schemas after a minute", n.OnOldSchemas(), 0)
	n.wait(n.config.Limits.Wait)
	n.expect("its query, and rows", []any{d.states[id].Code, d.rows()}, []any{protocol.Overloaded, 0})
}

func TestAGroupThatReadsNothingLeavesItsSchema(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	d := n.connect(1)
	d.open(board, 1)
	n.wait(time.Second)
	d.busy = true
	for revision := range uint32(2) { // the second does not put it off
		n.migrate(func(s *row.Schema) { addColumn(s.Tables[3], revision+1) })
		n.expect("groups on old schemas", n.OnOldSchemas(), 1)
		n.wait(30 * time.Second)
	}
	n.expect("and after a minute", n.OnOldSchemas(), 0)
}

func TestAClientThatStallsGetsNothingByAFormerRule(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(1)
	d.open(valued, 7)
	n.wait(time.Second)
	n.stuck = hydrations
	n.migrate(func(s *row.Schema) { addColumn(s.Tables[1], 1) })
	before := d.position
	d.busy = true
	n.migrate(tighten)
	n.advance(n.op(row.Insert, "notice", 9, 7, 0), n.op(row.Update, "notice", 2, 7, 1))
	d.open(notice, 9)
	d.group.Refresh(d.claims)
	d.busy = false
	n.wait(n.config.Limits.Wait - time.Second)
	n.expect("rows, and its position", []any{d.rows(), d.position}, []any{3, before})
	n.wait(time.Second)
	n.expect("its version and rows in the end", []any{d.position.Version, d.rows()}, []any{n.version, 0})
}

func TestADroppedColumnPausesOnlyTheGroupsThatNameIt(t *testing.T) {
	n := newNode(t)
	n.sevens()
	n.project(3, 5)
	bystander, namer := n.connect(1), n.connect(2)
	for _, d := range []*device{bystander, namer} {
		d.open(notice, 1)
		d.open(board, 1)
	}
	named := namer.open(valued, 7)
	n.wait(time.Second)
	before := n.version

	n.stuck = hydrations
	n.migrate(func(s *row.Schema) {
		s.Tables[1].Columns, s.Tables[1].Revision = s.Tables[1].Columns[:1], 1
		s.Tables[1].Lacks = map[string]row.Absence{"value": {Reason: "it was dropped"}}
	})
	n.wait(tellWithin)
	n.expect("the idle bystander's version", bystander.position.Version, n.version)
	n.commit(n.op(row.Update, "notice", 1), n.op(row.Insert, "task", 9, 1, 9))
	n.expect("the bystander's version", bystander.position.Version, n.version)
	n.expect("the dropped column's name", bystander.tables()[1].Columns[1].Name, "")
	n.expect("the other's version", namer.position.Version, before)

	n.moveAll()
	n.expect("rows sent to the bystander on moving", bystander.last.PutCount, 1)
	n.expect("the other's rows, and those sent", []int{namer.rows(), namer.last.PutCount}, []int{12, 2})
	state := namer.states[named]
	if state.Code != protocol.BadQuery || !strings.HasSuffix(state.Message, "was dropped") {
		t.Errorf("the query that names it is %+v", state)
	}
}

func TestANewRulePausesOnlyTheGroupsThatItReachesAndKeepsTheirGracePeriods(t *testing.T) {
	n := newNode(t)
	n.sevens()
	n.project(3, 5)
	bystander, ruled := n.connect(1), n.connect(2)
	bystander.open(notice, 1)
	closed := ruled.open(board, 1)
	n.wait(time.Second)
	ruled.close(closed)
	before := ruled.position

	n.stuck = hydrations
	n.migrate(func(s *row.Schema) { // the old rules lose their table, and the new ones do without it
		s.Tables[2] = row.Vacancy()
		s.Tables[2].ID = 2
		s.Rules = []byte(`{"notice": {"read": true, "insert": {"columns": "all"}, "update": {"columns": "all"}, "write": true},
			"task": {"read": ["id", "<", 2]}, "tag": {"read": true}}`)
	})
	n.commit(n.op(row.Update, "notice", 1, 8), n.op(row.Update, "task", 3, 1, 99))
	n.expect("the bystander's version", bystander.position.Version, n.version)
	n.expect("the other's position", ruled.position, before)

	n.moveAll()
	n.expect("rows under the new rule, and those sent", []int{ruled.rows(), ruled.last.PutCount}, []int{4, 0})
	n.wait(29*time.Second - 2*quietAfter)
	n.expect("the closed query within its grace period", ruled.states[closed].State, protocol.Complete)
	n.wait(2 * time.Second)
	n.expect("and after it", ruled.states[closed].State, protocol.Dropped)
}

func TestANewSecretAppliesToAGroupThatIsStillOnTheOldSchema(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(1)
	n.migrate(func(s *row.Schema) {
		s.Rules = []byte(strings.Replace(string(s.Rules), `"notice":{`, `"notice":{"secret":["value"],`, 1))
	})
	n.expect("groups on old schemas", n.OnOldSchemas(), 1)
	probe, plain := d.open(valued, 7), d.open(notice, 1)
	n.wait(time.Second)
	n.expect("the query that tests the secret, another, and rows",
		[]any{d.states[probe].Code, d.states[plain].State, d.rows()}, []any{protocol.BadQuery, protocol.Complete, 1})
}

func TestARunOfMigrationsLeavesFewSchemas(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	for i := range 15 {
		n.connect(1).open(board, 1)
		n.wait(0)
		n.migrate(func(s *row.Schema) { addColumn(s.Tables[3], uint32(i+1)) })
	}
	schemas := map[*compile.Compiler]bool{}
	for _, g := range n.groups {
		schemas[g.schema.Compiler] = true
	}
	n.expect("schemas", len(schemas), 5)
	n.moveAll()
}

func TestAMovedGroupWaitsOnlyForTheQueriesThatItHadComplete(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(1)
	d.open(notice, 2)
	n.wait(time.Second)
	n.stuck = hydrations
	fresh := d.open(board, 1)
	n.wait(0)
	n.stuck = nil // only the new query's gate stays stuck
	n.migrate(tighten)
	n.wait(time.Second)
	n.expect("current, rows, and the new query", []any{d.isCurrent(), d.rows(), d.answered(fresh)()}, []any{true, 0, false})
	n.moveAll()
	n.expect("later it is", d.states[fresh].State, protocol.Complete)
}

// Both lists have a subquery on the same table, which the migration leaves alone.
func TestAChildReachesTheViewsOfEachGenerationOfItsParent(t *testing.T) {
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
	n.expect("rows under each schema", []int{early.rows(), late.rows()}, []int{4, 4})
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
	n.expect("forbidden rows on the old schema", d.rows(), 0)
	n.moveAll()
	n.expect("and afterwards", d.rows(), 0)
}

// The ticks that a hydration has missed are routed again, and their snapshots lack what later views are routed by.
func TestAHydrationFromBeforeANewTableDoesNotLookForItInThePast(t *testing.T) {
	n := newNode(t)
	n.sevens()
	early := n.connect(1)
	early.open(valued, 7)
	n.stuck = hydrations
	n.wait(0)
	n.stuck = nil
	n.advance(n.op(row.Insert, "notice", 3, 7))

	n.migrate(func(s *row.Schema) {
		s.Tables = append(s.Tables, storetest.IntTable("new", 1, []string{"id"}))
		s.Tables[5].ID, s.Tables[5].Revision = 5, 1
		s.Rules = []byte(`{"notice": {"read": true}, "new": {"read": true}}`)
	})
	late := n.connect(2)
	late.open(`{"from": "new", "limit": 5, "where": {"exists": {"from": "notice", "on": {"id": "id"}}}}`, 0)
	n.wait(time.Second)

	n.unstick()
	n.wait(time.Second)
	n.must(n.Err())
	n.expect("rows", early.rows(), 4)
}

// The shared list outlasts the migration, and is still at a tick before it when a user's own rows are to be added.
func TestAPersonalPartOnANewTableWaitsForItsBaseToReachThatTable(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.project(0, 3)
	n.connect(1).open(withMyMarks, 1)
	n.wait(time.Second)
	n.stuck = viewWork
	n.commit(n.op(row.Update, "task", 1, 1, 9))
	n.stuck = nil
	n.migrate(func(s *row.Schema) {
		s.Tables = append(s.Tables, storetest.IntTable("mark", 2, []string{"task", "label"}))
		s.Tables[5].ID, s.Tables[5].Revision = 5, 1
		s.Rules = []byte(strings.Replace(openRules, "{", `{"mark": {"read": true},`, 1))
	})
	n.commit(n.op(row.Insert, "mark", 1, 2))
	late := n.connect(2)
	late.open(strings.Replace(withMyMarks, `"tag"`, `"mark"`, 1), 1)
	n.wait(time.Second)
	n.unstick()
	n.wait(time.Second)
	n.must(n.Err())
	n.expect("rows: the tasks and a mark", late.rows(), 4)
}

// The query waits for a common view, which outlasts the migration. Its personal part, yet to be opened, reads a table that does not.
func TestAQueryThatWaitedForACommonViewOpensNothingOnATableThatIsGone(t *testing.T) {
	const mentionsMe = `{"notice": {"read": true}, "tag": {"read": true},
		"task": {"read": {"or": [["rank", "<", 1000], ["id", "=", {"auth": "sub"}]]}}}`
	n := newNodeOf(t, mentionsMe, trackerTables(), func(c *Config) { c.Recover = true })
	n.project(0, 3)
	d := n.connect(100)
	d.open(notice, 1)
	n.wait(time.Second)
	n.stuck = hydrations
	id := d.open(withMyMarks, 1)
	n.wait(0)
	n.expect("its state", d.group.queries.find(id).state, watching)

	n.stuck = viewWork // so the group has to wait for a commit before it moves
	n.commit(n.op(row.Insert, "notice", 1, 1))
	next := n.Compiler().Schema().Clone()
	next.Number++
	next.Tables[4] = row.Vacancy()
	next.Tables[4].ID, next.Tables[4].Revision, next.Tables[4].Birth = 4, 1, 1
	n.advance(row.Op{Kind: row.Migrate, Row: next.Text()})
	n.finish(n.parked[0])
	n.parked, n.stuck = n.parked[1:], nil
	n.wait(10 * time.Millisecond)
	n.moveAll()
	n.expect("its refusal", d.states[id].Code, protocol.BadQuery)
}

// A new rule holds every group. One of them then opens a query, so its user is waiting for something.
func TestAPausedGroupThatOpensAQueryGoesFirst(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	n.notices(300)
	idle, asker := n.crowd(300), n.connect(1)
	asker.open(notice, 1)
	n.wait(time.Second)
	next := n.Compiler().Schema().Clone()
	next.Number++
	tighten(next)
	n.advance(row.Op{Kind: row.Migrate, Row: next.Text()})

	id := asker.open(board, 1)
	n.runUntil(asker.answered(id))
	served := 0
	for _, d := range idle {
		served += int(bit(d.isCurrent()))
	}
	n.expect("its query", asker.states[id].State, protocol.Complete)
	atMost(t, "of 300 idle clients, those served before it", served, 30)
}

// The client's socket is behind, so it still lacks a commit when a new rule holds its group.
func TestAPausedGroupLosesNoCommitFromBeforeTheMigration(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 3, func(i int) []int { return []int{1 + i, 7} })
	d := n.connect(1)
	d.open(valued, 7)
	n.wait(time.Second)
	d.busy = true
	n.commit(n.op(row.Insert, "notice", 0, 7))
	before := n.version
	n.stuck = hydrations
	n.migrate(tighten)
	n.commit(n.op(row.Insert, "notice", 4, 7))
	d.busy = false
	n.wait(time.Second)
	atMost(t, "its version while it is held", int64(d.position.Version), int64(before))
	n.moveAll()
	n.expect("current, and rows: 0 and 1", []any{d.isCurrent(), d.rows()}, []any{true, 2})
}

func TestAUserInDebtDoesNotWaitForTheRehearsalsOfOthers(t *testing.T) {
	n := noticeBoard(t)
	for person := range 1000 {
		n.scan(10+person, 1)
	}
	n.wait(time.Minute)
	n.migrate(func(s *row.Schema) { addColumn(s.Tables[1], 1) })
	n.KeepOldSchemas(false)
	n.runFor(quietAfter + 100*time.Millisecond)
	d := n.scan(1, 50)
	n.runUntil(func() bool { return d.complete() == 50 })
	n.expect("most groups have yet to move", n.OnOldSchemas() > 800, true)
}

func TestAViewThatARehearsalHasBegunIsNoLongerInTheBackgroundOnceAClientAsksForIt(t *testing.T) {
	n := noticeBoard(t)
	n.connect(1).open(scanAll, -1)
	n.wait(time.Minute)
	n.migrate(func(s *row.Schema) { addColumn(s.Tables[1], 1) })
	n.KeepOldSchemas(false)
	n.runUntil(func() bool { return n.Queue().Done[sched.Background] > sched.SliceTime })
	n.scan(2, 500) // who soon is in debt, but not for as long as the background waits
	d := n.connect(3)
	atMost(t, "the wait", n.runUntil(d.answered(d.open(scanAll, -1))), 10*scanCost)
}
