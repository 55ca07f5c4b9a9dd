package groups

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// slowLoader sends a load only when a test says so.
type slowLoader struct {
	loads     []*patch.Load
	rows      []int
	keeps     bool
	withdrawn int // rows
}

func (l *slowLoader) Room() int      { return 1000 }
func (l *slowLoader) Keep(keep bool) { l.keeps = keep }

func (l *slowLoader) Load(load *patch.Load, rows protocol.Items) {
	n, _ := rows.Count()
	l.loads, l.rows = append(l.loads, load), append(l.rows, n)
}

func (l *slowLoader) Withdraw(_ *patch.Load, rows protocol.Items) {
	n, _ := rows.Count()
	l.withdrawn += n
}

// slowDevice has a hello with these queries, and a node with 1,000 notices.
func slowDevice(t *testing.T, hello ...protocol.Query) (*device, *slowLoader) {
	n, loader := newNode(t, roomForLongLists), new(slowLoader)
	n.notices(1000)
	d := &device{
		node: n, claims: query.Values{"sub": json.RawMessage("1")}, states: map[uint32]protocol.QueryState{},
		queries: hello, loader: loader,
	}
	d.join(nil)
	n.wait(time.Second)
	return d, loader
}

func below(id uint32, p string, mayLoad bool) protocol.Query {
	return protocol.Query{ID: id, Query: []byte(noticesBelow), Params: query.Values{"p": []byte(p)}, MayLoad: mayLoad}
}

func TestALargeQueryStallsNoPatchAndIsCompletedAtTheLatestVersion(t *testing.T) {
	d, loader := slowDevice(t, below(0, "5000", true), below(1, "10", true))
	d.expect("the states", [2]protocol.State{d.states[0].State, d.states[1].State}, [2]protocol.State{protocol.Loading, protocol.Complete})
	d.expect("the rows that are shown and that load", [2]int{d.rows(), loader.rows[0]}, [2]int{10, 990})

	d.commit(d.op(row.Delete, "notice", 3), d.op(row.Delete, "notice", 500))
	d.wait(time.Hour) // a load has no deadline
	d.expect("a commit passes it", d.isCurrent() && d.rows() == 9 && loader.keeps && d.states[0].State == protocol.Loading, true)

	loader.loads[0].Sent()
	d.wait(time.Second)
	d.expect("it is complete", d.complete() == 2 && d.rows() == 998 && !loader.keeps && len(loader.loads) == 1, true)
}

func TestARowThatLeavesALoadIsWithdrawnBeforeItsCommitIsSent(t *testing.T) {
	d, loader := slowDevice(t, below(0, "5000", true), below(1, "10", true))
	d.commit(d.op(row.Delete, "notice", 500), d.op(row.Insert, "notice", 2000, 7))
	d.wait(time.Second)
	d.expect("withdrawn, though no patch is due", loader.withdrawn, 1)

	atPatch := 0
	d.onPatch = func() { atPatch = loader.withdrawn }
	d.commit(d.op(row.Delete, "notice", 3), d.op(row.Update, "notice", 600, 99))
	d.wait(time.Second)
	d.expect("withdrawn before the patch", [2]int{atPatch, d.rows()}, [2]int{3, 9})
}

func TestAFirstPatchLeavesLoadingOnlyWhatTheHelloAllows(t *testing.T) {
	d, loader := slowDevice(t, below(0, "5000", false))
	d.expect("the rows and the loads", [2]int{d.rows(), len(loader.loads)}, [2]int{1000, 0})
}

func TestTheRoomOfAPatchGoesByPriority(t *testing.T) {
	first, second := below(0, "150", true), below(1, "140", true)
	first.Priority = 1
	d, loader := slowDevice(t, first, second)
	d.expect("the states", [2]protocol.State{d.states[0].State, d.states[1].State}, [2]protocol.State{protocol.Complete, protocol.Loading})
	d.expect("the rows that the replica lacks", loader.rows[0], 0)
}

func TestALoadStopsWhenItsQueryClosesOrItsClaimsChange(t *testing.T) {
	d, loader := slowDevice(t, below(0, "5000", true))
	d.group.Refresh(d.claims)
	d.expect("the load is cancelled at once", loader.loads[0].Cancelled.Load(), true)
	loader.loads[0].Sent()
	d.wait(time.Second)
	d.expect("it loads again, and the client keeps its rows", len(loader.loads) == 2 && loader.keeps && d.rows() == 0, true)

	d.close(0)
	d.wait(time.Second)
	d.expect("it is dropped", loader.loads[1].Cancelled.Load() && !loader.keeps && d.states[0].State == protocol.Dropped, true)
}

func TestAResumeLeavesLoadingANewQueryButNotOneWhoseRowsTheClientHas(t *testing.T) {
	for had, want := range map[string]protocol.State{"10": protocol.Loading, "900": protocol.Complete} {
		for _, stays := range []bool{false, true} {
			d, _ := slowDevice(t, below(0, had, false))
			if d.queries = append(d.queries, below(1, "5000", true)); !stays {
				d.queries = d.queries[1:]
			} else {
				want = protocol.Loading // it loses no row, since the other query keeps them
			}
			d.resume()
			d.wait(time.Second)
			d.expect("the state after "+had+" rows", d.states[1].State, want)
		}
	}
}
