package groups

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

const (
	amMember     = `{"exists": {"from": "member", "on": {"project": "id"}, "where": ["person", "=", {"auth": "sub"}]}}`
	openOrMember = `{"or": [["open", "=", 1], ` + amMember + `]}`
	byParent     = `{"exists": {"from": "project", "on": {"id": "project"}, "where": ` + openOrMember + `}}`
	byGrandpa    = `{"exists": {"from": "task", "on": {"id": "task"}, "where": ` + byParent + `}}`
	isOwner      = `["owner", "=", {"auth": "sub"}]`
	notBanned    = `{"not": {"exists": {"from": "ban", "on": {"project": "project"}, "where": ["person", "=", {"auth": "sub"}]}}}`

	ofFirm     = `"where": ["firm", "=", {"param": "p"}]`
	countTasks = `{"from": "task", ` + ofFirm + `, "aggregate": ["count"]}`
)

// firm has ten projects, of which the first five are open. Person i is a member of project 5 + i%5, and is banned from
// project i%5. Task i is in project i%10, belongs to person i%20, and has one note.
func firm(t *testing.T, taskRule string, people, tasks int) *node {
	n := newNodeOf(t, `{"project": {"read": `+openOrMember+`}, "task": {"read": `+taskRule+`}, "note": {"read": `+byGrandpa+`},
		"ban": {"read": true}}`, []*row.Table{
		storetest.IntTable("project", 1, []string{"id", "firm", "open"}),
		storetest.IntTable("member", 2, []string{"project", "person"}, []row.Sort{{Column: 1}}),
		storetest.IntTable("ban", 2, []string{"project", "person"}, []row.Sort{{Column: 1}}),
		storetest.IntTable("task", 1, []string{"id", "firm", "project", "owner", "points"}, []row.Sort{{Column: 2}}),
		storetest.IntTable("note", 1, []string{"id", "firm", "task"}, []row.Sort{{Column: 2}}),
	})
	n.insert("project", 10, func(i int) []int { return []int{i, 1, 1 - i/5} })
	n.insert("member", people, func(i int) []int { return []int{5 + i%5, i} })
	n.insert("ban", people, func(i int) []int { return []int{i % 5, i} })
	n.insert("task", tasks, func(i int) []int { return []int{i, 1, i % 10, i % 20, 2} })
	n.insert("note", tasks, func(i int) []int { return []int{i, 1, i} })
	return n
}

func (n *node) allOpen(people int, text string) (answers []func() string) {
	for person := range people {
		answers = append(answers, n.connect(person).openAsSent(text, 1))
	}
	n.wait(0)
	return answers
}

func TestTheRowsOfATotalAreReadOnceWhateverTheRule(t *testing.T) {
	const people, tasks = 50, 10_000
	for name, c := range map[string]struct{ rule, query, want string }{
		"a parent":      {byParent, countTasks, `[{"count":6000}]`},
		"a grandparent": {byParent, `{"from": "note", ` + ofFirm + `, "aggregate": ["count"]}`, `[{"count":6000}]`},
		"or the owner":  {`{"or": [` + byParent + `, ` + isOwner + `]}`, countTasks, `[{"count":6000}]`},
		"a ban":         {`{"and": [` + byParent + `, ` + notBanned + `]}`, countTasks, `[{"count":5000}]`},
		"my projects":   {isMember, countTasks, `[{"count":1000}]`},
		"a tag": {byParent, `{"from": "task", "aggregate": ["count"], "where": {"and": [["firm", "=", {"param": "p"}],
			{"exists": {"from": "note", "on": {"task": "id"}, "where": ["firm", "=", 1]}}]}}`, `[{"count":6000}]`},
		"a sum": {byParent, `{"from": "task", ` + ofFirm + `, "aggregate": ["sum", "points"]}`, `[{"sum":"12000"}]`},
		"a max": {byParent, `{"from": "task", ` + ofFirm + `, "aggregate": ["max", "id"]}`, `[{"max":9995}]`},
		"groups": {byParent, `{"from": "task", ` + ofFirm + `, "aggregate": ["count"], "group": ["points"]}`,
			`[{"points":2,"count":6000}]`},
		"each of my projects": {byParent, `{"from": "project", "where": {"and": [["firm", "=", {"param": "p"}], ["id", ">", 3]]},
			"related": {"tasks": {"from": "task", "on": {"project": "id"}, "aggregate": ["count"]}}}`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			n := firm(t, c.rule, people, tasks)
			var answers []func() string
			atMost(t, "reads for all who open it", n.readsOf(func() { answers = n.allOpen(people, c.query) }), 2*tasks+20*people)
			if c.want != "" {
				n.expect("the answer of person 0", answers[0](), c.want)
			}
			atMost(t, "bytes of views, with the routes of the shared one", n.stats.Memory, 80_000+people*1500)

			before := n.stats.RepairWork
			n.commit(append(n.ops(row.Delete, "note", 1000, func(i int) []int { return []int{i} }),
				n.ops(row.Delete, "task", 1000, func(i int) []int { return []int{i} })...)...)
			atMost(t, "work of a bulk commit", n.stats.RepairWork-before, 7*1000+20*people)
		})
	}
}

func TestASubtotalsChangeReachesOnlyThoseWhoMayReadIt(t *testing.T) {
	n := firm(t, byParent, 50, 100)
	answers := n.allOpen(50, countTasks)
	repairsOf := func(op row.Op) int64 {
		before := n.stats.Repairs
		n.commit(op)
		return n.stats.Repairs - before
	}
	both := func() string { return answers[0]() + answers[1]() }
	n.expect("repairs for a task of a private project", repairsOf(n.op(row.Insert, "task", 100, 1, 5, 0, 2)), 1+10)
	n.expect("the answers of a member and of another", both(), `[{"count":61}][{"count":60}]`)
	n.expect("repairs for a grant", repairsOf(n.op(row.Insert, "member", 5, 1)), 1)
	n.expect("the answers after it", both(), `[{"count":61}][{"count":71}]`)
	n.expect("repairs when a project closes", repairsOf(n.op(row.Update, "project", 0, 1, 0)), 1+50)
	n.expect("the answers after that", both(), `[{"count":51}][{"count":61}]`)
}

// Each of 400 users may read 5 of the 2,000 subtotals that one commit changes.
func TestTheSubtotalsThatACommitChangesAreFoundOnceForAllUsers(t *testing.T) {
	const people, each = 400, 5
	n := firm(t, byParent, 0, 0)
	n.insert("project", people*each, func(i int) []int { return []int{10 + i, 1, 0} })
	n.insert("member", people*each, func(i int) []int { return []int{10 + i, i / each} })
	task := func(first int) func(int) []int { return func(i int) []int { return []int{first + i, 1, 10 + i, 0, 2} } }
	n.insert("task", people*each, task(0))
	answers := n.allOpen(people, countTasks)
	before := n.stats.RepairWork
	n.insert("task", people*each, task(people*each))
	n.expect("an answer", answers[7](), `[{"count":10}]`)
	atMost(t, "work of the repairs", n.stats.RepairWork-before, 10*people*each)
}

func TestUsersCountForThemselvesOnceSubtotalsAreTooMany(t *testing.T) {
	n := firm(t, `{"or": [`+byParent+`, `+isOwner+`]}`, 2, 100)
	answers := n.allOpen(2, countTasks)
	n.expect("views: the subtotals, and each user's sums", n.stats.Views, 3)
	n.insert("task", 40_000, func(i int) []int { return []int{100 + i, 1, 5, i, 2} })
	n.expect("the answers", answers[0]()+answers[1](), `[{"count":40060}][{"count":61}]`)
	atMost(t, "bytes of views", n.stats.Memory, 20_000)
}

func TestATotalOfAUsersOwnKeepsNothingForItsRows(t *testing.T) {
	// Here a ban whose project is a task's id is a mark on that task.
	const isMarked = `{"exists": {"from": "ban", "on": {"project": "id"}, "where": ["person", "=", {"auth": "sub"}]}}`
	t.Run("not read by me", func(t *testing.T) { costsTheSameForAnyRows(t, `{"not": `+isMarked+`}`, -3) })
	t.Run("open, or shared with me", func(t *testing.T) { costsTheSameForAnyRows(t, `{"or": [["points", "=", 2], `+isMarked+`]}`, -2) })
}

func costsTheSameForAnyRows(t *testing.T, condition string, change int) {
	text := `{"from": "task", "aggregate": ["count"], "where": {"and": [["firm", "=", {"param": "p"}], ` + condition + `]}}`
	var costs []string
	for _, tasks := range []int{300, 10_000} {
		n := firm(t, byParent, 1, tasks)
		answer := n.allOpen(1, text)[0]
		n.commit(n.op(row.Insert, "ban", 1, 0), n.op(row.Delete, "task", 1), n.op(row.Insert, "ban", 2, 0), n.op(row.Delete, "task", 0))
		n.expect("the answer", answer(), fmt.Sprintf(`[{"count":%d}]`, tasks*6/10+change))
		costs = append(costs, fmt.Sprint(n.stats.Memory, " bytes and ", n.stats.RepairWork, " work"))
	}
	if costs[0] != costs[1] {
		t.Errorf("300 rows took %s, and 10,000 took %s", costs[0], costs[1])
	}
}

// The query's tenant turns that part of each join into a test, so no subquery joins to a whole key any more.
func TestSubtotalsFollowParentsWhoseKeysBeginWithTheTenant(t *testing.T) {
	const rule = `{"exists": {"from": "task", "on": {"firm": "firm", "id": "task"}, "where":
		{"exists": {"from": "project", "on": {"firm": "firm", "id": "project"}, "where": {"or": [["open", "=", 1],
		{"exists": {"from": "member", "on": {"firm": "firm", "project": "id"}, "where": ["person", "=", {"auth": "sub"}]}}]}}}}}`
	n := newNodeOf(t, `{"note": {"read": `+rule+`}}`, []*row.Table{
		storetest.IntTable("project", 2, []string{"firm", "id", "open"}),
		storetest.IntTable("member", 3, []string{"firm", "person", "project"}),
		storetest.IntTable("task", 2, []string{"firm", "id", "project"}),
		storetest.IntTable("note", 2, []string{"firm", "id", "task"}),
	})
	n.insert("project", 10, func(i int) []int { return []int{1, i, 1 - i/5} })
	n.insert("member", 50, func(i int) []int { return []int{1, i, 5 + i%5} })
	n.insert("task", 5000, func(i int) []int { return []int{1, i, i % 10} })
	n.insert("note", 5000, func(i int) []int { return []int{1, i, i} })
	var answers []func() string
	atMost(t, "reads", n.readsOf(func() { answers = n.allOpen(50, `{"from": "note", `+ofFirm+`, "aggregate": ["count"]}`) }), 20_000)
	n.expect("the answer", answers[0](), `[{"count":3000}]`)
}

func TestTheRowsThatAnybodyMayReadAreKeptOnceInAListWithoutALimit(t *testing.T) {
	n := firm(t, `{"or": [`+byParent+`, `+isOwner+`]}`, 50, 1000)
	var devices []*device
	for person := range 50 {
		devices = append(devices, n.connect(person))
		devices[person].open(`{"from": "task", `+ofFirm+`}`, 1)
	}
	n.wait(0)
	n.expect("rows of a member", devices[0].rows(), 600)
	atMost(t, "rows in views: the open ones twice, and each user's project and own tasks", n.stats.Rows, 2*500+50*(100+50))

	before := n.stats.Repairs
	n.commit(n.op(row.Update, "task", 0, 1, 0, 0, 3))
	atMost(t, "repairs for an open task", n.stats.Repairs-before, 3)
	n.commit(n.op(row.Update, "project", 5, 1, 1))
	n.expect("rows of a member and of another, once a project has opened", []int{devices[0].rows(), devices[1].rows()}, []int{600, 700})
}
