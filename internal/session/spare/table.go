// Package spare keeps the idle sockets by which other nodes' clients hear that their node has died (table.go), and asks this
// node's own clients to open such a socket elsewhere (invite.go).
//
// A spare is only ever a gain. It takes a file that no client needs, gives that up when one does, and is not opened during
// a crowd. A client without one has frequent heartbeats instead. Any goroutine may use anything here.
package spare

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/session/watch"
	"github.com/levada-sync/levada/internal/sys/clock"
	"github.com/levada-sync/levada/protocol"
)

// Socket is a spare, as a Table needs to know it. Neither method may block, or call the Table.
type Socket interface {
	Send(protocol.Message)
	// Evict closes the socket, and has freed its file when it returns.
	Evict()
}

// Entry is a spare's place in a Table.
type Entry struct {
	Socket
	Watches *watch.Peer

	user    string
	beatDue time.Time
	place   *list.Element // nil once it has left
}

// Table has the spares that a node keeps. They need no goroutine or timer of their own.
type Table struct {
	beat    time.Duration
	perUser int

	mu      sync.Mutex
	entries list.List // of *Entry, by beatDue
	users   map[string]int
	closed  bool
}

// NewTable takes the time between a spare's heartbeats, which it sends until the context ends, and how many spares one user may have.
func NewTable(ctx context.Context, beat time.Duration, perUser int) *Table {
	t := &Table{beat: beat, perUser: perUser, users: map[string]int{}}
	go func() {
		for clock.Sleep(ctx, beat/100) {
			t.sendHeartbeats(time.Now())
		}
	}()
	return t
}

// Add returns nil if the user has too many spares, or the table is closed.
func (t *Table) Add(s Socket, user string, watches *watch.Peer) *Entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed || t.users[user] >= t.perUser {
		return nil
	}
	e := &Entry{Socket: s, Watches: watches, user: user, beatDue: time.Now().Add(t.beat)}
	e.place = t.entries.PushBack(e)
	t.users[user]++
	return e
}

// Remove reports whether the spare was still there. If not, it has been evicted.
func (t *Table) Remove(e *Entry) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e.place == nil {
		return false
	}
	t.entries.Remove(e.place)
	if e.place, t.users[e.user] = nil, t.users[e.user]-1; t.users[e.user] == 0 {
		delete(t.users, e.user)
	}
	return true
}

// Send sends a message, unless the socket is no longer a spare.
func (t *Table) Send(e *Entry, m protocol.Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e.place != nil {
		e.Send(m)
	}
}

// Len returns how many spares there are.
func (t *Table) Len() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.entries.Len()
}

func (t *Table) sendHeartbeats(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for first := t.entries.Front(); first != nil && !first.Value.(*Entry).beatDue.After(now); first = t.entries.Front() {
		e := first.Value.(*Entry)
		e.beatDue = now.Add(t.beat)
		t.entries.MoveToBack(first)
		e.Send(&protocol.Beat{})
	}
}

// Alarm tells the spares that watch a node, and returns how many there were.
func (t *Table) Alarm(silent *watch.Peer) (told int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for place := t.entries.Front(); place != nil; place = place.Next() {
		if e := place.Value.(*Entry); e.Watches == silent {
			e.Send(&protocol.Alarm{})
			told++
		}
	}
	return told
}

// EvictOne frees a file, and reports false if there is no spare. It passes over those whose clients are about to use them.
func (t *Table) EvictOne() bool {
	const mostPassed = 64
	t.mu.Lock()
	place := t.entries.Front()
	if place == nil {
		t.mu.Unlock()
		return false
	}
	for i := 0; i < mostPassed && place.Next() != nil && !place.Value.(*Entry).Watches.Alive(); i++ {
		place = place.Next()
	}
	e := place.Value.(*Entry)
	t.mu.Unlock()
	if t.Remove(e) {
		e.Evict()
	}
	return true
}

// Close evicts every spare, and takes no more.
func (t *Table) Close() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	for t.EvictOne() {
	}
}
