package client

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"testing"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// slowDisk is a Store whose flushes can stall and fail. It keeps no rows.
type slowDisk struct {
	mu      sync.Mutex
	entries []core.Entry
	stalled chan struct{} // if set, a flush waits for it
	waiting chan struct{} // gets a value for each flush that does
	failure error
}

func (d *slowDisk) Load() (core.Parts, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return core.Parts{Entries: slices.Clone(d.entries), Replica: func() (_ []byte, _ iter.Seq[protocol.Items]) { return }}, nil
}

func (d *slowDisk) Apply(delta core.Delta) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range delta.Entries {
		d.entries = slices.DeleteFunc(d.entries, func(had core.Entry) bool { return had.List == e.List && had.Slot == e.Slot })
		if e.Text != nil {
			d.entries = append(d.entries, e)
		}
	}
	return nil
}

func (d *slowDisk) Flush() error {
	d.mu.Lock()
	stalled := d.stalled
	d.mu.Unlock()
	if stalled == nil {
		return nil
	}
	d.waiting <- struct{}{}
	<-stalled
	return d.failure
}

func TestAWriteIsShownBeforeItIsFlushedAndNeverSentUnlessItIs(t *testing.T) {
	addrs, peers := listen(t, 1)
	disk := &slowDisk{waiting: make(chan struct{}, 10), failure: errors.New("no power")}
	c := start(t, Options{Addrs: addrs, Store: disk})
	q, _ := c.Open(`{"from": "note"}`, nil)
	node := <-peers
	node.load(0)
	waitLive(t, c)
	disk.mu.Lock()
	disk.stalled = make(chan struct{})
	disk.mu.Unlock()
	if _, err := c.Write(Insert("note", Values{"id": 2})); err != nil || len(q.Result().Rows) != 2 {
		t.Fatalf("the write gave %v, and %d rows are shown", err, len(q.Result().Rows))
	}
	<-disk.waiting
	<-disk.waiting // so the socket's writer waits too
	close(disk.stalled)
	for {
		_, frame, err := node.conn.Read(deadline(t))
		if message, _ := protocol.Unmarshal(frame); err != nil {
			break
		} else if _, isWrite := message.(*protocol.Write); isWrite {
			t.Fatal("the write was sent")
		}
	}
	if !errors.Is(c.Err(), ErrUnstored) {
		t.Errorf("the client has ended with %v", c.Err())
	}
}

func TestAnOutcomeIsToldAgainUntilItIsAcknowledged(t *testing.T) {
	addrs, peers := listen(t, 1)
	outcomes := make(chan Outcome, 10)
	options := Options{Addrs: addrs, Store: new(slowDisk), Observer: Observer{Acknowledges: true, Settled: func(o Outcome) { outcomes <- o }}}
	c := start(t, options)
	node := <-peers
	node.load(0)
	waitLive(t, c)
	w, _ := c.Write(Delete("note", Values{"id": 7}))
	node.read()
	at, note := c.Snapshot().Position, row.Row{}.Append(row.Cell{1})
	node.patch(protocol.Patch{FromVersion: at.Version, FromStep: at.Step, Version: 6, Digest: protocol.Hash(1, note), Ledger: &protocol.Ledger{Last: 1}})
	if err := w.Wait(deadline(t)); err != nil {
		t.Fatal(err)
	}
	for launch, want := range []int{1, 1, 0} {
		c.Pause() // which is a step, and so tells any outcome
		if got := len(outcomes); got != want || got > 0 && (<-outcomes).Ref != w.Ref() {
			t.Fatalf("launch %d was told %d outcomes", launch, got)
		}
		c.Acknowledge(launch)
		c.Close()
		c = start(t, options)
	}
}

func TestAPanicEndsOnlyAClientThatRecovers(t *testing.T) {
	addrs, peers := listen(t, 1)
	c := start(t, Options{Addrs: addrs, Recover: true, Observer: Observer{Received: func([]byte, bool) { panic("a bug") }}})
	(<-peers).load(0)
	<-c.Done()
	if _, err := c.Write(Delete("note", Values{"id": 1})); !errors.Is(err, ErrPanic) {
		t.Errorf("a write gave %v", err)
	}
}
