package load

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// commitsOf gives the commits from version 1 on, each at the second of its version. One is a list of key=value, with
// no value for a delete, and a + before a new row.
func commitsOf(texts ...string) (commits []part.Commit) {
	for i, text := range texts {
		c := part.Commit{Version: uint64(i + 1), Time: measure.Second(i + 1).Start()}
		if names := []string{"value", "key"}; i == 0 {
			c.Layouts = []part.Layout{{Columns: names, Synced: names}}
		}
		for change := range strings.FieldsSeq(text) {
			change, created := strings.CutPrefix(change, "+")
			key, value, _ := strings.Cut(change, "=")
			touch := part.Touch{Row: part.NewRowID(part.TableID("t"), keyOf(key)), Op: part.Delete}
			if value != "" {
				touch.Op, touch.Cells = part.Update, []part.Content{cellOf("value", value), cellOf("key", key)}
			}
			if created {
				touch.Op = part.Insert
			}
			c.Touches = append(c.Touches, touch)
		}
		commits = append(commits, c)
	}
	return commits
}

func cellOf(column, value string) part.Content {
	return part.CellContent(part.ColumnID(column), keyOf(value))
}

func sampled(t *measure.Tally, wait measure.Wait) (seconds []int) {
	for second, h := range t.Waits[wait] {
		for range h.Count {
			seconds = append(seconds, int(second))
		}
	}
	slices.Sort(seconds)
	return seconds
}

func TestSamples(t *testing.T) {
	type rows = map[string]string
	doubts := map[string]int{"new rows": 2, "moves in": 1, "while owed": 1}
	for name, c := range map[string]struct {
		commits      string // the client has a=0 and b=0 at version 1
		patch        rows   // to version 4
		opens        bool
		want, strict []int
	}{
		"merged":         {"a=0, a=1, b=1, a=2, a=3", rows{"a": "2", "b": "1"}, false, []int{2, 3, 4}, nil},
		"once a commit":  {", a=1 b=1, x=1,", rows{"a": "1", "b": "1"}, false, []int{2}, nil},
		"new rows":       {", +x=1, +y=1,", rows{"x": "1", "y": "1"}, false, []int{2, 3}, nil},
		"no change":      {", a=0, a=1, a=1", rows{"a": "1"}, false, []int{3}, nil},
		"after a delete": {", x=1, , a=", rows{"a": "", "x": "1"}, false, []int{4}, []int{2}},
		"moves in":       {", x=1, x=2,", rows{"x": "2", "b": ""}, false, []int{3}, nil},
		"while owed":     {", a=1, x=1,", rows{"a": "1", "x": "1"}, false, []int{2, 3}, nil},
		"by a rule":      {", , , acl=1", rows{"x": "1"}, false, []int{4}, nil},
		"with a query":   {", +x=1, a=1,", rows{"x": "1", "a": "1"}, true, []int{3}, nil},
	} {
		s, r, tally := newSource(t), new(replica), measure.NewTally()
		line := newTimeline(tally)
		_, _ = r.apply(s.patch(1, rows{"a": "0", "b": "0"}), s.node)
		p := s.patch(4, c.patch)
		if c.opens {
			p.Queries = []protocol.QueryState{{ID: 1, State: protocol.Complete}}
		}
		changes, err := r.apply(p, s.node)
		if err != nil {
			t.Fatal(err)
		}
		line.deliver(delivery{from: 1, to: 4, at: 9e6, wait: measure.Commit, changes: changes, onlyCommits: !c.opens})
		commits := commitsOf(strings.Split(c.commits, ",")...)
		line.add(commits[:3])
		line.join(false)
		if len(tally.Waits) > 0 {
			t.Errorf("%s: sampled before the slot had reached the patch", name)
		}
		line.add(commits[3:])
		line.join(false)
		if got := len(tally.Doubts); got != doubts[name] {
			t.Errorf("%s: %d samples are in doubt", name, got)
		}
		tally.Settle(nil)
		got, strict := sampled(tally, measure.Commit), sampled(tally, measure.StrictCommit)
		if !slices.Equal(got, c.want) || !slices.Equal(strict, c.strict) {
			t.Errorf("%s: sampled the commits %v, and strictly also %v", name, got, strict)
		} else if ms := tally.Waits[measure.Commit][measure.Second(got[0])].Max; ms != float64(9-got[0])*1000 {
			t.Errorf("%s: commit %d waited %v ms", name, got[0], ms)
		}
	}
}

func TestUpdatesThatNeverArriveAreFound(t *testing.T) {
	s, r, line := newSource(t), new(replica), newTimeline(measure.NewTally())
	_, _ = r.apply(s.patch(1, map[string]string{"a": "0", "b": "0", "c": "0", "d": "0"}), s.node)
	line.add(commitsOf("a=0", "b=1 c=1", "c=0 x=1", "d="))
	for until, want := range map[measure.Second]int{1: 0, 3: 1, 4: 2} {
		if got := line.stale(r, until.Start(), true); len(got) != want {
			t.Errorf("by second %d, these are missed: %v", until, got)
		}
	}
}

func TestTheSmallestAudiencesWaitOnlyFromWhenARowWasLetIn(t *testing.T) {
	for letIn, want := range map[int64]float64{0: 3500, 4e6: 1500} {
		s, r, line := newSource(t), new(replica), newTimeline(measure.NewTally())
		go line.run(t.Context(), nil)
		_, _ = r.apply(s.patch(1, nil), s.node)
		changes, _ := r.apply(s.patch(4, map[string]string{"x": "1"}), s.node)
		line.deliver(delivery{from: 1, to: 4, at: 5.5e6, wait: measure.Commit, changes: changes})
		line.call(t.Context(), func() { line.add(commitsOf("", "+x=1", "", "acl=1")) })
		line.close(t.Context(), part.Schedule{To: 9})
		line.tally.Settle([]int64{letIn})
		if h := line.tally.Sum(always, measure.Smallest); h.Count != 1 || h.Max != want {
			t.Errorf("let in at %d: %d samples of up to %v ms", letIn, h.Count, h.Max)
		}
	}
}

func always(measure.Second) bool { return true }

// A hot commit creates a row in second 2. The client may read it only from second 8 on, and gets it half a second later.
func TestAHotRowThatIsRegainedWaitsOnlyFromWhenItWasLetIn(t *testing.T) {
	for letIn, want := range map[int64]float64{0: 6500, 8e6: 500} {
		s, r, line := newSource(t), new(replica), newTimeline(measure.NewTally())
		go line.run(t.Context(), nil)
		_, _ = r.apply(s.patch(1, nil), s.node)
		changes, _ := r.apply(s.patch(8, map[string]string{"x": "1"}), s.node)
		line.deliver(delivery{from: 1, to: 8, at: 8.5e6, wait: measure.Commit, changes: changes})
		commits := commitsOf("", "+x=1", "", "", "", "", "", "acl=1")
		commits[1].Hot = true
		line.call(t.Context(), func() { line.add(commits) })
		line.close(t.Context(), part.Schedule{To: 9})
		line.tally.Settle([]int64{letIn})
		if reach := line.tally.Hot[2]; reach.LastMS != want || reach.Clients != 1 ||
			line.tally.Sum(always, measure.HotCommit).Max != want {
			t.Errorf("let in at %d: %+v", letIn, reach)
		}
	}
}

// The large change is in second 2, and another commit comes in second 3.
func TestOnlyClientsThatALargeChangeDoesNotTouchAreBystanders(t *testing.T) {
	type rows = map[string]string
	regained := rows{"a": "1"}
	for i := range accessChangeRows {
		regained[fmt.Sprint("old", i)] = "0"
	}
	line := newTimeline(measure.NewTally())
	go line.run(t.Context(), nil)
	for at, patch := range map[measure.Time]rows{3.3e6: {"a": "1"}, 5e6: {"a": "1", "hot": "1"}, 6e6: regained} {
		s, r := newSource(t), new(replica)
		_, _ = r.apply(s.patch(1, rows{"a": "0", "hot": "0"}), s.node)
		changes, _ := r.apply(s.patch(3, patch), s.node)
		line.deliver(delivery{from: 1, to: 3, at: at, wait: measure.Commit, changes: changes})
	}
	commits := commitsOf("", "hot=1 acl=1", "a=1")
	commits[1].Hot = true
	line.call(t.Context(), func() { line.add(commits) })
	line.close(t.Context(), part.Schedule{To: 9})
	if h := line.tally.Sum(always, measure.Bystander); h.Count != 1 || h.Max != 300 {
		t.Errorf("%d samples of up to %v ms, want one of 300 ms", h.Count, h.Max)
	}
}

// A hot commit in second 2 changes a row that only a rule reads. The rows that it grants come in second 5, in a patch at
// the version of a later commit.
func TestAHotGrantIsTimedFromItsOwnCommit(t *testing.T) {
	granted := map[string]string{}
	for i := range accessChangeRows {
		granted[fmt.Sprint("old", i)] = "0"
	}
	for confirmed, want := range map[int64]measure.Reach{0: {}, 2e6: {Time: 2e6, Clients: 1, LastMS: 3000}} {
		s, r, line := newSource(t), new(replica), newTimeline(measure.NewTally())
		go line.run(t.Context(), nil)
		_, _ = r.apply(s.patch(1, nil), s.node)
		changes, _ := r.apply(s.patch(4, granted), s.node)
		line.deliver(delivery{from: 1, to: 4, at: 5e6, wait: measure.Commit, changes: changes, onlyCommits: true})
		commits := commitsOf("", "acl=1", "x=1", "y=1")
		commits[1].Hot = true
		line.call(t.Context(), func() { line.add(commits) })
		line.close(t.Context(), part.Schedule{To: 9})
		if line.tally.Settle([]int64{confirmed}); line.tally.Hot[2] != want {
			t.Errorf("got %+v, want %+v", line.tally.Hot[2], want)
		}
	}
}

func TestAnActionCountsUntilAnotherUsersReplicaHasIt(t *testing.T) {
	const writer, other = 1, 2
	commits := commitsOf("a=0", "a=1", "a=2")
	commits[1].Claims = []part.Claim{{Group: "g", Last: 7}}
	times := newTimeline(measure.NewTally())
	times.actions.begin("g", action{write: 7, due: 1.5e6, seat: writer})
	times.actions.begin("g", action{write: 8, due: 1.6e6, seat: writer})
	times.add(commits)
	for _, seat := range []int32{writer, other} {
		changes := []change{{row: commits[1].Touches[0].Row}}
		times.sample(delivery{from: 1, to: 2, at: 3.25e6, wait: measure.Commit, changes: changes, seat: seat})
	}
	if h := times.tally.Sum(always, measure.Action); h.Count != 1 || h.Max != 1750 {
		t.Errorf("got %d samples of up to %v ms, want one of 1750", h.Count, h.Max)
	}
	if !times.tally.Stalls[measure.Stall{Seat: other, Second: 2}] || len(times.actions.pending["g"]) != 1 {
		t.Errorf("the stalls are %v, and these actions are left: %v", times.tally.Stalls, times.actions.pending)
	}
}
