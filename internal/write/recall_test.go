package write

import (
	"encoding/json"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const parentBlock = 5_000_000_001_000_000

// sendAs runs a write of a user's client, and returns the write's outcome.
func (f *fixture) sendAs(w *Writer, user, client string, write *protocol.Write) *protocol.Error {
	f.Helper()
	write.Settled = write.ID - 1
	t := w.ticket(Socket{Client: client, User: user, Issued: time.Now()}, write.ID, write.Settled)
	t.Origin = write.Origin
	if refusal := w.settle(f.Context(), t, pending{write: write, claims: personOne, schema: threadSchema}); refusal != nil {
		f.Fatal(refusal)
	}
	ledger := protocol.Ledger{Rejected: f.rejections(client)}
	if _, why := ledger.Outcome(write.ID); why != nil && why.Code != protocol.Saved {
		return why
	}
	return nil
}

// insertThread returns a write that makes one id, and the temporary id of that.
func insertThread(id uint64, block int64) (*protocol.Write, int64) {
	temporary := (&protocol.Write{Block: block, Tables: []string{"thread"}}).FirstIDs()["thread"]
	write := ops(id, fmt.Sprintf(`{"insert": "thread", "serial": "id", "row": {"id": %d, "author": 1}}`, temporary))
	write.Block = block
	return write, temporary
}

func replyTo(id uint64, temporary int64) *protocol.Write {
	write := ops(id, `{"delete": "(it lacks an id)", "row": {}}`)
	reply := ops(0, fmt.Sprintf(`{"insert": "reply", "row": {"thread": %d, "body": "see 0%[1]d"}}`, temporary))
	write.Unresolved = &protocol.Unresolved{Ops: reply.Ops, Uses: []int64{temporary / protocol.IDsPerBlock}}
	return write
}

func TestPostgresRemembersARealIDForItsUserWhileTheLedgerHasItsWrite(t *testing.T) {
	f := newFixture(t, threadDDL)
	w := f.node(Config{})
	parent, temporary := insertThread(1, parentBlock)
	f.sendAs(w, "ann", "maker", parent)
	for i, c := range []struct {
		name, before, user string
		id                 int64
		saved              bool
	}{
		{"another client of the user", "", "ann", temporary, true},
		{"another user", "", "bob", temporary, false},
		{"an id that the write did not make", "", "ann", temporary + 1, false},
		{"a ledger that has lost the write", "UPDATE levada.ledger SET last = 0 WHERE client = 'maker'", "ann", temporary, false},
		{"a ledger that has it", "UPDATE levada.ledger SET last = 1 WHERE client = 'maker'", "ann", temporary, true},
		{"another ledger", "UPDATE levada.made SET ledger = ledger + 1", "ann", temporary, false},
	} {
		f.exec("DELETE FROM reply;" + c.before)
		if why := f.sendAs(w, c.user, strconv.Itoa(i), replyTo(1, c.id)); (why == nil) != c.saved {
			t.Errorf("%s: the outcome is %v", c.name, why)
		}
		f.want("SELECT (thread, body) FROM reply", map[bool]string{true: `(7,"see 07")`}[c.saved])
	}
}

func TestAMutatorsIDsAreRememberedWhateverElseItsResultHas(t *testing.T) {
	f := newFixture(t, threadDDL)
	write := &protocol.Write{ID: 1, Block: parentBlock, Tables: []string{"é", "thread"}}
	first := write.FirstIDs()
	claim := ticket{Client: "c", Issued: time.Now(), ID: 1, Owner: "ab", FirstIDs: firstIDs(write, nil)}
	result := `{"value": "\u0000 \ud800 \\u", "ids": [["thread", "7"], ["\u00e9", "3"], ["other", "1"], 4, ["thread", "8"]]}`
	f.exec(fmt.Sprintf("SELECT levada.claim('%s'); SELECT levada.report('%[1]s', '%s')", claim, result))
	want, _ := json.Marshal(map[int64]string{first["thread"]: "7", first["thread"] + 1: "8", first["é"]: "3"})
	f.want(fmt.Sprintf("levada.recall_ids('ab', '[%d]') = '%s'", parentBlock/protocol.IDsPerBlock, want), "true")
}

func TestOnlyTheLatestIDsAreRemembered(t *testing.T) {
	f := newFixture(t, threadDDL)
	w := f.node(Config{Retention: time.Nanosecond})
	first, _ := insertThread(1, parentBlock)
	f.sendAs(w, "ann", "c", first)
	const last = 100*forgetIDsEvery - 1
	f.exec(fmt.Sprintf(`UPDATE levada.ledger SET last = %d;
		INSERT INTO levada.made SELECT client, n, ledger, block + n, ids FROM levada.made, generate_series(2, %[1]d) n`, last))
	f.sendAs(w, "ann", "c", &protocol.Write{ID: last + 1, Barrier: true, Origin: "zz_run.1"})
	f.want("SELECT (count(*), max(write)) FROM levada.made", fmt.Sprintf("(%d,%d)", blocksKeptQueued, last))
	f.exec(fmt.Sprintf("UPDATE levada.ledger SET last = %d", last+forgetIDsEvery))
	f.sendAs(w, "ann", "c", &protocol.Write{ID: last + forgetIDsEvery + 1, Barrier: true})
	f.want("SELECT (count(*), max(write)) FROM levada.made", fmt.Sprintf("(%d,%d)", blocksKept, last))
	if err := w.Keeper.Collect(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.want("SELECT count(*) FROM levada.made", "0")
}
