package gateway

import (
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/session/admit"
)

// Budget is the memory that large messages share.
type Budget struct{ used atomic.Int64 }

// share is what one session has taken of a budget.
type share struct {
	budget *Budget
	user   *Budget // what all sessions of its user have taken; nil before the token
	bytes  int
}

// grow reports whether there is room for that many more bytes. One user may have little more than the largest hello, and
// the second half of the clients' budget is kept for users who have little. So a user who never finishes its messages
// cannot keep those of others from being read.
func (s *share) grow(bytes int) bool {
	before := s.charged()
	s.bytes += bytes
	more := s.charged() - before
	if more == 0 {
		return true
	}
	most := int64(largeMessageBytes)
	var retained int64
	if s.user != nil {
		retained = s.user.used.Add(more)
	}
	if retained > modestUserBytes {
		most /= 2
	}
	return s.budget.used.Add(more) <= most && retained <= mostUserBytes
}

func (s *share) charged() int64 { return int64(max(s.bytes-smallMessageBytes, 0)) }

func (s *share) release() {
	if charged := s.charged(); charged > 0 {
		if s.budget.used.Add(-charged); s.user != nil {
			s.user.used.Add(-charged)
		}
	}
	s.bytes = 0
}

// moveTo reports whether the other budget has room for the share, as that of a user.
func (s *share) moveTo(b, user *Budget) bool {
	bytes := s.bytes
	s.release()
	s.budget, s.user = b, user
	return s.grow(bytes)
}

// handOver empties the share, and returns the function that releases its bytes. Any goroutine may call that, more than once.
func (s *share) handOver() (release func()) {
	taken := *s
	s.bytes = 0
	return sync.OnceFunc(taken.release)
}

func errNoMemory() error {
	return admit.Overloaded(fullRetry, "this node is reading too many large messages")
}
