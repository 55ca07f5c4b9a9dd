package groups

import (
	"encoding/json"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const tasksOfAProject = `{"from": "task", "where": ["project", "=", {"param": "p"}]}`

// Many users share one list of 9,000 rows, and hold nothing else. Ten others each have a list of their own, and the last of
// those takes the node just over its memory. Ending any one of those ten lists would be enough.
func overfillBesideASharedList(t *testing.T, ownRows int) {
	const sharers, owners = 200, 10
	n := newNodeOf(t, openRules, trackerTables(), roomForLongLists)
	n.insert("task", 9000, func(i int) []int { return []int{i, 0, i} })
	n.insert("task", owners*ownRows, func(i int) []int { return []int{10_000 + i, 1 + i%owners, i} })
	var sharing, owning []*device
	for person := range sharers {
		d := n.connect(person)
		d.open(tasksOfAProject, 0)
		sharing = append(sharing, d)
	}
	for person := range owners {
		if n.wait(time.Second); person == owners-1 {
			n.config.Limits.NodeBytes = n.Memory() + 4000
		}
		d := n.connect(sharers + person)
		d.open(tasksOfAProject, 1+person)
		owning = append(owning, d)
	}
	n.wait(time.Second)
	refused := func(devices []*device) (count int) {
		for _, d := range devices {
			count += int(bit(d.states[0].State == protocol.Refused))
		}
		return count
	}
	t.Logf("refused: %d of the %d who share a list, and %d of the %d with lists of their own",
		refused(sharing), sharers, refused(owning), owners)
	if lost := refused(sharing) + refused(owning); lost > 10 {
		t.Errorf("%d users lost their query because the node was over its memory by less than one list", lost)
	}
}

func TestAFullNodeEvictsFewUsers(t *testing.T) {
	t.Run("control: the own lists are the larger", func(t *testing.T) { overfillBesideASharedList(t, 10_000) })
	t.Run("the shared list is the larger", func(t *testing.T) { overfillBesideASharedList(t, 6000) })
}

// A user's budget has room for one project and a half. The laptop's project is emptied, and then the phone opens another.
func TestAnIdleDeviceIsNotChargedForRowsThatLeft(t *testing.T) {
	const project = `{"from": "task", "where": ["project", "=", {"param": "p"}]}`
	for name, opensOneMore := range map[string]bool{"control: the laptop has opened a query since": true, "the laptop is idle": false} {
		t.Run(name, func(t *testing.T) {
			n := newNodeOf(t, openRules, trackerTables())
			n.insert("task", 1800, func(i int) []int { return []int{i, i % 2, i} })
			laptop := n.connect(1)
			laptop.open(project, 0)
			n.wait(time.Second)
			n.config.Limits.UserBytes = laptop.report().Bytes * 3 / 2
			n.commit(n.ops(row.Delete, "task", 900, func(i int) []int { return []int{2 * i} })...)
			if opensOneMore {
				laptop.open(notice, 0)
			}
			n.wait(time.Hour)

			phone := n.connect(1)
			id := phone.open(project, 1)
			n.wait(time.Second)
			if state := phone.states[id]; state.State != protocol.Complete {
				t.Errorf("the laptop has held %d rows for an hour, yet the phone is told: %s", laptop.rows(), state.Message)
			}
		})
	}
}

// An app asks for the rows whose ids are on the screen, ten times a second while the user scrolls. It closes each query when
// it opens the next, so only one is ever open.
func scrollByIDs(t *testing.T, ids int) {
	const byIDs = `{"from": "notice", "where": ["id", "in", {"param": "p"}]}`
	n := newNode(t)
	n.notices(10)
	d := n.connect(1)
	for page := range 500 {
		list := make([]json.Number, ids)
		for i := range list {
			// These have 19 digits, as ids of the snowflake kind do. A UUID takes twice as many bytes.
			list[i] = json.Number(strconv.Itoa(1e18 + page + i))
		}
		id := d.open(byIDs, list)
		n.wait(100 * time.Millisecond)
		if state := d.states[id]; state.State != protocol.Complete {
			t.Fatalf("page %d, the only open query, is refused as %s: %s", page, state.Code, state.Message)
		}
		d.close(id)
	}
}

func TestClosedQueriesWithLongListsMakeRoom(t *testing.T) {
	t.Run("control: 100 ids", func(t *testing.T) { scrollByIDs(t, 100) })
	t.Run("1,000 ids", func(t *testing.T) { scrollByIDs(t, 1000) })
}

// A client has 70 long lists, each with a shared and a personal part on one table. Each commit changes many of their rows, and
// the node is so busy that a worker takes up the client's group only once between two commits. Checking the budgets then takes
// longer than that, and begins anew each time.
func TestAGroupGetsPatchesWhileItsOverlappingPartsKeepChanging(t *testing.T) {
	const (
		rows, lists, commits = 26_000, 70, 10
		withMine             = `{"from": "task", "where": ["project", "=", {"param": "p"}],
			"related": {"mine": {"from": "task", "on": {"id": "id"}, "where": ["rank", "=", {"auth": "sub"}]}}}`
	)
	for _, changed := range []int{1000, 20_000} { // the first is the control
		t.Run(fmt.Sprint(changed, " rows"), func(t *testing.T) {
			n := newNodeOf(t, openRules, trackerTables(), roomForLongLists, func(c *Config) { c.Limits.UserBytes = 1 << 30 })
			n.insert("task", rows, func(i int) []int { return []int{i, 1, i} })
			d := n.connect(rows - 1)
			for range lists {
				d.open(withMine, 1)
			}
			n.wait(time.Minute)
			n.expect("complete queries", d.complete(), lists)
			before := d.patches
			for commit := range commits {
				d.busy = true // until its views have been repaired
				n.commit(n.ops(row.Update, "task", changed, func(i int) []int { return []int{i, 1, -1 - commit} })...)
				n.wait(time.Second)
				d.busy = false
				n.SetTime(n.now() + time.Second)
				n.step()
			}
			if d.patches == before {
				t.Errorf("the group was taken up after each of %d commits, and got no patch", commits)
			}
		})
	}
}

// A patch must not take a user past the limit, whatever makes the rows of a complete query grow.
func TestRowsThatACompleteQueryGainsAreCountedBeforeTheyAreSent(t *testing.T) {
	for name, grow := range map[string]func(*node, *device){
		"a commit": func(n *node, _ *device) { n.commit(n.op(row.Insert, "member", 1, 77)) },
		"a token":  func(_ *node, d *device) { d.group.Refresh(query.Values{"sub": []byte("0")}) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, func(c *Config) { c.Limits.UserBytes = 20_000 })
			n.project(1, 900)
			d := n.connect(77)
			id := d.open(tasksOfAProject, 1)
			n.wait(time.Second)
			n.expect("complete queries at first", d.complete(), 1)
			d.onPatch = func() { n.expect("rows that were sent", d.rows(), 0) }
			grow(n, d)
			n.wait(time.Second)
			n.expect("the refusal", d.states[id].Code, protocol.OverBudget)
		})
	}
}

func TestAUserWhoHasNotReadItsPatchesGetsNoMoreAndKeepsNoTurn(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 1000, func(i int) []int { return []int{i, 7} })
	var unsent atomic.Int64
	unsent.Store(int64(n.config.Limits.UserBytes) + 1)
	hoarder, other := n.connect(1), n.connect(2)
	hoarder.group.patcher.unsent = &unsent
	hoarder.open(valued, 7)
	other.open(valued, 7)
	n.wait(time.Second)
	n.expect("its patches and ended turns, and the other's rows", []int{hoarder.patches, hoarder.loaded, other.rows()}, []int{0, 1, 1000})
	unsent.Store(0)
	n.wait(time.Second)
	n.expect("its rows once it has read", hoarder.rows(), 1000)
}

func TestAnArrivalWhoseSocketIsBlockedKeepsNoTurn(t *testing.T) {
	n := newNode(t)
	n.notices(10)
	d := n.connect(1)
	d.busy = true
	d.open(valued, 3)
	n.wait(0)
	n.expect("its patches and ended turns", []int{d.patches, d.loaded}, []int{0, 1})
	d.busy = false
	n.wait(time.Second)
	n.expect("and once it has read", []int{d.patches, d.loaded}, []int{1, 1})
}

func TestAGroupThatTakesOverFromAStandInPaysOnce(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.project(0, 900)
	standIn := n.connect(1)
	standIn.open(tasksOfAProject, 1)
	n.wait(time.Second)
	standIn.busy = true
	alone := standIn.report().Bytes
	n.config.Limits.UserBytes = alone * 3 / 2

	d := &device{node: n, states: map[uint32]protocol.QueryState{}, announced: standIn.announced}
	d.group = n.Join(Arrival{
		Client: "real", User: standIn.name(), Claims: standIn.claims, Queries: standIn.queries, Announced: d.announced.ID,
		Socket: d, Succeeds: standIn.group.client,
	})
	n.wait(0)
	n.commit()
	standIn.group.Leave()
	n.expect("its rows, and the user's bytes", []int{d.rows(), standIn.report().Bytes}, []int{900, alone})
}

// A user's budget has room for one project and a half. A commit moves all the tasks from one tab's project to the other's, so the
// user is within that budget at every version. The tab that gains the rows has its turn first.
func TestRowsThatMoveBetweenAUsersClientsCountOnce(t *testing.T) {
	for name, hold := range map[string]func(*node, *device){
		"the other tab's view is late":   func(n *node, d *device) { n.starve(d.group.queries.all[0].parts[0].View) },
		"the other tab's socket is busy": func(_ *node, d *device) { d.busy = true },
	} {
		for _, catchesUp := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", and catches up: ", catchesUp), func(t *testing.T) {
				n := newNodeOf(t, openRules, trackerTables())
				n.insert("task", 900, func(i int) []int { return []int{i, 0, i} })
				loser, gainer := n.connect(1), n.connect(1)
				loser.open(tasksOfAProject, 0)
				gainer.open(tasksOfAProject, 1)
				n.wait(time.Second)
				n.config.Limits.UserBytes = loser.report().Bytes * 3 / 2
				hold(n, loser)
				n.commit(n.ops(row.Update, "task", 900, func(i int) []int { return []int{i, 1, i} })...)
				n.wait(500 * time.Millisecond)
				n.expect("rows that were sent before there was room", gainer.rows(), 0)
				if !catchesUp {
					n.wait(5 * time.Second)
					n.expect("the refusal", gainer.states[0].Code, protocol.OverBudget)
					return
				}
				loser.busy = false
				n.unstick()
				n.wait(time.Second)
				n.expect("refusals, and the rows of each", []any{n.Stats.Refusals, loser.rows(), gainer.rows()}, []int{0, 0, 900})
			})
		}
	}
}
