package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/waits"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// expectWait checks what a wait was for, its cause, and whether it ended in a refusal.
func (n *node) expectWait(w *waits.Wait, what string, cause waits.Cause, refused bool) {
	n.Helper()
	if w == nil {
		n.Fatalf("no wait for %s is reported", what)
	}
	n.expect("the wait", []any{w.For, w.Cause, w.Refused}, []any{what, cause, refused})
}

func TestAWaitForAUsersOwnWorkIsRememberedAfterItHasLeft(t *testing.T) {
	n := newNode(t, slowReads(5000))
	n.notices(1000) // whose scan takes 2 s
	other := n.crowd(1)[0]
	d := n.scan(1, 1)
	n.runFor(1500 * time.Millisecond)
	n.expectWait(d.report().Now, waitsFor[hydrating], waits.OwnWork, false)
	n.expect("the users who are listed meanwhile", len(n.Users(10)), 1)

	n.runUntil(d.answered(0))
	d.group.Leave()
	n.wait(time.Minute)
	other.group.Leave() // which makes the hub forget the first user's account
	r, known := n.User("1")
	n.expectWait(r.Last, waitsFor[hydrating], waits.OwnWork, false)
	n.expect("known, waiting, and the wait's length and age",
		[]any{known, r.Now != nil, r.Last.Took.Truncate(time.Second), r.Last.Ago.Truncate(time.Second)},
		[]any{false, false, 2 * time.Second, time.Minute})
	n.expect("users listed, and waits counted", []any{len(n.Users(10)), n.LongWaits(waits.OwnWork)}, []int{1, 1})
}

func TestAWaitOnAFullNodeIsNotBlamedOnItsUser(t *testing.T) {
	n := newNode(t)
	n.notices(10)
	d := n.crowd(1)[0]
	d.open(valued, 3)
	d.open(valued, 4)
	n.SetTime(n.now() + 2*time.Second) // no core has had time for it
	n.wait(time.Second)
	n.expectWait(d.report().Last, waitsFor[hydrating], waits.NodeFull, false)
	n.expect("waits counted for its two queries", n.LongWaits(waits.NodeFull), 1)
}

func TestAWaitForASlowSocketIsToldApart(t *testing.T) {
	n := newNode(t)
	n.notices(10)
	d := n.crowd(1)[0]
	d.busy = true
	n.commit(n.op(row.Update, "notice", 0, 5))
	n.wait(2 * time.Second)
	n.expectWait(d.report().Now, forPatch, waits.SlowConnection, false)
	d.busy = false
	n.wait(time.Second)
	n.expectWait(d.report().Last, forPatch, waits.SlowConnection, false)
	n.expect("it still waits", d.report().Now != nil, false)
}

func TestAWaitThatEndsInARefusalIsRememberedHoweverShort(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Limits.Wait = 100 * time.Millisecond })
	d := n.crowd(1)[0]
	n.stuck = hydrations
	d.open(valued, 3)
	n.wait(time.Second)
	n.expectWait(d.report().Last, waitsFor[hydrating], waits.SharedWork, true)
}

// The client has long been held by a view when it opens a second query, which that view serves too.
func TestAQueryIsRefusedOnlyWhenItHasItselfWaitedForTheDeadline(t *testing.T) {
	n := newNode(t)
	n.notices(10)
	d := n.connect(1)
	old := d.open(notice, 1)
	n.wait(time.Second)
	n.stuck = viewWork
	pass := func(d time.Duration) {
		for range d / time.Second {
			n.commit(n.op(row.Update, "notice", 1, 1000+int(n.version)))
			n.wait(time.Second)
		}
	}
	pass(n.config.Limits.Wait - 5*time.Second)
	young := d.open(notice, 1)
	pass(10 * time.Second)
	n.expect("the query that has waited", d.states[old].Code, protocol.Overloaded)
	n.expect("the query of 10 s ago is refused", d.states[young].State == protocol.Refused, false)
	pass(n.config.Limits.Wait - 8*time.Second)
	n.expect("that query after its own deadline", d.states[young].Code, protocol.Overloaded)
	n.unstick()
}
