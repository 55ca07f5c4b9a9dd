package groups

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// A window knows its join value from the parent that opened it, which may since have been given another.
func TestARelationStaysCurrentWhenItsFirstParentLeavesAndIsEdited(t *testing.T) {
	n := newNodeOf(t, `{"task": {"read": true}, "member": {"read": true}}`, []*row.Table{
		storetest.IntTable("task", 1, []string{"id", "project", "note"}),
		storetest.IntTable("member", 2, []string{"project", "person"}),
	})
	n.commit(n.op(row.Insert, "task", 1, 1, 0), n.op(row.Insert, "member", 1, 1))
	d := n.connect(1)
	d.open(`{"from": "task", "where": ["id", ">", {"param": "p"}], "related": {"team": {"from": "member", "on": {"project": "project"}}}}`, 0)
	n.wait(0)
	n.commit(n.op(row.Insert, "task", 2, 1, 0))
	n.commit(n.op(row.Update, "task", 1, 2, 0))
	for note := range 300 { // enough for the view to be frozen, and then to swap the task
		n.commit(n.op(row.Update, "task", 1, 2, 1+note))
	}

	n.commit(n.op(row.Insert, "member", 1, 2))
	n.expect("rows after a member has come", d.rows(), 4)
	n.commit(n.op(row.Delete, "member", 1, 1), n.op(row.Delete, "member", 1, 2))
	n.expect("rows after both have gone", d.rows(), 2)
}
