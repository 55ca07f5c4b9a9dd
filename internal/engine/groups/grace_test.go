package groups

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

func TestADropIsOverdueFromTheEndOfItsGraceUntilItIsSent(t *testing.T) {
	n := newNode(t)
	n.notices(3)
	d := n.connect(1)
	first, second, third := d.open(notice, 0), d.open(notice, 1), d.open(notice, 2)
	n.wait(time.Second)
	for _, id := range []uint32{first, second, 99} {
		d.close(id)
		n.wait(10 * time.Second)
	}
	n.expect("rows once the first is dropped", d.rows(), 2)
	n.expect("overdue then", d.drops.Overdue(n.now()), false)
	n.expect("were the hub to stand still", d.drops.Overdue(n.now()+10*time.Second), true)

	d.busy = true
	n.wait(11 * time.Second)
	n.expect("while the drop cannot be sent", d.drops.Overdue(n.now()), true)
	d.busy = false
	n.wait(time.Second)
	n.expect("with nothing closed", d.drops.Overdue(n.now()+time.Hour), false)

	d.close(third)
	n.wait(time.Second)
	n.expect("with another closed", d.drops.Overdue(n.now()+time.Minute), true)
	n.wait(time.Minute)
	n.expect("in the end", []any{d.rows(), d.drops.Overdue(n.now())}, []any{0, false})
}

func TestAPausedGroupDropsItsClosedQueriesOnTime(t *testing.T) {
	for name, change := range map[string]func(*row.Schema){
		"other rules": func(s *row.Schema) {
			s.Rules = []byte(`{"task": {"read": ["id", "<", 100]}, "tag": {"read": true}}`)
		},
		"a new table of the rules": func(s *row.Schema) {
			s.Rules = []byte(strings.ReplaceAll(string(s.Rules), `"person"`, `"who"`))
			s.Tables[2].Columns[1].Name, s.Tables[2].Revision = "who", 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.project(3, 5)
			d := n.connect(1)
			closedBefore, closedAfter := d.open(board, 1), d.open(tagged, 2)
			n.wait(time.Second)
			d.close(closedBefore)
			before, schema := n.version, d.schema.ID
			n.stuck = hydrations
			n.migrate(change)
			n.commit(n.op(row.Update, "task", 2, 1, 99), n.op(row.Delete, "task", 3))
			n.wait(time.Second)
			d.close(closedAfter)

			n.wait(29*time.Second - 1)
			n.expect("rows within the grace period", d.rows(), 10)
			n.wait(1)
			n.expect("the first query, on time", d.states[closedBefore].State, protocol.Dropped)
			n.expect("the rows that the other needs, and puts", []int{d.rows(), d.last.PutCount}, []int{2, 0})
			n.expect("the version and schema", []any{d.position.Version, d.schema.ID}, []any{before, schema})
			n.wait(time.Second)
			n.expect("the other, on time", []any{d.states[closedAfter].State, d.rows()}, []any{protocol.Dropped, 0})
			n.expect("owed a drop", d.drops.Overdue(n.now()), false)

			n.moveAll()
			n.expect("rows that the node holds in the end", n.stats.Rows, 0)
		})
	}
}

func TestAQueryThatAMigrationBreaksLosesItsRowsThoughItsGroupIsPaused(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(1)
	broken := d.open(valued, 7)
	d.open(notice, 1)
	n.wait(time.Second)
	n.stuck = hydrations
	n.migrate(renameValue)
	d.close(broken)
	n.wait(n.config.Grace)
	n.expect("its state, and rows", []any{d.states[broken].State, d.rows()}, []any{protocol.Refused, 1})
	n.moveAll()
	n.expect("in the end", []any{d.rows(), d.isCurrent()}, []any{1, true})
}

func TestAClosedQueryIsDroppedOnTimePartwayThroughATransaction(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	d := n.connect(1)
	closed := d.open(board, 1)
	d.open(tagged, 2)
	n.wait(time.Second)
	d.close(closed)

	n.advancePartway(n.op(row.Insert, "tag", 3, 2), n.op(row.Delete, "task", 2))
	n.wait(30 * time.Second)
	n.expect("the closed query", d.states[closed].State, protocol.Dropped)
	n.expect("version, rows, puts", []any{d.position.Version, d.rows(), d.last.PutCount}, []any{n.version, 2, 0})

	n.commit(n.op(row.Insert, "tag", 4, 2))
	n.expect("once it is whole", []any{d.position.Version, d.rows()}, []any{n.version, 4})
}

func TestAGroupThatWaitsForAViewDropsAClosedQueryOnTime(t *testing.T) {
	for name, stuck := range map[string]func(*sched.Fiber) bool{"a new view": hydrations, "a repair": viewWork} {
		n := newNode(t)
		n.project(3, 5)
		n.sevens()
		d := n.connect(5)
		closed := d.open(notice, 1)
		d.open(valued, 7)
		d.open(board, 1)
		n.wait(time.Second)
		d.close(closed)
		before := n.version

		n.stuck = stuck
		n.advance(n.op(row.Update, "notice", 1, 8), n.op(row.Insert, "member", 1, 5)) // which opens its gate
		n.wait(30 * time.Second)
		n.expect(name+": the closed query", d.states[closed].State, protocol.Dropped)
		n.expect("the version, rows and puts", []any{d.position.Version, d.rows(), d.last.PutCount}, []any{before, 3, 0})
		n.unstick()
		n.wait(0)
		n.expect("once the view is ready", []any{d.position.Version, d.rows()}, []any{n.version, 12})
	}
}

func TestAGroupCutsAGracePeriodShortRatherThanRefuse(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Limits.Queries, c.Limits.Closed = 2, 1 })
	n.project(3, 5)
	d := n.connect(1)
	older, newer := d.open(valued, 7), d.open(board, 1)
	n.wait(time.Second)
	d.close(older, newer)
	first := d.open(notice, 1)
	n.wait(time.Second)
	n.expect("the older, while there is room", d.states[older].State, protocol.Complete)
	second := d.open(notice, 2)
	n.wait(time.Second)
	n.expect("the closed queries and the new one", []any{d.states[older].State, d.states[newer].State, d.states[first].State},
		[]any{protocol.Dropped, protocol.Complete, protocol.Complete})
	third := d.open(notice, 3)
	n.wait(time.Second)
	n.expect("two more", []any{d.states[second].State, d.states[third].Code}, []any{protocol.Complete, protocol.OverBudget})
}

func TestAGracePeriodIsCutShortOnlyIfTheUsersBudgetIsFull(t *testing.T) {
	openAfterClosing := func(budget int) (states []protocol.QueryState, bytes int) {
		n := newNode(t, func(c *Config) { c.Limits.UserBytes = budget })
		n.notices(3)
		d := n.connect(1)
		closed := d.open(notice, 1)
		n.wait(time.Second)
		d.close(closed)
		open := d.open(notice, 2)
		n.wait(time.Second)
		return []protocol.QueryState{d.states[closed], d.states[open]}, d.report().Bytes
	}
	_, needed := openAfterClosing(1 << 20)
	if got, _ := openAfterClosing(needed); got[0].State != protocol.Complete || got[1].State != protocol.Complete {
		t.Errorf("with just enough room for both, the closed query and the new one are %v", got)
	}
	if got, _ := openAfterClosing(needed - 1); got[0].State != protocol.Dropped || got[1].State != protocol.Complete {
		t.Errorf("with one byte less, they are %v", got)
	}
}

func TestAGroupIsPausedOnlyForAWhile(t *testing.T) {
	for name, c := range map[string]struct {
		stuck  func(*sched.Fiber) bool
		notice int // that changes every second
	}{
		"for a new view":                         {hydrations, 1},
		"for a repair":                           {viewWork, 0},
		"for a repair, while other views change": {viewWork, 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.project(1, 10)
			n.notices(3)
			d := n.connect(1)
			list, other, closed := d.open(board, 1), d.open(notice, 1), d.open(notice, 2)
			n.wait(time.Second)
			d.close(closed)
			n.wait(n.config.Grace - time.Second)
			n.stuck = c.stuck
			n.commit(n.op(row.Insert, "member", 1, 1))
			n.stuck = nil
			pass := func(d time.Duration) {
				for range d / time.Second {
					n.commit(n.op(row.Update, "notice", c.notice, int(n.version)))
					n.wait(time.Second)
				}
			}
			pass(time.Second)
			n.expect("the closed query", d.states[closed].State, protocol.Dropped)
			pass(n.config.Limits.Wait - 2*time.Second)
			n.expect("the list before its deadline", d.states[list].State, protocol.Complete)
			pass(4 * time.Second)
			n.expect("the list after it, and the other query", []any{d.states[list].Code, d.states[other].State},
				[]any{protocol.Overloaded, protocol.Complete})
			n.expect("the client is served again", d.position.Version > n.version-5, true)
		})
	}
}
