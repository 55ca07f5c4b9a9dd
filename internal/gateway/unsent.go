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
}

func (u *unsent) bytes() int { return u.unverified + u.queued + u.writing }

// add and release take one of the three counts.
func (u *unsent) add(count *int, bytes int) {
	if u.ofUser == nil {
		return
	}
	if u.bytes() == 0 {
		u.since = time.Since(processStart)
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

// freeUnsent keeps all the patches that wait for their sockets within Config.MostUnsent. The engine bounds only each user's.
//
// Holding patches back would let a few accounts that never read stop everybody's. So it closes the sockets that have held the most
// for the longest, until a quarter of the room is free.
func (s *Server) freeUnsent() {
	most := s.cfg.MostUnsent
	if most == 0 || s.unsent.Load() <= most {
		return
	}
	type holder struct {
		*socket
		bytes       int64
		byteSeconds float64
	}
	var holders []holder
	for _, c := range s.sessions.appendAll(nil) {
		c.socket.mu.Lock()
		if u := &c.socket.unsent; u.bytes() > 0 {
			held := time.Since(processStart) - u.since
			holders = append(holders, holder{&c.socket, int64(u.bytes()), float64(u.bytes()) * held.Seconds()})
		}
		c.socket.mu.Unlock()
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.byteSeconds, a.byteSeconds) })
	for over := s.unsent.Load() - most*3/4; over > 0 && len(holders) > 0; over, holders = over-holders[0].bytes, holders[1:] {
		holders[0].close(errSlow)
		_ = holders[0].conn.SetWriteDeadline(time.Unix(1, 0)) // which ends the write that is blocked
	}
}
