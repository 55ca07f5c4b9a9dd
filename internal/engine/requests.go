package engine

import (
	"sync"

	"github.com/levada-sync/levada/internal/group"
)

const (
	// A socket is read on while its loop is busy, until its requests weigh this much. Otherwise a close would wait in
	// the socket behind an open, and its grace period would start late.
	maxUnheard    = 256 << 10
	requestWeight = 1 << 10
)

// requests is what joined clients have asked of a loop. They are all heard before any patch is made and any event is
// run, so no patch has a query whose grace is over. Each only takes note; the costly part of an open is rationed apart.
type requests struct {
	posted chan struct{}

	mu      sync.Mutex
	waiting []func()
	spare   []func() // only the loop touches it
}

func (r *requests) add(request func()) {
	r.mu.Lock()
	r.waiting = append(r.waiting, request)
	r.mu.Unlock()
	r.signal()
}

// signal wakes the loop.
func (r *requests) signal() {
	select {
	case r.posted <- struct{}{}:
	default:
	}
}

func (r *requests) hear() {
	select {
	case <-r.posted:
	default:
	}
	r.mu.Lock()
	heard := r.waiting
	r.waiting = r.spare
	r.mu.Unlock()
	for _, request := range heard {
		request()
	}
	clear(heard)
	r.spare = heard[:0]
}

// request has the client's loop run f. If the client has much unheard it waits for that, and then reports false if
// the loop stopped first.
func (c *client) request(weight int, f func(*group.Hub, *group.Group)) bool {
	weight += requestWeight
	var heard chan struct{}
	if c.unheard.Add(int64(weight)) > maxUnheard {
		heard = make(chan struct{})
	}
	c.mu.Lock()
	l, g := c.loop.Load(), c.group
	l.requests.add(func() {
		f(l.hub, g)
		c.unheard.Add(-int64(weight))
		if heard != nil {
			close(heard)
		}
	})
	c.mu.Unlock()
	if heard == nil {
		return true
	}
	select {
	case <-heard:
	case <-l.stopping:
	}
	return closed(heard)
}
