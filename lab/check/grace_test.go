package check

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// The query is closed at second 0, with a grace of 15 s. Until it is dropped, a frame comes each second.
func TestALateDropIsExcusedOnlyByTheLabsOwnHindrance(t *testing.T) {
	t.Parallel()
	at := func(second float64) time.Time { return time.UnixMilli(1e6 + int64(second*1000)) }
	cut := func(addr string, from, to float64) []Hindrance { return []Hindrance{{addr, at(from), at(to)}} }
	for name, c := range map[string]struct {
		hindrances []Hindrance
		throttled  bool
		behind     float64 // how old the commit of each frame is
		answered   float64 // when a later opening is answered, if it is
		left       float64 // when the close leaves the client, if that is recorded
		last       float64 // the last frame in which the drop may still be missing
	}{
		"a healthy link":                  {last: 20},
		"a close that leaves late":        {left: 6, last: 26},
		"one that leaves into a cut":      {left: 6, hindrances: cut("a", 5, 9), last: 29},
		"one that was heard sooner":       {left: 6, answered: 2, last: 22},
		"a node that is behind":           {behind: 30, last: 20},
		"a slow reader":                   {throttled: true, behind: 30, last: 50},
		"a close that is held up":         {hindrances: cut("a", -1, 6), last: 26},
		"a close on its way into a cut":   {hindrances: cut("a", 0.5, 6), last: 26},
		"a close that got through first":  {hindrances: cut("a", 0.5, 6), answered: 1, last: 21},
		"a close held up by two cuts":     {hindrances: append(cut("a", 6.5, 9), cut("a", -1, 6)...), last: 29},
		"a cut of every node":             {hindrances: cut("", -1, 6), last: 26},
		"a cut of another node":           {hindrances: cut("b", -1, 6), last: 20},
		"a cut that was over":             {hindrances: cut("a", -6, 0), last: 20},
		"a cut that came later":           {hindrances: cut("a", 2, 8), last: 20},
		"frames that may have been stale": {hindrances: cut("a", 17, 23), behind: 30, last: 23},
	} {
		k := &checker{config: Config{Hindrances: c.hindrances},
			findings: verdict.Findings{Result: verdict.Result{ByPromise: map[verdict.Promise]int{}}}}
		later := &opening{number: 2}
		client := &client{
			checker: k, throttled: c.throttled, now: at(0), current: &state{complete: map[uint32]*translate.Asked{1: {}}},
			socket: &socket{addr: "a", patched: true, grace: 15 * time.Second, opens: 1,
				queries: map[uint32]*opening{1: {number: 1}, 2: later}},
		}
		client.close([]uint32{1}, c.left > 0)
		second := 0.0
		for k.findings.Result.ViolationCount == 0 && second < 100 {
			second++
			client.now = at(second)
			if second == c.answered {
				client.answered(later)
			}
			if second == c.left && client.left([]byte(`{"type": "close", "ids": [1]}`)) != nil {
				t.Fatal("a close could not be read")
			}
			client.socket.clock.patch(at(second - c.behind))
			client.checkGrace(false)
		}
		if second != c.last+1 {
			t.Errorf("%s: the first violation is at second %v, want %v", name, second, c.last+1)
		}
	}
}

func TestALateDropToAClientThatLagsMakesTheCheckInvalid(t *testing.T) {
	t.Parallel()
	at := func(second int) time.Time { return time.Unix(int64(1000+second), 0) }
	for name, c := range map[string]struct{ lagged, committed, untimed int }{
		"it lagged":                       {lagged: 21, committed: 10, untimed: 1},
		"it lagged only before":           {lagged: 14, committed: 10},
		"the frame was made late as well": {lagged: 21, committed: 21},
	} {
		k := &checker{findings: verdict.Findings{Result: verdict.Result{ByPromise: map[verdict.Promise]int{}}}}
		client := &client{
			checker: k, now: at(0), lagged: at(c.lagged), current: &state{complete: map[uint32]*translate.Asked{1: {}}},
			socket: &socket{patched: true, grace: 15 * time.Second, queries: map[uint32]*opening{1: {}}},
		}
		client.close([]uint32{1}, false)
		client.socket.clock.patch(at(c.committed))
		for _, second := range []int{15, 21} {
			client.now = at(second)
			client.checkGrace(false)
		}
		r := &k.findings.Result
		r.CheckedStates, r.CheckedQueries, r.CheckedRows, r.FinalStates = 1, 1, 1, 1
		if r.Passed() || r.UntimedDrops != c.untimed || r.ViolationCount != 1-c.untimed {
			t.Errorf("%s: %v", name, r)
		}
	}
}

// The query is closed at second 0, with a grace of 15 s, and is still synced at a beat that the tab handles at second 22.
func TestADropIsTimedByWhenFramesArrived(t *testing.T) {
	t.Parallel()
	at := func(second int64) int64 { return (1000 + second) * 1e6 }
	for arrived, want := range map[int64]int{at(16): 0, at(21): 1, 0: 1} {
		k := &checker{findings: verdict.Findings{Result: verdict.Result{ByPromise: map[verdict.Promise]int{}}}}
		client := &client{
			checker: k, current: &state{complete: map[uint32]*translate.Asked{1: {}}},
			socket: &socket{patched: true, grace: 15 * time.Second, queries: map[uint32]*opening{1: {}}},
		}
		beat := must(protocol.Marshal(&protocol.Beat{}))
		for _, event := range []history.Event{
			{Kind: history.Sent, Time: at(0), Message: must(protocol.Marshal(&protocol.Close{IDs: []uint32{1}}))},
			{Kind: history.Received, Time: at(15), Arrived: at(15), Message: beat},
			{Kind: history.Received, Time: at(22), Arrived: arrived, Message: beat},
		} {
			if err := client.take(&event); err != nil {
				t.Fatal(err)
			}
		}
		if r := &k.findings.Result; r.ByPromise[verdict.GraceEnds] != want || r.UntimedDrops != 0 {
			t.Errorf("with the last beat arriving at %d: %v", arrived, r)
		}
	}
}
