package egress

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

// unsent charges a socket's patches to its user and to the node until they have been written. Small ones are left out, since a
// socket is busy before it has many of those.
type unsent struct {
	ofUser, ofNode *atomic.Int64 // set before the engine gets the socket

	// The rest is under the socket's mu.
	unverified, loading, queued, writing int
	since                                time.Duration // the uptime at which they were last all 0
	lastRead                             time.Duration // the uptime at which the client last took some of a blocked write
}

func (u *unsent) bytes() int { return u.unverified + u.loading + u.queued + u.writing }

// add and release take one of the four counts.
func (u *unsent) add(count *int, bytes int) {
	if u.ofUser == nil {
		return
	}
	if u.bytes() == 0 {
		u.since = clock.Uptime()
	}
	*count += bytes
	u.ofUser.Add(int64(bytes))
	u.ofNode.Add(int64(bytes))
}

func (u *unsent) release(count *int) {
	if *count != 0 {
		u.ofUser.Add(-int64(*count))
		u.ofNode.Add(-int64(*count))
		*count = 0
	}
}

// ChargeTo has the socket's patches counted in a user's total. It is called before the first patch.
func (s *Socket) ChargeTo(user *atomic.Int64) {
	s.unsent.ofUser, s.unsent.ofNode = user, &s.outbox.unsent
}

// Withhold charges for a patch that waits outside the socket, until release is called.
func (s *Socket) Withhold(bytes int) (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent.add(&s.unsent.unverified, bytes)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unsent.release(&s.unsent.unverified)
	}
}

// RetainForLoads says how many bytes of loads now wait outside the socket, and whether the client has just read some.
func (s *Socket) RetainForLoads(bytes int, read bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent.add(&s.unsent.loading, bytes-s.unsent.loading); read {
		s.unsent.lastRead = clock.Uptime()
	}
}

// laggard is a socket whose patches wait, as it was at one moment.
type laggard struct {
	*Socket
	bytes, ofUser int64
	waited        time.Duration
	isRead        bool // in the later half of that time
}

func laggards(sockets iter.Seq[*Socket]) (all []laggard) {
	now := clock.Uptime()
	for s := range sockets {
		s.mu.Lock()
		if u := &s.unsent; u.bytes() > 0 {
			waited := now - u.since
			all = append(all, laggard{s, int64(u.bytes()), u.ofUser.Load(), waited, now-u.lastRead < waited/2})
		}
		s.mu.Unlock()
	}
	return all
}

// blame goes by all that the user retains, so that spreading it over many sockets does not help.
func (l laggard) blame() float64 { return float64(l.ofUser) * l.waited.Seconds() }

// FreeUnsent keeps all the patches that wait for their sockets within Config.MostUnsent. The engine bounds only each user's.
//
// Throttling patches would let a few accounts that never read stop everybody's. So it closes the sockets of those who have waited with
// the most for the longest, until a quarter of the room is free. In a crowd on slow links those are the nearest to their end, and
// nobody would ever get there. So half of the room is kept for the oldest that are being read. A user who has over a quarter of
// the room gets none of that half, and loses its sockets before any other user loses one that is being read.
func (o *Outbox) FreeUnsent(sockets iter.Seq[*Socket]) {
	most := o.cfg.MostUnsent
	if most == 0 || o.Unsent() <= most {
		return
	}
	var others []laggard
	all, kept := laggards(sockets), int64(0)
	slices.SortFunc(all, func(a, b laggard) int { return cmp.Compare(b.waited, a.waited) })
	isGreedy := func(l laggard) bool { return l.ofUser > most/4 }
	anyGreedy := slices.ContainsFunc(all, isGreedy)
	for _, l := range all {
		if l.isRead && !isGreedy(l) && (anyGreedy || kept+l.bytes <= most/2) {
			kept += l.bytes
		} else {
			others = append(others, l)
		}
	}
	slices.SortFunc(others, func(a, b laggard) int { return cmp.Compare(b.blame(), a.blame()) })
	for over := o.Unsent() - most*3/4; over > 0 && len(others) > 0; over, others = over-others[0].bytes, others[1:] {
		others[0].Close(ErrSlow)
		_ = others[0].Conn.TCP().SetWriteDeadline(time.Unix(1, 0)) // which ends the write that is blocked
	}
}

// Unsent returns the bytes of all patches that wait for their sockets.
func (o *Outbox) Unsent() int64 { return o.unsent.Load() }
