package gateway

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/protocol"
)

const maxReadAhead = 16 << 10

// arrivalMark says that the input had come as far as some byte by some time.
type arrivalMark struct {
	end int
	at  time.Time
}

// startReadAhead buffers input, and notes when it came, while the session waits for something else. A query that is
// closed while its client waits for admission then has its grace period from that moment, and a client whose token is
// extended keeps its place. The session must call stop before it touches its input or its credentials.
func (c *arrival) startReadAhead() (stop func()) {
	in, longest := &c.reader.input, c.server.cfg.patience.readAheadGap
	gap := func() time.Duration {
		return min(max(time.Until(time.UnixMilli(c.expires.Load()))/2, longest/20), longest)
	}
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(gap(), func() {
		mu.Lock()
		defer mu.Unlock()
		if timer != nil && len(in.unread) < maxReadAhead && in.err == nil {
			in.readAhead()
			c.overhear(in.peekLast())
			timer.Reset(gap())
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

// overhear acts on a message that has yet to be handled, if that extends the token.
func (c *arrival) overhear(text []byte) {
	m, _ := protocol.Unmarshal(text) // whatever is wrong with it is found when it is handled
	if m, ok := m.(*protocol.Token); ok && m.Extend {
		c.extend(c.socket.ctx, m.Token)
	}
}

// peekLast returns a copy of the last whole text frame in the buffer, or nil if it has returned that before.
func (in *input) peekLast() (text []byte) {
	for {
		rest := in.unread[max(in.peeked-in.taken, 0):]
		header, err := ws.ReadHeader(bytes.NewReader(rest))
		start := ws.HeaderSize(header)
		if err != nil || header.Length > int64(len(rest)-start) {
			return text
		}
		end := start + int(header.Length)
		if in.peeked = max(in.peeked, in.taken) + end; header.OpCode == ws.OpText {
			text = slices.Clone(rest[start:end])
			ws.Cipher(text, header.Mask, 0)
		}
	}
}

func (in *input) readAhead() {
	ahead := in.unread
	if in.buffer != nil {
		ahead = slices.Clone(ahead)
	}
	in.release()
	if in.socket.Conn.Raw() != nil {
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
