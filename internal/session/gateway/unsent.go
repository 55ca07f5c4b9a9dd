package gateway

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// unsent charges a socket's patches to its user and to the node until they have been written. Small ones are left out, since a
// socket is busy before it has many of those.
type unsent struct {
	ofUser, ofNode *atomic.Int64 // set before the engine gets the socket

	// The rest is under the socket's mu.
	unverified, queued, writing int
	since                       time.Duration // from processStart to when they were last all 0
	lastRead                    time.Duration // from processStart to when the client last took some of a blocked write
}

func (u *unsent) bytes() int { return u.unverified + u.queued + u.writing }

// add and release take one of the three counts.
func (u *unsent) add(count *int, bytes int) {
	if u.ofUser == nil {
		return
	}
	if u.bytes() == 0 {
		u.since = uptime()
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

// holder is a socket whose patches wait, as it was at one moment.
type holder struct {
	*socket
	bytes, ofUser int64
	held          time.Duration
	isRead        bool // in the later half of that time
}

func (s *Server) holders() (all []holder) {
	now := uptime()
	for _, c := range s.sessions.appendAll(nil) {
		c.socket.mu.Lock()
		if u := &c.socket.unsent; u.bytes() > 0 {
			held := now - u.since
			all = append(all, holder{&c.socket, int64(u.bytes()), u.ofUser.Load(), held, now-u.lastRead < held/2})
		}
		c.socket.mu.Unlock()
	}
	return all
}

// blame goes by all that the user holds, so that spreading it over many sockets does not help.
func (h holder) blame() float64 { return float64(h.ofUser) * h.held.Seconds() }

// freeUnsent keeps all the patches that wait for their sockets within Config.MostUnsent. The engine bounds only each user's.
//
// Holding patches back would let a few accounts that never read stop everybody's. So it closes the sockets of those who have held
// the most for the longest, until a quarter of the room is free. In a crowd on slow links those are the nearest to their end, and
// nobody would ever get there. So half of the room is kept for the oldest that are being read. A user who has over a quarter of
// the room gets none of that half, and loses its sockets before any other user loses one that is being read.
func (s *Server) freeUnsent() {
	most := s.cfg.MostUnsent
	if most == 0 || s.unsent.Load() <= most {
		return
	}
	var others []holder
	all, kept := s.holders(), int64(0)
	slices.SortFunc(all, func(a, b holder) int { return cmp.Compare(b.held, a.held) })
	isGreedy := func(h holder) bool { return h.ofUser > most/4 }
	anyGreedy := slices.ContainsFunc(all, isGreedy)
	for _, h := range all {
		if h.isRead && !isGreedy(h) && (anyGreedy || kept+h.bytes <= most/2) {
			kept += h.bytes
		} else {
			others = append(others, h)
		}
	}
	slices.SortFunc(others, func(a, b holder) int { return cmp.Compare(b.blame(), a.blame()) })
	for over := s.unsent.Load() - most*3/4; over > 0 && len(others) > 0; over, others = over-others[0].bytes, others[1:] {
		others[0].close(errSlow)
		_ = others[0].conn.SetWriteDeadline(time.Unix(1, 0)) // which ends the write that is blocked
	}
}
