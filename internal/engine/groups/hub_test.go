package groups

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/protocol"
)

func TestRevokedRowsLeaveInTheVersionThatRevokes(t *testing.T) {
	n := newNode(t)
	n.project(2, 10)
	n.notices(2)
	revoked, other := n.connect(0), n.connect(1)
	for _, d := range []*device{revoked, other} {
		d.open(board, 1)
		d.open(notice, 1)
	}
	n.wait(0)

	n.commit(n.op(row.Delete, "member", 1, 0), n.op(row.Update, "notice", 1, 7))
	n.expect("patches, version and rows", []any{revoked.patches, revoked.isCurrent(), revoked.rows()}, []any{2, true, 1})
	n.expect("those of the other member", []any{other.patches, other.isCurrent(), other.rows()}, []any{2, true, 21})

	n.commit(n.op(row.Insert, "member", 1, 0))
	n.expect("rows with access given back", revoked.rows(), 21)
}

func TestNewClaimsTakeEffectInOnePatch(t *testing.T) {
	n := newNode(t)
	n.project(1, 10)
	n.notices(2)
	d := n.connect(5)
	d.open(board, 1)
	d.open(notice, 1)
	n.wait(0)

	n.stuck = hydrations
	d.group.Refresh(query.Values{"sub": []byte("0")})
	n.commit(n.op(row.Update, "notice", 1, 7))
	n.expect("patches while its new views are hydrated", d.patches, 1)
	n.unstick()
	n.wait(0)
	n.expect("patches, claims and rows", []any{d.patches, d.last.Claims, d.rows()}, []any{2, true, 21})
}

func TestAClosedQueryStaysForItsGracePeriod(t *testing.T) {
	n := newNode(t)
	n.project(1, 10)
	d := n.connect(0)
	first := d.open(board, 1)
	n.wait(0)
	d.close(first)
	n.wait(29 * time.Second)
	second := d.open(board, 1)
	n.wait(0)
	n.expect("state and puts on opening it again", []any{d.states[second].State, d.last.PutCount}, []any{protocol.Complete, 0})

	d.close(second)
	n.wait(29 * time.Second)
	n.expect("state and rows", []any{d.states[first].State, d.rows()}, []any{protocol.Dropped, 20})
	n.wait(time.Second)
	n.expect("rows of the client and the node, and views", []any{d.rows(), n.stats.Rows, n.stats.Views}, []int{0, 0, 0})
}

func TestARuleThatDiffersByRowAppliesWithFewMembershipsAndWithMany(t *testing.T) {
	n := newNode(t)
	n.insert("task", 200, func(i int) []int { return []int{i, i, i} })
	d := n.connect(0)
	d.open(`{"from": "task"}`, 0)
	for project := range 200 {
		n.commit(n.op(row.Insert, "member", project, 0))
		n.expect("rows", d.rows(), project+1)
	}
	for project := range 200 {
		n.commit(n.op(row.Delete, "member", project, 0))
		n.expect("rows", d.rows(), 199-project)
	}
}

func TestLeavingFreesEverything(t *testing.T) {
	n := newNode(t)
	n.project(1, 200)
	d := n.connect(0)
	d.open(board, 1)
	d.open(tagged, 3)
	n.wait(0)
	d.busy = true
	n.commit(n.op(row.Update, "task", 199, 1, 0))
	d.open(board, 2)
	d.group.Leave()
	n.wait(time.Minute)
	n.expect("rows, views, bytes, groups and records",
		[]any{n.stats.Rows, n.stats.Views, n.Memory(), n.Stats.Groups, d.records}, []int{0, 0, 0, 0, 0})
	n.connect(1).group.Leave()
	_, known := n.User("0")
	n.expect("the user is remembered", known, false)
}

func TestAWriteIsSettledWithItsEffectsInTheTickOfALedgersTruncation(t *testing.T) {
	n := newNode(t)
	d := n.connect(1)
	d.open(notice, 1)
	n.wait(time.Second)
	claim := row.Row{}.Append(row.Cell("1")).Append(row.AppendInt(nil, 1)).Append(row.Cell("[]"))
	n.commit(row.Op{Kind: row.Truncate, Table: row.LedgerTable},
		row.Op{Kind: row.Insert, Table: row.LedgerTable, Row: claim}, n.op(row.Insert, "notice", 1, 7))
	if d.last.PutCount != 1 || d.last.Ledger == nil || d.last.Ledger.Last != 1 {
		t.Errorf("the patch has %d rows, and the ledger %+v", d.last.PutCount, d.last.Ledger)
	}
}

func TestAWriteIsNotSettledBeforeItsViewIsRepaired(t *testing.T) {
	n := newNode(t)
	d := n.connect(1)
	d.open(notice, 1)
	n.wait(time.Second)
	claim := row.Row{}.Append(row.Cell("1")).Append(row.AppendInt(nil, 1)).Append(row.Cell("[]"))
	n.stuck = viewWork
	n.commit(row.Op{Kind: row.Insert, Table: row.LedgerTable, Row: claim}, n.op(row.Insert, "notice", 1, 7))
	n.wait(time.Second)
	n.expect("patches meanwhile", d.patches, 1)
	n.unstick()
	n.wait(0)
	n.expect("patches, puts, and a ledger", []any{d.patches, d.last.PutCount, d.last.Ledger != nil}, []any{2, 1, true})
}

func TestAClientWhoseLedgerRowGoesIsToldAfterAllThatTheRowHad(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		n := newNode(t)
		d := n.connect(1)
		d.open(notice, 1)
		n.wait(time.Second)
		claim := row.Row{}.Append(row.Cell("1")).Append(row.AppendInt(nil, 1)).Append(row.Cell("[]"))
		if stuck {
			n.stuck = viewWork
		}
		n.commit(row.Op{Kind: row.Insert, Table: row.LedgerTable, Row: claim}, n.op(row.Insert, "notice", 1, 7))
		n.commit(row.Op{Kind: row.Delete, Table: row.LedgerTable, Key: row.Row{}.Append(row.Cell("1"))})
		if stuck {
			n.expect("ended meanwhile", d.ended != nil, false)
			n.unstick()
		}
		n.wait(0)
		n.expect("a ledger, and the end", []any{d.last.Ledger != nil, d.ended == errLedgerGone}, []any{true, true})
	}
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

// collidingID returns the ith of many ids whose keys have one hash: a CRC is cancelled by appending it.
func collidingID(i int) int {
	key := binary.BigEndian.AppendUint32([]byte{9}, 1<<24|uint32(i))
	key = binary.LittleEndian.AppendUint32(key, crc32.Checksum(key, crc32.MakeTable(crc32.Castagnoli)))
	return int(binary.BigEndian.Uint64(key[1:]))
}

// Comparing each row with every key of the same hash would keep a core from all other clients for minutes.
func TestAResumeIsQuickThoughAClientMadeItsKeysCollide(t *testing.T) {
	const rows, junk = 20_000, 500_000
	n := newNode(t, roomForLongLists)
	n.insert("notice", rows, func(i int) []int { return []int{collidingID(i), 0} })
	d := n.connect(0)
	d.open(`{"from": "notice"}`, 0)
	n.wait(0)

	var keys protocol.Items
	sums := map[uint32]bool{}
	for i := range rows + junk {
		key := n.op(row.Delete, "notice", collidingID(i))
		keys, sums[protocol.Hash(key.Table, key.Key)] = keys.Append(key.Table, key.Key), true
	}
	d.group.Leave()
	n.commit(n.op(row.Update, "notice", collidingID(7), 1))
	began := time.Now()
	d.join(resume.ByKeys(append(keys, keys...), d.position.Version))
	n.wait(0)
	n.expect("hashes, puts, deletes and rows", []int{len(sums), d.last.PutCount, d.last.DeleteCount, d.rows()},
		[]int{1, 1, junk, rows})
	if took := time.Since(began); took > time.Minute { // comparisons of keys are not counted anywhere
		t.Errorf("it took %v", took)
	}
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
	d.group.Leave()
	n.expect("records after leaving", d.records, 12)
}

func TestThePlansAccountsAddUpToTheNodes(t *testing.T) {
	n := newNode(t)
	n.project(3, 20)
	sum := func() (total views.Cost) {
		for _, c := range n.registry.Costs() {
			total.Views, total.Memory = total.Views+c.Views, total.Memory+c.Memory
			total.HydrationWork, total.RepairWork = total.HydrationWork+c.HydrationWork, total.RepairWork+c.RepairWork
		}
		return total
	}
	for person := range 3 {
		n.connect(person).open(board, 1)
	}
	n.wait(0)
	n.commit(n.op(row.Insert, "task", 1000, 1, 500))
	want := views.Cost{Views: 4, Memory: n.stats.Memory, HydrationWork: n.stats.HydrationWork, RepairWork: n.stats.RepairWork}
	n.expect("the sum", sum(), want)

	for _, g := range n.groups {
		g.Leave()
	}
	want.Views, want.Memory = 0, 0
	n.expect("the sum once all have left", sum(), want)
}

func TestInventedShapesAndRefusalsAreKeptWithinBounds(t *testing.T) {
	n := newNode(t)
	for person := range 20 {
		d := n.connect(person)
		d.open(fmt.Sprintf(`{"from": "absent%d"}`, person), 0)
		for i := range 50 {
			d.open(fmt.Sprintf(`{"from": "notice", "limit": %d}`, 1+person*50+i), 0)
		}
	}
	n.wait(0)
	n.expect("reasons kept, of those counted", []int{len(n.Refusals()), int(n.Stats.BadQueries)}, []int{8, 20})
	for _, g := range n.groups {
		g.Leave()
	}
	atMost(t, "plans kept once their 1,000 views are gone", len(n.Views().Costs()), 512)
}
