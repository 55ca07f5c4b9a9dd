package group

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/view"
)

func TestACommitThatTouchesNoViewCostsTheSameHoweverManyAreOpen(t *testing.T) {
	cost := func(views int) view.Stats {
		n := newNode(t)
		n.insert("notice", views+1, func(i int) []int { return []int{i, 0} })
		for person := range views / 100 {
			d := n.connect(person)
			for i := range 100 {
				d.open(notice, 1+person*100+i)
			}
		}
		n.wait(0)
		n.expect("views", n.views.Stats.Views, views)
		patches := n.Stats.Patches
		n.views.Stats = view.Stats{}
		n.commit(n.op(row.Update, "notice", 0, 1), n.op(row.Insert, "task", 1, 1, 1))
		n.expect("patches", n.Stats.Patches-patches, 0)
		return n.views.Stats
	}
	want := view.Stats{Lookups: 1}
	if few, many := cost(100), cost(100_000); few != want || many != want {
		t.Errorf("with 100 views: %+v; with 100,000: %+v; want %+v", few, many, want)
	}
}

func TestMembersOfAProjectShareItsBoard(t *testing.T) {
	n := newNode(t)
	n.project(1000, 200)
	var devices []*device
	for person := range 1000 {
		devices = append(devices, n.connect(person))
		devices[person].open(board, 1)
	}
	n.wait(0)
	n.expect("views: one board, and a gate for each member", n.views.Stats.Views, 1+1000)
	rows, _ := n.views.Rows.Len()
	n.expect("rows held: tasks, tags and memberships", rows, 50+50+1000)

	n.commit(n.op(row.Update, "task", 199, 1, 500))
	n.expect("views updated", n.views.Stats.Updates, 1)
	for _, d := range devices {
		n.expect("puts and deletes", []int{d.last.PutCount, d.last.DeleteCount}, []int{1, 0})
	}
}

func TestAHotRowIsHeldOnceAndWritesNoRecord(t *testing.T) {
	n := newNode(t)
	n.project(1000, 50)
	n.commit(n.op(row.Insert, "notice", 1, 0))
	for person := range 1000 {
		d := n.connect(person)
		d.open(notice, 1)
		d.open(board, 1)
	}
	n.wait(time.Minute)
	n.expect("records of the first load", n.Stats.Records, 1000)
	before, copies := n.Stats, n.views.Rows.Copies()
	for value := 1; value <= 100; value++ {
		n.commit(n.op(row.Update, "notice", 1, value))
		n.wait(time.Second)
	}
	n.expect("puts", n.Stats.Puts-before.Puts, 100*1000)
	n.expect("copies of the row made", n.views.Rows.Copies()-copies, 100)
	n.expect("further records", n.Stats.Records-before.Records, 0)
}

func TestADeleteInATopFiftyReadsAFewRows(t *testing.T) {
	n := newNode(t)
	n.project(1, 10_000)
	d := n.connect(0)
	d.open(board, 1)
	n.wait(0)
	for task := 9999; task > 9000; task-- {
		n.views.Stats.TickWork = 0
		n.commit(n.op(row.Delete, "task", task))
		// The change; at most a seek and five rows to refill; a seek and a row for the new task's tags.
		if work := n.views.Stats.TickWork; work > 1+6+2 {
			t.Fatalf("deleting task %d took %d steps", task, work)
		}
		n.expect("rows", len(d.rows), 100)
	}
	n.expect("views opened again", n.Stats.Reopenings, 0)
}

func TestASubqueryIsDrivenFromItsSelectiveSide(t *testing.T) {
	n := newNode(t)
	n.project(1, 10_000)
	d := n.connect(0)
	for label := range 20 {
		d.open(tagged, label)
		n.views.Stats.OpenReads = 0
		n.wait(0)
		if label > 2 && n.views.Stats.OpenReads > 100 {
			t.Errorf("finding the 10 tasks of label %d read %d rows", label, n.views.Stats.OpenReads)
		}
	}
	n.expect("rows", len(d.rows), 20*(10+10))
	n.commit(n.op(row.Update, "task", 500, 1, 7))
	n.expect("views reached by a task that none of them has", n.views.Stats.Updates, 0)
}

func TestAResumeResendsNoUnchangedRow(t *testing.T) {
	n := newNode(t)
	n.project(1, 200)
	d := n.connect(0)
	d.open(board, 1)
	n.wait(0)
	n.restart()
	n.commit(n.op(row.Update, "task", 180, 1, 300), n.op(row.Delete, "task", 190))
	d.resume()
	n.wait(0)
	n.expect("puts: the update, and the next task with its tag", d.last.PutCount, 3)
	n.expect("deletes: the task and its tag", d.last.DeleteCount, 2)

	n.restart()
	d.resume()
	n.wait(0)
	n.expect("puts and deletes with nothing changed", d.last.PutCount+d.last.DeleteCount, 0)
}

func TestABusyClientGetsOneMergedPatchAndHoldsNothingExtra(t *testing.T) {
	n := newNode(t)
	n.commit(n.op(row.Insert, "notice", 1, 0))
	d := n.connect(0)
	d.open(notice, 1)
	n.wait(0)
	d.busy = true
	for value := 1; value <= 1000; value++ {
		n.commit(n.op(row.Update, "notice", 1, value))
	}
	rows, _ := n.views.Rows.Len()
	if pending := len(d.group.replica.pending); rows != 2 || pending > 30 {
		t.Errorf("%d rows are held and %d are pending", rows, pending)
	}
	d.busy = false
	n.wait(time.Second)
	n.expect("patches and puts", []int{d.patches, d.last.PutCount}, []int{2, 1})
}

func TestListsOfOneTableAreReachedOnlyByTheirOwnBranches(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 200, func(i int) []int { return []int{i, i} })
	d := n.connect(0)
	for mine := range 100 {
		d.open(`{"from": "notice", "where": {"or": [["value", "=", {"param": "p"}], ["value", "in", [-1, -2]]]}}`, mine)
	}
	n.wait(0)
	n.commit(n.op(row.Update, "notice", 150, 7))
	n.expect("changes looked at, and rows", []int{int(n.views.Stats.TickWork), len(d.rows)}, []int{1, 101})
}

func TestAGroupWhoseKeysKeepChangingGetsARecordAMinute(t *testing.T) {
	n := newNode(t)
	n.project(1, 50)
	d := n.connect(0)
	d.open(board, 1)
	n.wait(0)
	replaced := 50
	recordsAfter := func(seconds int) int {
		for range seconds {
			n.insert("task", 50, func(i int) []int { return []int{replaced + i, 1, replaced + i} })
			replaced += 50
			n.wait(time.Second)
		}
		return d.records
	}
	n.expect("records after 30 s", recordsAfter(30), 2)
	n.expect("records after 10 minutes more", recordsAfter(600), 12)
	n.Leave(d.group)
	n.expect("records after leaving", d.records, 12)
}

func TestARangeDoesNotReadThroughNulls(t *testing.T) {
	n := newNode(t)
	n.project(1, 10)
	var unranked []row.Op
	for i := range 500 {
		op := n.op(row.Insert, "task", 100+i, 1)
		op.Row = op.Row.Append(nil)
		unranked = append(unranked, op)
	}
	n.commit(unranked...)
	d := n.connect(0)
	for _, direction := range []string{"asc", "desc"} {
		d.open(`{"from": "task", "where": {"and": [["project", "=", 1], ["rank", ">=", {"param": "p"}]]},
			"order": [["rank", "`+direction+`"]], "limit": 50}`, 5)
	}
	n.wait(0)
	n.expect("rows", len(d.rows), 5)
	if reads := n.views.Stats.OpenReads; reads > 20 {
		t.Errorf("%d rows were read", reads)
	}
}

func TestViewsThatDifferOnlyInARangeAreNotAllVisited(t *testing.T) {
	n := newNode(t)
	n.project(10, 1000)
	for person := range 10 {
		d := n.connect(person)
		for i := range 100 {
			d.open(`{"from": "task", "where": ["project", "=", 1], "order": [["rank", "asc"]],
				"after": {"rank": {"param": "p"}}, "limit": 2}`, person*100+i)
		}
	}
	n.wait(0)
	var work int64
	for i := range 20 {
		work = n.views.Stats.TickWork
		n.commit(n.op(row.Update, "task", 50*i+5, 1, 50*i+20))
	}
	if work = n.views.Stats.TickWork - work; work > 30 {
		t.Errorf("a change among 1,000 pages took %d work", work)
	}
}
