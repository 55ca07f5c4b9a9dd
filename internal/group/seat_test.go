package group

import (
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A tag whose label is a person's number hides the task from that person.
const unhidden = `{"from": "task", "order": [["rank", "desc"]], "limit": 10, "where": {"and": [
	["project", "=", {"param": "p"}],
	{"not": {"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}]}}`

// team has 100 members open a list that names each, and whose 20 tasks are hidden from nobody.
func team(t *testing.T) (*node, []*device) {
	n := newNode(t)
	n.insert("member", 100, func(i int) []int { return []int{1, i} })
	n.insert("task", 20, func(i int) []int { return []int{i, 1, i} })
	var devices []*device
	for person := range 100 {
		devices = append(devices, n.connect(person))
		devices[person].open(unhidden, 1)
	}
	n.wait(0)
	return n, devices
}

func (n *node) lists() int64 { return n.views.Stats.Views - n.Stats.Groups } // each group has a gate

func TestOnlyThoseWhomAListMentionsHaveTheirOwn(t *testing.T) {
	n, devices := team(t)
	n.expect("lists", n.lists(), 1)
	n.commit(n.op(row.Update, "task", 19, 1, 500))
	n.expect("views updated", n.views.Stats.Updates, 1)

	n.commit(n.op(row.Insert, "tag", 19, 7))
	n.expect("lists", n.lists(), 2)
	n.expect("rows of the person mentioned: ten tasks and the evidence", len(devices[7].rows), 11)
	n.expect("rows of another", len(devices[8].rows), 10)

	n.wait(reviewSeats)
	n.commit(n.op(row.Delete, "tag", 19, 7))
	n.expect("lists once it is no longer so", n.lists(), 1)
	n.expect("its rows", len(devices[7].rows), 10)
}

func TestARowThatMentionsThousandsIsNotListed(t *testing.T) {
	n, devices := team(t)
	n.insert("tag", 5000, func(i int) []int { return []int{100, max(99-5000*i, -i)} }) // 99 is the last
	n.commit(n.op(row.Insert, "task", 100, 1, 100))
	n.expect("lists", n.lists(), 2)
	n.expect("rows of the person mentioned", len(devices[99].rows), 11)
	n.expect("lookups", n.views.Stats.UserLookups, 100)
	if rows, _ := n.views.Rows.Len(); rows > 200 {
		t.Errorf("%d rows are held", rows)
	}
}

func TestUsersWhoNeverMeetSoonStopOpeningCommonViews(t *testing.T) {
	n := newNode(t)
	n.insert("member", 1000, func(i int) []int { return []int{i, i} })
	n.insert("task", 1000, func(i int) []int { return []int{i, i, i} })
	n.insert("tag", 1000, func(i int) []int { return []int{i, i} })
	for person := range 1000 {
		n.connect(person).open(unhidden, person)
		n.wait(0)
	}
	if n.lists() > 1100 {
		t.Errorf("1,000 users have %d lists", n.lists())
	}
}

func TestACommonViewThatStrangersKeepBusyIsGivenUp(t *testing.T) {
	n, devices := team(t)
	for i := range 2 * wasteBurst {
		n.commit(n.op(row.Insert, "tag", 19, 1000+i))
		n.wait(time.Microsecond)
	}
	n.expect("lists", n.lists(), 100)
	n.expect("rows", len(devices[0].rows), 10)
	updates := n.views.Stats.Updates
	n.commit(n.op(row.Insert, "tag", 19, 50_000))
	n.expect("views updated", n.views.Stats.Updates-updates, 0)
}

func TestACommonViewCostsTheSameWhateverAnUnreadableRowHolds(t *testing.T) {
	cost := func(guess int) []int64 {
		n := newNode(t, func(c *Config) {
			parsed, err := query.ParseRules(c.Epoch.Schema,
				[]byte(`{"notice": {"read": {"or": [["id", "=", 0], ["id", "=", {"auth": "sub"}]]}}}`))
			if err != nil {
				t.Fatal(err)
			}
			c.Compiler = query.NewCompiler(c.Epoch.Schema, parsed)
		})
		n.insert("notice", 2, func(i int) []int { return []int{i, 42 * i} })
		n.connect(7).open(`{"from": "notice",
			"where": {"and": [["id", "in", [0, 1]], ["value", "=", {"param": "p"}]]}}`, guess)
		n.wait(0)
		n.expect("seats", n.Stats.SeatsTaken, 1)
		return []int64{n.views.Stats.OpenReads, int64(n.size)}
	}
	if right, wrong := cost(42), cost(43); !slices.Equal(right, wrong) {
		t.Errorf("reads and size: %v for the right guess, %v for a wrong one", right, wrong)
	}
}

func TestAListWithNoEqualityIsCommonToo(t *testing.T) {
	n := newNode(t, func(c *Config) {
		parsed, err := query.ParseRules(c.Epoch.Schema, []byte(`{"task": {"read": true}, "tag": {"read": true}}`))
		if err != nil {
			t.Fatal(err)
		}
		c.Compiler = query.NewCompiler(c.Epoch.Schema, parsed)
	})
	n.insert("task", 20, func(i int) []int { return []int{i, 1, i} })
	for person := range 50 {
		n.connect(person).open(`{"from": "task", "limit": 10,
			"related": {"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`, 0)
	}
	n.wait(0)
	n.expect("views", n.views.Stats.Views, 1)
}
