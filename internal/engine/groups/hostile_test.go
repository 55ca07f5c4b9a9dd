package groups

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/protocol"
)

// FuzzClient takes any query and any key list through a hub and its ticks. Person 0 may read nothing of project 2,
// whose tasks and tags have numbers from 100.
func FuzzClient(f *testing.F) {
	f.Add(board, []byte(protocol.Items{}.Append(3, row.Row{}.Append(row.AppendInt(nil, 100)))))
	f.Add(tagged, []byte{})
	f.Add(`{"from": "tag", "where": {"not": {"exists": {"from": "member", "on": {"project": "label"},
		"where": ["person", "=", {"auth": "sub"}]}}}, "order": [["label", "desc"]], "after": {"label": 9}}`, []byte{9, 0})
	n := newNode(f)
	n.project(2, 10)
	n.commit(n.op(row.Insert, "member", 2, 1), n.op(row.Insert, "task", 100, 2, 5), n.op(row.Insert, "tag", 100, 1))
	f.Fuzz(func(t *testing.T, text string, keys []byte) {
		if _, ok := protocol.Items(keys).Count(); !ok {
			keys = nil // the gateway would refuse them
		}
		n.TB = t
		d := n.connect(0)
		d.open(text, 1)
		n.wait(time.Minute)
		d.group.Leave()
		d.replica, d.position.Version, d.lies = nil, 1, true
		d.join(resume.ByKeys(keys, d.position.Version))
		defer func() { d.group.Leave() }()
		n.commit(n.op(row.Update, "task", 1, 1, int(n.version%9)), n.op(row.Update, "task", 100, 2, int(n.version%9)))
		n.wait(time.Minute)
		if state := d.states[0]; state.State == 0 || state.Code == protocol.Internal {
			t.Fatalf("the query ended as %+v", state)
		}
		for item, r := range d.replica.Confirmed() {
			first := row.Row(r).Cell(0).Int()
			if first >= 100 || n.config.Epoch.Schema.Tables[item.Table].Name == "member" && first != 1 {
				t.Fatalf("a hidden row of table %d was sent: %v", item.Table, r)
			}
		}
	})
}

func TestABugOfTheCompilerCostsOneQuery(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Recover = true })
	n.Compiler().Policy = func(text []byte, _ query.Values) error {
		if string(text) == valued {
			panic("a bug")
		}
		return nil
	}
	d := n.connect(1)
	before, fatal, after := d.open(notice, 1), d.open(valued, 1), d.open(notice, 2)
	n.wait(time.Second)
	n.expect("the three queries", []any{d.states[before].State, d.states[fatal].Code, d.states[after].State},
		[]any{protocol.Complete, protocol.Internal, protocol.Complete})
}

// cutShort is a copy whose rows, once they have been checked and lent, turn out to lie past the end of their file.
type cutShort struct {
	store.Snapshot
	lost row.Row
}

type cutReader struct {
	store.Reader
	lost row.Row
}

func (c cutShort) Reader() store.Reader { return cutReader{c.Snapshot.Reader(), c.lost} }

func (c cutReader) Get(t *row.Table, _ []byte) (store.Stored, bool) {
	return store.Stored{Row: c.lost}, t.ID != row.LedgerTable
}

func TestARowWhoseFileIsCutShortIsDamage(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Recover = true })
	file, err := os.Create(filepath.Join(t.TempDir(), "empty"))
	n.must(err)
	defer file.Close()
	lost, err := mapped.File(file, 4096)
	n.must(err)
	n.stop()
	n.start(n.config, cutShort{n.store.Snapshot(), lost}, 0)
	d := n.connect(1)
	d.open(notice, 1)
	n.wait(time.Second)
	if !errors.Is(n.Err(), store.ErrDamaged) || d.patches > 0 {
		t.Errorf("the hub's error is %v, and it sent %d patches", n.Err(), d.patches)
	}
}

// withNotes adds a table whose rule is looked up for each row, and whose value is in no index.
func withNotes(t testing.TB, tune ...func(*Config)) *node {
	const noteRule = `{"note": {"read": {"exists": {"from": "task", "on": {"id": "task"}, "where": ` + isMember + `}}},`
	return newNodeOf(t, strings.Replace(rules, "{", noteRule, 1),
		append(trackerTables(), storetest.IntTable("note", 1, []string{"id", "task", "value"}, []row.Sort{{Column: 1}})), tune...)
}

// Each of these asks about note 1 under every notice, so that whatever a right guess costs is multiplied.
var guesses = map[string]string{
	"a test":   `"where": {"and": [["id", "=", 1], ["value", "=", {"param": "p"}]]}`,
	"a cursor": `"where": ["id", "=", 1], "order": [["value", "desc"]], "after": {"value": 8}`,
	"an order": `"where": ["id", "in", [1, 2]], "order": [["value", "asc"]], "limit": 1`,
	"a join":   `"on": {"value": "value"}, "where": ["id", "=", 1]`,
}

// The spy looks for the longest list under which its guess is not refused, which would tell of a single row.
func TestARefusalDoesNotTellAHiddenValue(t *testing.T) {
	for budget, tune := range map[string]func(*Config){
		"the query needs":          func(c *Config) { c.Views.Env.MaxRows = 600 },
		"this user's open queries": func(c *Config) { c.Limits.UserBytes = 40_000 },
	} {
		for name, guess := range guesses {
			var heard []string
			for _, hidden := range []int{7, 5000} {
				n := withNotes(t, tune)
				n.project(2, 1)
				n.insert("task", 1, func(int) []int { return []int{9, 2, 0} })
				n.insert("note", 2, func(i int) []int { return [][]int{{1, 9, hidden}, {2, 0, 100}}[i] })
				n.insert("notice", 1000, func(i int) []int { return []int{i, 7} })
				told := ""
				for low, high := 0, 1001; high-low > 1; {
					spy, limit := n.connect(1), (low+high)/2
					id := spy.open(fmt.Sprintf(`{"from": "notice", "limit": %d, "related": {"r": {"from": "note", %s}}}`,
						limit, guess), 7)
					if n.wait(0); spy.states[id].State == protocol.Refused {
						high = limit
					} else {
						low = limit
					}
					told += fmt.Sprintln(limit, spy.states[id], spy.report().Bytes)
					spy.group.Leave()
				}
				if heard = append(heard, told); !strings.Contains(told, budget) {
					t.Errorf("%s was never refused: %s", name, told)
				}
			}
			if heard[0] != heard[1] {
				t.Errorf("%s was answered\n%sand with another hidden value\n%s", name, heard[0], heard[1])
			}
		}
	}
}

func TestSearchingAndSortingRetainNoRowThatTheyPassOver(t *testing.T) {
	n := withNotes(t)
	n.project(2, 1)
	n.insert("note", 5000, func(i int) []int { return []int{i, 0, i} })
	d := n.connect(1)
	d.open(`{"from": "note", "where": ["value", ">=", {"param": "p"}], "limit": 10}`, 4990)
	d.open(`{"from": "note", "order": [["value", "desc"]], "limit": 10}`, 0)
	n.wait(0)
	n.expect("complete queries, and rows", []int{d.complete(), d.rows()}, []int{2, 10})
	atMost(t, "bytes held", n.Memory(), 10_000)
}

func TestNoQueryReadsAnIndexThatHasASecretColumn(t *testing.T) {
	for _, text := range []string{
		`{"from": "task", "where": ["project", "=", {"param": "p"}]}`,
		`{"from": "tag", "where": {"exists": {"from": "task", "on": {"id": "task"}, "where": ["project", "=", {"param": "p"}]}}}`,
	} {
		for _, secret := range []string{`[]`, `["rank"]`} {
			n := newNodeOf(t, `{"task": {"read": true, "secret": `+secret+`}, "tag": {"read": true}}`, trackerTables())
			n.insert("task", 2000, func(i int) []int { return []int{i, i, i} })
			n.insert("tag", 2000, func(i int) []int { return []int{i, i} })
			d := n.connect(1)
			d.open(text, 7)
			n.wait(0)
			byRank := n.Compiler().Schema().Table("task").Indexes[1]
			n.expect(text+" with the secrets "+secret+" is answered, and reads the index",
				[]bool{d.rows() > 0, n.indexes[byRank]}, []bool{true, secret == `[]`})
		}
	}
}

// The rule is looked up for each row, since no index leads from a user to the notes that the user may read.
func TestHiddenRowsThatAQueryPassesOverDoNotCountAgainstItsBudget(t *testing.T) {
	const rule = `{"note": {"read": {"not": {"exists": {"from": "notice", "on": {"id": "id"}}}}},`
	n := newNodeOf(t, strings.Replace(rules, "{", rule, 1), append(trackerTables(), storetest.IntTable("note", 1, []string{"id"})),
		func(c *Config) { c.Views.Env.MaxRows = 100 })
	n.notices(1000)
	n.insert("note", 1001, func(i int) []int { return []int{i} })
	d := n.connect(1)
	d.open(`{"from": "note", "limit": 10}`, 0)
	n.wait(0)
	n.expect("complete queries, and rows", []int{d.complete(), d.rows()}, []int{1, 1})
}

// One commit takes a user out of a project, and gives that project more tasks than the budget allows. The view of the tasks
// is repaired before either user's gate.
func TestRowsThatComeAsAUserLosesAccessDoNotCountAgainstItsBudget(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Views.Env.MaxRows = 100 })
	n.project(2, 5)
	const tasks = `{"from": "task", "where": ["project", "=", {"param": "p"}]}`
	leaver, member := n.connect(0), n.connect(1)
	leavers, members := leaver.open(tasks, 1), member.open(tasks, 1)
	n.wait(time.Second)

	list := leaver.group.queries.all[0].parts[0].View
	n.stuck = func(fiber *sched.Fiber) bool { return viewWork(fiber) && fiber.Job() != list }
	n.commit(append(n.ops(row.Insert, "task", 200, func(i int) []int { return []int{100 + i, 1, 0} }),
		n.op(row.Delete, "member", 1, 0), n.op(row.Delete, "member", 1, 1), n.op(row.Insert, "member", 1, 1))...)
	n.wait(time.Second)
	n.expect("the view has failed", list.Err() != nil, true)
	n.unstick()
	n.wait(time.Second)
	n.expect("the leaver's query, and its rows", []any{leaver.states[leavers].State, leaver.rows()}, []any{protocol.Complete, 0})
	n.expect("the member's query", member.states[members].Code, protocol.OverBudget)
}

// Each query is a view of its own, and every one of them has the key of every change.
func TestOneCommitIsNotRoutedToEachOfAUsersViewsForEachOfItsChanges(t *testing.T) {
	const views, changes = 200, 5000
	for _, copies := range []int{1, 5} {
		n := newNode(t)
		d := n.connect(1)
		for i := range views * copies {
			d.open(scanAll, -i/copies)
		}
		n.wait(time.Second)
		n.insert("notice", changes, func(i int) []int { return []int{i, -1000 * int(bit(i == changes-1))} })
		atMost(t, fmt.Sprintf("hits with %d copies of each query", copies), n.stats.Hits, views*changes/8)
		n.expect("rows, of which only the last change gives one", d.rows(), 1)
		n.commit(n.op(row.Insert, "notice", changes, -1000))
		n.expect("rows after a further commit", d.rows(), 2)
	}
}

// The personal part has the same rows as the shared part, so only a look at each row tells how many the query needs.
func TestCountingAClientsRowsOwnsTheLockForASliceAtATime(t *testing.T) {
	const queries, notices = 200, 900
	n := newNode(t, func(c *Config) { c.Limits.UserBytes = queries / 2 * notices * 80 })
	n.notices(notices)
	d := n.connect(-1)
	for range queries {
		d.open(`{"from": "notice", "related": {"r": {"from": "notice", "on": {"id": "id"}, "where": ["id", ">", {"auth": "sub"}]}}}`, 0)
	}
	d.busy = true
	n.wait(time.Second)
	d.busy = false
	n.SetTime(n.now() + time.Second)
	n.Poll()
	before := n.work()
	d.group.Start()
	if spent := n.work() - before; d.group.queries.count.unanswered < queries || spent < sched.SliceTime || spent > 2*sched.SliceTime {
		t.Fatalf("one start of the group's task was charged as %v, and left %d queries unanswered", spent, d.group.queries.count.unanswered)
	}
	n.wait(time.Second)
	if n.Stats.OverBudget == 0 || d.complete() < queries/3 || len(d.states) != queries {
		t.Errorf("%d queries are complete, and %d refused", d.complete(), n.Stats.OverBudget)
	}
}
