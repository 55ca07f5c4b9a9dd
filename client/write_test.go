package client

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// settleFirst plays a node that saves the client's first write.
func settleFirst(node peer, result string) {
	node.read()
	saved := protocol.Rejection{ID: 1, Code: protocol.Saved, Message: result}
	node.patch(protocol.Patch{
		FromVersion: 5, FromStep: 1, Version: 6, Digest: protocol.Hash(1, row.Row{}.Append(row.Cell{1})),
		Ledger: &protocol.Ledger{Last: 1, Results: []protocol.Rejection{saved}},
	})
}

func TestASavedWriteThatWasStoredJustBeforeACrashIsReportedAfterIt(t *testing.T) {
	addrs, peers := listen(t, 1)
	file, atCrash := File(filepath.Join(t.TempDir(), "state")), File(filepath.Join(t.TempDir(), "state"))
	var want []Outcome
	c := start(t, Options{Addrs: addrs, Storage: file, Observer: Observer{Settled: func(o Outcome) {
		state, _ := file.Load()
		_ = atCrash.Save(state)
		want = append(want, o)
	}}})
	node := <-peers
	node.load(0)
	waitLive(t, c)
	op, temporary := InsertNew("note", "id", Values{})
	w, _ := c.Write(op)
	settleFirst(node, `{"ids":[["note","7"]],"value":[1]}`)
	if id, err := w.ID(deadline(t), temporary); id != 7 {
		t.Fatal(id, err)
	}
	c.Close()

	told := func(storage Storage) string {
		var all []Outcome
		c := start(t, Options{Addrs: addrs, Storage: storage, Observer: Observer{Settled: func(o Outcome) {
			all = append(all, o)
		}}})
		c.RefreshToken() // any step reports
		c.Close()
		return fmt.Sprint(all)
	}
	first, second, clean := told(atCrash), told(atCrash), told(file)
	if first != fmt.Sprint(want) || second != "[]" || clean != "[]" {
		t.Errorf("after a crash it told %s, want %v; then %s; and without a crash %s", first, want, second, clean)
	}
}

func TestAWriteFromBeforeTheFirstTokenOfASignedOutClientIsForbidden(t *testing.T) {
	addrs, peers := listen(t, 1)
	written := make(chan struct{})
	c, err := New(Options{Addrs: addrs, Token: func(ctx context.Context) (string, error) {
		<-written
		return SignedOut(ctx)
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	w, err := c.Write(Delete("note", Values{"id": 1}))
	if close(written); err != nil {
		t.Fatal(err)
	}
	(<-peers).load(0)
	waitLive(t, c)
	if pending := c.Snapshot().Pending; pending != 0 {
		t.Fatalf("%d writes are pending", pending)
	}
	if rejection, ok := errors.AsType[*protocol.Error](w.Wait(deadline(t))); !ok || rejection.Code != protocol.Forbidden {
		t.Errorf("its outcome is %v", w.Wait(deadline(t)))
	}
}

func TestAMutatorsValueMayHoldBigints(t *testing.T) {
	addrs, peers := listen(t, 1)
	c := start(t, Options{Addrs: addrs})
	node := <-peers
	node.load(0)
	waitLive(t, c)
	w, _ := c.Mutate("create", nil)
	settleFirst(node,
		`{"value": {"id": {"$bigint": "9007199254740993"}, "more": [{"$bigint": "-1"}, 1.5, {"$$bigint": "own"}]}}`)
	var value struct {
		ID   int64
		More []any
	}
	err := w.Value(deadline(t), &value)
	if got := fmt.Sprint(value); err != nil || got != "{9007199254740993 [-1 1.5 map[$bigint:own]]}" {
		t.Errorf("got %s, %v", got, err)
	}
}
