package groups

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

// These tests hold the node to its promise that honest use is served: never refused, and never left waiting for others.

func TestScrollingFiveHundredPagesIsNeverRefused(t *testing.T) {
	const (
		pages, size = 500, 20
		page        = `{"from": "notice", "order": [["id", "asc"]], "after": {"id": {"param": "p"}}, "limit": 20}`
	)
	for _, closes := range []bool{false, true} {
		n := newNode(t)
		n.notices(pages * size)
		d, longest := n.connect(1), time.Duration(0)
		for i := range pages {
			id := d.open(page, i*size-1)
			if closes && i > 0 {
				d.close(id - 1)
			}
			longest = max(longest, n.runUntil(d.answered(id)))
			n.advance(n.op(row.Update, "notice", i*size/2, -i))
			n.runFor(time.Second / 5)
		}
		n.expect("refusals, and views that are polled", []int64{n.Stats.Refusals, n.stats.Polled}, []int{0, 0})
		atMost(t, "the longest wait for a page", longest, promptly)
		atMost(t, "views that a change reached, on average", n.stats.Repairs/pages, 2)
		if !closes {
			n.expect("rows", d.rows(), pages*size)
		}
	}
}

// No index serves the search, and reading all the titles takes longer than the time between two keys.
func TestTypingThreeHundredKeysIsNeverRefused(t *testing.T) {
	const (
		titles, between = 1000, 80 * time.Millisecond
		search          = `{"from": "page", "where": ["title", "ilike", {"param": "p"}], "limit": 20}`
	)
	table := storetest.IntTable("page", 1, []string{"id", "title"})
	table.Columns[1].Type = row.Type{Kind: row.Text, Name: "text"}
	n := newNodeOf(t, `{"page": {"read": true}}`, []*row.Table{table}, slowReads(300))
	pages := n.ops(row.Insert, "page", titles, func(i int) []int { return []int{i} })
	for i := range pages {
		pages[i].Row = pages[i].Row.Append(row.Cell(fmt.Sprintf("Page %d of many", i)))
	}
	n.commit(pages...)
	d := n.connect(1)
	n.wait(time.Second)
	var id uint32
	for key := range 300 {
		if id = d.open(search, fmt.Sprintf("%%page %d of%%", 700+key)); key > 0 {
			d.close(id - 1)
		}
		n.runFor(between)
	}
	n.expect("the node has kept up with the keys", n.stats.Hydrations > 0, false)
	atMost(t, "the wait after the last key: one search", n.runUntil(d.answered(id)), 2*titles*n.config.Views.ReadPrice)
	n.expect("refusals, queries and rows", []any{n.Stats.Refusals, n.Stats.Queries, d.rows()}, []int{0, 1, 1})
	other := d.open(`{"from": "page", "where": ["id", "=", {"param": "p"}]}`, 1)
	atMost(t, "the wait for that user's next query", n.runUntil(d.answered(other)), promptly)
}

func TestAClosedQueryThatNobodyHasAnsweredCostsNothingMore(t *testing.T) {
	for _, steps := range []int{0, 1, 4} { // before it is compiled, before it is hydrated, and part way through that
		n := noticeBoard(t)
		d := n.connect(1)
		n.wait(time.Second)
		id := d.open(scanAll, 0)
		for range steps {
			n.step()
		}
		d.close(id)
		reads, work := n.reads, n.work()
		n.wait(0)
		n.expect("its state, further reads, views and bytes",
			[]any{d.states[id].State, n.reads - reads, n.stats.Views, n.Memory()}, []any{protocol.Dropped, 0, 0, 0})
		atMost(t, "further work: the patch that says so", n.work()-work, 2*sched.FramePrice)
	}
}

func TestACostlyQueryTakesIdleCores(t *testing.T) {
	const cores, cost = 4, 10 * time.Second
	n := newNode(t, slowReads(int(cost/1000/sched.ReadPrice)))
	n.notices(1000)
	d := n.connect(1)
	for i := range 3 { // the later ones find their user as deep in debt as any can be
		id := d.open(scanAll, -i)
		atMost(t, "its wait", n.runUntil(d.answered(id)), cost+cost/10)
		n.expect("its state", d.states[id].State, protocol.Complete)
	}

	n.stuck = viewWork
	n.scan(1, cores)
	n.wait(0)
	n.expect("cores that work for the user at once", len(n.parked), cores)
}

func TestAQueryThatTakesLongerThanTheDeadlineIsAnsweredIfItNeedNotWait(t *testing.T) {
	const wait, cost = 2 * time.Second, 10 * time.Second
	n := newNode(t, slowReads(int(cost/1000/sched.ReadPrice)), func(c *Config) { c.Limits.Wait = wait })
	n.notices(1000)
	d := n.connect(1)
	id := d.open(scanAll, 0)
	atMost(t, "its wait", n.runUntil(d.answered(id)), cost+cost/10)
	n.expect("its state", d.states[id].State, protocol.Complete)
}

// busyWithPatches keeps a node's one core full with the work of users who each take less than their share.
func (n *node) busyWithPatches(d time.Duration, users int) {
	for end := n.now() + d; n.now() < end; n.runOnce(end) {
		if n.Queue().Waiting(sched.Upkeep, sched.Bulk) < users/2 {
			n.advance(n.ops(row.Update, "notice", users, func(i int) []int { return []int{i, int(n.version)} })...)
		}
	}
}

func TestOnAFullNodeACostlyQueryWaitsUpToTheDeadline(t *testing.T) {
	const users, wait = 800, 5 * time.Second
	n := newNode(t, slowReads(1000), func(c *Config) { c.Limits.Wait = wait })
	n.notices(1000) // whose scan takes 0.4 s
	n.crowd(users)
	d := n.connect(1)
	n.wait(time.Second)
	id := d.open(scanAll, 0)
	n.busyWithPatches(wait-time.Millisecond, users)
	n.expect("answered before the deadline, and what it waits for", []any{d.answered(id)(), d.report().Now.For},
		[]any{false, "a query's rows to be read"})
	n.busyWithPatches(time.Second, users)
	n.expect("after it, and the others' refusals", []any{d.states[id].Code, n.Stats.Refusals}, []any{protocol.Overloaded, 1})

	again := d.open(scanAll, 0)
	atMost(t, "its wait when it is tried again on an idle node", n.runUntil(d.answered(again)), time.Second)
	n.expect("its state then", d.states[again].State, protocol.Complete)
}

func TestTheAdviceInEveryRefusalIsTrue(t *testing.T) {
	const (
		large = `{"from": "task", "where": ["project", "=", 1], "related": {"tags": {"from": "tag", "on": {"task": "id"}}}}`
		small = `{"from": "task", "where": ["project", "=", 1], "limit": 5,
			"related": {"tags": {"from": "tag", "on": {"task": "id"}, "limit": 5}}}`
	)
	// Each remedy returns the query to try then. The user has one query open already, in the client first.
	type remedy func(n *node, first *device) string
	shrink := func(*node, *device) string { return small }
	closeOther := func(n *node, first *device) string { first.close(0); n.wait(0); return large }
	raise := func(f func(*Config)) remedy {
		return func(n *node, _ *device) string { f(&n.config); n.restart(); return large }
	}
	for _, c := range []struct {
		tune     func(*Config)
		otherTab bool
		code     protocol.Code
		remedies map[string]remedy // by the words that advise them
	}{
		{func(c *Config) { c.Views.Env.MaxRows = 500 }, false, protocol.OverBudget, map[string]remedy{
			"a smaller limit":         shrink,
			"raise budget.query_rows": raise(func(c *Config) { c.Views.Env.MaxRows *= 2 }),
		}},
		{func(c *Config) { c.Views.Env.MaxBytes = 3000 }, false, protocol.OverBudget, map[string]remedy{
			"a smaller limit":  shrink,
			"budget.query_mib": raise(func(c *Config) { c.Views.Env.MaxBytes *= 2 }),
		}},
		{func(c *Config) { c.Limits.Queries = 1 }, false, protocol.OverBudget, map[string]remedy{
			"close some":           closeOther,
			"raise budget.queries": raise(func(c *Config) { c.Limits.Queries *= 2 }),
		}},
		{func(c *Config) { c.Limits.UserBytes = 80_000 }, false, protocol.OverBudget, map[string]remedy{
			"close some":            closeOther,
			"smaller limits":        shrink,
			"raise budget.user_mib": raise(func(c *Config) { c.Limits.UserBytes *= 2 }),
		}},
		{func(c *Config) { c.Limits.UserBytes = 80_000 }, true, protocol.OverBudget, map[string]remedy{"close some": closeOther}},
		{func(c *Config) { c.Limits.NodeBytes = 80_000 }, false, protocol.Overloaded, map[string]remedy{
			"raise that setting": raise(func(c *Config) { c.Limits.NodeBytes *= 2 }),
		}},
	} {
		for advice, follow := range c.remedies {
			n := newNode(t, c.tune)
			n.project(1, 400)
			n.notices(400)
			first := n.connect(0)
			first.open(`{"from": "notice"}`, 0)
			n.wait(time.Second)
			d := first
			if c.otherTab {
				d = n.connect(0)
			}
			refused := d.open(large, 0)
			n.wait(time.Second)
			if state := d.states[refused]; state.Code != c.code || !strings.Contains(state.Message, advice) {
				t.Errorf("the refusal does not advise %q: %+v", advice, state)
			}
			text := follow(n, first)
			if d.ended != nil { // the node has started again with another setting
				d = n.connect(0)
				d.open(`{"from": "notice"}`, 0)
			}
			id := d.open(text, 0)
			n.wait(time.Second)
			n.expect(fmt.Sprintf("after %q, in another tab: %v", advice, c.otherTab), d.states[id], protocol.QueryState{ID: id, State: protocol.Complete})
		}
	}
}

// These refusals come only with hundreds of queries. Each advises having fewer, or raising budget.user_mib.
func TestTheAdviceInRefusalsOfManyQueriesIsTrue(t *testing.T) {
	for words, c := range map[string]struct {
		text      string
		userBytes int
		rowsLater bool // they come when the queries are ready, and no audit is made while the socket is busy
	}{
		"apart from their rows": {`{"from": "notice", "where": ["id", "in", ` + numbers(2000) + `]}`, 64 << 20, false},
		"together need over":    {firstNotices, 1 << 20, false},
		"take over four times":  {firstNotices, 1 << 20, true},
	} {
		refusals := func(queries, userBytes int) string {
			n := newNode(t, func(config *Config) { config.Limits.UserBytes, config.Limits.NodeBytes = userBytes, 32<<20 })
			if !c.rowsLater {
				n.notices(1000)
			}
			d := n.connect(1)
			d.busy = true
			for i := range queries {
				d.open(c.text, -1-i)
				n.wait(0)
			}
			if c.rowsLater {
				n.notices(1000)
			}
			return fmt.Sprint(n.Refusals())
		}
		if told := refusals(100, c.userBytes); !strings.Contains(told, words) || !strings.Contains(told, "raise budget.user_mib") {
			t.Errorf("the refusals are %s", told)
		}
		n := []string{refusals(10, c.userBytes), refusals(100, 8*c.userBytes)}
		if n[0] != "[]" || n[1] != "[]" {
			t.Errorf("with fewer queries, and with the setting raised, the refusals are %s", n)
		}
	}
}

// Each event makes work for 5,000 users. A bystander's own row changes in the same tick, and then in the next.
func TestAChangeThatMissesAClientsViewsDoesNotStallIt(t *testing.T) {
	const users = 5000
	for name, event := range map[string]func(n *node) []row.Op{
		"a grant to everybody": func(n *node) []row.Op {
			return n.ops(row.Insert, "member", users, func(i int) []int { return []int{users, i} })
		},
		"a bulk update": func(n *node) []row.Op {
			return n.ops(row.Update, "task", 5*users, func(i int) []int { return []int{i, i % users, -i} })
		},
		"a migration of another table": func(n *node) []row.Op {
			next := n.Compiler().Schema().Clone()
			next.Number++
			next.Tables[3].Columns[2].Name, next.Tables[3].Revision = "place", 1
			return []row.Op{{Kind: row.Migrate, Row: next.Text()}}
		},
		"a new rule for another table": func(n *node) []row.Op {
			next := n.Compiler().Schema().Clone()
			next.Number, next.Rules = next.Number+1, []byte(`{"notice": {"read": true}, "task": {"read": ["project", "<", 1000]}}`)
			return []row.Op{{Kind: row.Migrate, Row: next.Text()}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t)
			n.notices(1)
			n.insert("member", users, func(i int) []int { return []int{i, i} })
			n.insert("task", 10*users, func(i int) []int { return []int{i, i % (users + 1), i} })
			for person := range users {
				n.connect(person).open(`{"from": "task", "order": [["rank", "desc"]], "limit": 50}`, 0)
			}
			bystander := n.connect(users)
			bystander.open(notice, 0)
			n.wait(time.Minute)

			began := n.now()
			n.advance(append(event(n), n.op(row.Update, "notice", 0, 1))...)
			first := n.slowest(bystander)
			n.runFor(5 * time.Millisecond)
			n.advance(n.op(row.Update, "notice", 0, 2))
			second := n.slowest(bystander)
			n.runUntil(func() bool { return n.Queue().Waiting() == 0 })
			all := n.now() - began
			n.expect("the event was costly", all > 50*time.Millisecond, true)
			atMost(t, "work before the bystander's patch of the same tick", first, all/10)
			atMost(t, "and of a later one", second, all/10)
		})
	}
}

func TestALaterChangePassesTheBurstOfAHotRow(t *testing.T) {
	n := newNode(t)
	n.notices(2)
	const burstGroups = 2048
	for person := range 5 * burstGroups {
		n.connect(1+person).open(notice, 1)
	}
	bystander := n.connect(0)
	bystander.open(notice, 0)
	n.wait(time.Minute)
	n.advance(n.op(row.Update, "notice", 1, 7))
	n.runFor(time.Millisecond)
	n.advance(n.op(row.Update, "notice", 0, 7))
	atMost(t, "work before the bystander's patch", n.slowest(bystander), promptly)
	n.expect("most of the burst still waits", n.Queue().Waiting(sched.Bulk) > 2*burstGroups, true)
}

func TestAPatchThatHasAHotRowAndAnotherChangeLeavesWithTheBurst(t *testing.T) {
	n := newNode(t)
	n.notices(2)
	for person := range 10_000 {
		n.connect(1+person).open(notice, 1)
	}
	d := n.connect(0)
	d.open(notice, 1)
	d.open(notice, 0)
	n.wait(time.Minute)
	d.patches = 0
	n.advance(n.op(row.Update, "notice", 1, 7))
	n.advance(n.op(row.Update, "notice", 0, 7))
	n.wait(time.Second)
	n.expect("patches for both", d.patches, 1)
	n.expect("in the burst", d.inBurst, true)
	n.commit(n.op(row.Update, "notice", 0, 8))
	n.expect("the next change is in a burst", d.inBurst, false)
}

func TestAHugeCommitToAnUnreadTableMakesNoWork(t *testing.T) {
	n := newNode(t)
	n.notices(2)
	d := n.connect(1)
	d.open(notice, 1)
	n.wait(time.Minute)
	piece := func(number int) {
		n.advancePartway(n.ops(row.Insert, "task", 20_000, func(i int) []int { return []int{20_000*number + i, 1, i} })...)
	}
	n.advance(n.op(row.Update, "notice", 1, 7))
	piece(0)
	atMost(t, "work before the patch of the commit before it", n.slowest(d), 2*sched.FramePrice)
	work := n.work()
	for number := 1; number < 5; number++ {
		piece(number)
		n.runFor(time.Second)
	}
	n.expect("work for 80,000 rows of it", n.work()-work, time.Duration(0))
	n.advance(n.op(row.Update, "notice", 1, 8))
	atMost(t, "work before the patch of its last piece", n.slowest(d), 2*sched.FramePrice)
}

// This measures the heap and the slabs themselves, since the hub's own accounts would miss whatever a group keeps unawares.
// The clock stands still, or a store's periodic flush could have its buffers counted.
func TestAClientsMemoryDoesNotGrowWithTheRowsOfAViewThatItShares(t *testing.T) {
	synctest.Test(t, weighClientsOfASharedView)
}

func weighClientsOfASharedView(t *testing.T) {
	const clients = 200
	heap := func(n *node) int {
		var stats runtime.MemStats
		synctest.Wait()
		runtime.GC()
		runtime.GC() // the first only moves what pools hold aside
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc) + n.config.Views.Env.Rows.Heap().Usage().Bytes
	}
	each := func(text string, tasks int) (counted, real int) {
		n := newNode(t, roomForLongLists)
		n.insert("member", 1+clients, func(i int) []int { return []int{1, i} })
		n.insert("task", tasks, func(i int) []int { return []int{i, 1, i} })
		n.watch(clients, text, 1, 1)
		counted, real = n.Memory(), heap(n)
		for person := range clients {
			n.watch(person, text, 1, 1)
		}
		n.commit(n.op(row.Update, "task", 1, 1, -1))
		n.expect("rows sent", n.Stats.Puts, (1+clients)*(tasks+1))
		return (n.Memory() - counted) / clients, (heap(n) - real) / clients
	}
	for _, text := range []string{preload, withMyMarks} {
		shortCounted, shortReal := each(text, 10)
		longCounted, longReal := each(text, 10_000)
		atMost(t, "bytes counted for a client of 10,000 rows, beyond one of 10", longCounted-shortCounted, 0)
		atMost(t, "bytes on the heap likewise", longReal-shortReal, 2000)
	}
}
