package gateway

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"
)

const maxReadAhead = 16 << 10

// arrivalMark says that the input had come as far as some byte by some time.
type arrivalMark struct {
	end int
	at  time.Time
}

// startReadAhead buffers input, and notes when it came, while the session waits for something else. A query that is
// closed while its client waits for admission then has its grace period from that moment. The session must call stop
// before it touches its input.
func (in *input) startReadAhead(every time.Duration) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(every, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer != nil && len(in.unread) < maxReadAhead && in.err == nil {
			in.readAhead()
			timer.Reset(every)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			timer.Stop()
			timer = nil
		}
	}
}

func (in *input) readAhead() {
	ahead := in.unread
	if in.buffer != nil {
		ahead = slices.Clone(ahead)
	}
	in.release()
	if in.socket.raw != nil {
		in.poll()
	} else if in.deadline = time.Now().Add(time.Millisecond); !in.wait() && errors.Is(in.err, os.ErrDeadlineExceeded) {
		in.err = nil
	}
	ahead = append(ahead, in.unread...)
	in.release()
	in.unread = ahead
	if end, n := in.taken+len(ahead), len(in.heard); len(ahead) > 0 && (n == 0 || in.heard[n-1].end < end) {
		in.heard = append(in.heard, arrivalMark{end, time.Now()})
	}
}

// heardAt returns a time by which all that has been read so far had come.
func (in *input) heardAt() time.Time {
	for ; len(in.heard) > 0; in.heard = in.heard[1:] {
		if in.heard[0].end >= in.taken {
			return in.heard[0].at
		}
	}
	in.heard = nil
	return time.Now()
}
