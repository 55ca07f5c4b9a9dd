package group

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

func TestAHeldGroupDropsItsClosedQueriesOnTime(t *testing.T) {
	for name, change := range map[string]func(*row.Schema){
		"other rules": func(s *row.Schema) { s.Rules = []byte(`{}`) },
		"a lost column": func(s *row.Schema) {
			s.Tables[3].Columns[2].Name, s.Tables[3].Revision = "place", 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.project(3, 5)
			d := n.connect(1)
			closedBefore, closedAfter := d.open(board, 1), d.open(tagged, 2)
			n.wait(time.Second)
			n.Close(n.now, d.group, []uint32{closedBefore})
			before := n.version
			n.migrate(change)
			n.commit(n.op(row.Update, "task", 2, 1, 99), n.op(row.Delete, "task", 3))
			n.wait(time.Second)
			n.Close(n.now, d.group, []uint32{closedAfter})

			n.wait(29*time.Second - 1)
			n.expect("rows within the grace period", len(d.rows), 10)
			n.wait(1)
			n.expect("the first query, on time", d.states[closedBefore].State, protocol.Dropped)
			n.expect("the rows that the other needs, and puts", []int{len(d.rows), d.last.PutCount}, []int{2, 0})
			n.wait(time.Second)
			n.expect("the other, on time", []any{d.states[closedAfter].State, len(d.rows)}, []any{protocol.Dropped, 0})
			n.expect("the version, and a new schema", []any{d.position.Version, d.schema != nil}, []any{before, false})
			n.expect("held, and owed a drop", []bool{d.group.mustMove, d.drops.Overdue(n.now)}, []bool{true, false})

			n.moveAll()
			rows, _ := n.Views().Rows.Len()
			n.expect("rows that the node holds in the end", rows, 0)
		})
	}
}

func TestAQueryThatIsClosedBeforeItsRefusalIsHeardIsDroppedOnTime(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	d := n.connect(1)
	refused := d.open(valued, 7)
	d.open(notice, 1)
	n.wait(time.Second)
	n.migrate(func(s *row.Schema) { s.Tables[1].Columns[1].Name, s.Tables[1].Revision = "other", 1 })
	n.MoveOn() // and the other query's view does not open
	n.Close(n.now, d.group, []uint32{refused})
	n.Flush(n.now + 30*time.Second)
	n.expect("its state, and rows", []any{d.states[refused].State, len(d.rows)}, []any{protocol.Dropped, 1})
	n.now += 30 * time.Second
	n.wait(0)
	n.expect("in the end", []any{d.states[refused].State, d.position.Version}, []any{protocol.Dropped, n.version})
}

func TestAClosedQueryIsDroppedOnTimePartwayThroughATransaction(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	d := n.connect(1)
	closed := d.open(board, 1)
	d.open(tagged, 2)
	n.wait(time.Second)
	n.Close(n.now, d.group, []uint32{closed})
	piece := func(more bool, ops ...row.Op) {
		tick, err := n.store.Apply([]row.Transaction{{Version: n.version + 1, Ops: ops, More: more}})
		n.must(err)
		n.must(n.Advance(tick))
	}

	piece(true, n.op(row.Insert, "tag", 3, 2), n.op(row.Delete, "task", 2))
	n.wait(30 * time.Second)
	n.expect("the closed query", d.states[closed].State, protocol.Dropped)
	n.expect("version, rows, puts", []any{d.position.Version, len(d.rows), d.last.PutCount}, []any{n.version, 2, 0})

	piece(false, n.op(row.Insert, "tag", 4, 2))
	n.wait(time.Second)
	n.expect("once it is whole", []any{d.position.Version, len(d.rows)}, []any{n.version + 1, 4})
}

func TestAGroupThatWaitsForAViewDropsAClosedQueryOnTime(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	d := n.connect(5)
	closed := d.open(notice, 1)
	d.open(valued, 7)
	d.open(board, 1)
	n.wait(time.Second)
	n.Close(n.now, d.group, []uint32{closed})
	before := n.version

	n.advance(n.op(row.Update, "notice", 1, 8), n.op(row.Insert, "member", 1, 5)) // which opens its gate
	n.Flush(n.now + 30*time.Second)
	n.expect("the closed query", d.states[closed].State, protocol.Dropped)
	n.expect("the version, rows and puts", []any{d.position.Version, len(d.rows), d.last.PutCount}, []any{before, 3, 0})
	n.now += 30 * time.Second
	n.wait(0)
	n.expect("once the view is open", []any{d.position.Version, len(d.rows)}, []any{n.version, 12})
}

func TestAHeldGroupIsSentWhatCameBeforeTheMigration(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	d := n.connect(1)
	d.open(valued, 7)
	n.wait(time.Second)
	d.busy = true
	n.commit(n.op(row.Insert, "notice", 3, 7))
	before := n.version
	n.migrate(tighten)
	n.commit(n.op(row.Insert, "notice", 4, 7))
	d.busy = false
	n.wait(time.Second)
	n.expect("its version and rows", []any{d.position.Version, len(d.rows)}, []any{before, 4})
}

func TestAFrozenGroupCutsAGracePeriodShortRatherThanRefuse(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Budget.Queries = 2 })
	n.project(3, 5)
	d := n.connect(1)
	refused, closed := d.open(valued, 7), d.open(board, 1)
	n.wait(time.Second)
	n.Close(n.now, d.group, []uint32{refused, closed})
	n.migrate(func(s *row.Schema) { s.Tables[1].Columns[1].Name, s.Tables[1].Revision = "other", 1 })
	n.MoveOn() // which frees the first one's place, though its grace period goes on
	first, second := d.open(notice, 1), d.open(notice, 2)
	n.wait(time.Second)
	n.expect("the new queries", []any{d.states[first].State, d.states[second].State},
		[]any{protocol.Complete, protocol.Complete})
}
