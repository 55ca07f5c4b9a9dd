package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A client's socket is busy at a commit. A change of rules then holds its group, whose new views take long.
func TestAPausedGroupGetsTheCommitsFromBeforeTheChangeOfRules(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(1)
	d.open(valued, 7)
	n.wait(time.Second)
	d.busy = true
	n.commit(n.op(row.Insert, "notice", 3, 7))
	before := n.version
	n.stuck = hydrations
	n.migrate(tighten)
	n.commit(n.op(row.Insert, "notice", 4, 7))
	d.busy = false
	n.wait(time.Second)
	n.expect("the held group's version and rows", []any{d.position.Version, d.rows()}, []any{before, 4})
}

// A change of rules follows a commit so closely that the client's view has yet to be repaired. Its new view takes long.
func TestAPausedGroupGetsACommitThoughItsViewsWereBehind(t *testing.T) {
	for name, c := range map[string]struct {
		repair time.Duration
		tune   func(*Config)
	}{
		"the repair is next":         {0, func(*Config) {}},
		"the repair takes long":      {500 * time.Millisecond, func(*Config) {}},
		"the query is near a budget": {0, func(c *Config) { c.Views.Env.MaxRows = 5 }},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, c.tune)
			n.sevens()
			d := n.connect(1)
			d.open(valued, 7)
			n.wait(time.Second)
			n.advance(n.op(row.Insert, "notice", 3, 7))
			before := n.version
			if n.stuck = hydrations; c.repair > 0 {
				n.stuck = viewWork
			}
			n.migrate(tighten)
			if n.commit(n.op(row.Insert, "notice", 4, 7)); c.repair > 0 {
				n.wait(c.repair)
				n.unstick()
				n.stuck = hydrations
			}
			n.wait(100 * time.Millisecond)
			n.expect("the held group's version and rows", []any{d.position.Version, d.rows()}, []any{before, 4})
			n.unstick()
			n.wait(time.Second)
			n.expect("it is current in the end", d.isCurrent(), true)
		})
	}
}

func TestAGroupMovesThoughItsOldViewNeverCatchesUp(t *testing.T) {
	n := newNode(t)
	n.sevens()
	d := n.connect(1)
	d.open(valued, 7)
	n.wait(time.Second)
	n.starve(d.group.queries.all[0].parts[0].View)
	n.advance(n.op(row.Insert, "notice", 3, 7))
	n.migrate(tighten)
	n.wait(1100 * time.Millisecond)
	n.expect("it is current, and its refusals", []any{d.isCurrent(), n.Stats.Refusals}, []any{true, 0})
}

// The patch that brings the news from before the change also ends an earlier query. So that patch has to look in
// the other's earlier list, to see whether the client had the new row.
func TestAPausedGroupGetsANewRowInThePatchThatEndsAnotherQuery(t *testing.T) {
	const long = 600
	n := newNode(t, roomForLongLists)
	n.insert("notice", long, func(i int) []int { return []int{-1 - i, 7} })
	d := n.connect(1)
	first := d.open(valued, 7)
	d.open(valued, 7)
	n.wait(time.Second)
	d.close(first)
	d.busy = true
	n.commit(n.op(row.Insert, "notice", 0, 7))
	n.wait(n.config.Grace)
	n.stuck = hydrations
	n.migrate(tighten)
	d.busy = false
	n.wait(time.Second)
	n.expect("patches with such news, and rows", []any{n.Stats.LastNews, d.rows()}, []int{1, long + 1})
	n.unstick()
	n.wait(time.Minute)
	n.expect("rows once it has moved", d.rows(), long+1)
}
