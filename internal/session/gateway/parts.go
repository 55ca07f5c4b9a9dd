package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// upload is a socket's message that comes in parts, between which others may pass, and the receipts by which its client
// can tell a path that drops its messages from one that is slow. It belongs to the session's goroutine.
type upload struct {
	allowed   bool // the welcome has offered it
	partial   []byte
	renewedAt int           // the length of partial when it last earned time
	parts     atomic.Uint64 // so far

	mu   sync.Mutex
	busy *time.Timer // set while the session works through its input
}

// takePart returns the message that is whole with this part, or nil.
func (r *reader) takePart(frame []byte, limit int) (whole []byte, err error) {
	u, socket := &r.upload, r.input.socket
	bytes, last, isPart := protocol.ReadPart(frame)
	if !isPart {
		return nil, errBinary
	} else if len(u.partial)+len(bytes) > limit {
		return nil, errTooLong(limit)
	}
	r.confirm()
	if u.partial = append(u.partial, bytes...); last {
		whole, u.partial, u.renewedAt = u.partial, nil, 0
		return whole, r.countText(whole)
	}
	if len(u.partial)-u.renewedAt >= steadyBytes {
		u.renewedAt, r.input.deadline = len(u.partial), time.Now().Add(socket.session.server.cfg.patience.message)
	}
	return nil, nil
}

func (r *reader) confirm() { r.input.socket.Send(&protocol.Got{Parts: r.upload.parts.Add(1)}) }

// beginInput repeats the last receipt in each beat until endInput, unless the session is waiting in vain for its client.
// A client's next part may be far behind in a slow link, or behind messages that wait for their user's rate.
func (r *reader) beginInput() {
	u, in := &r.upload, &r.input
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.busy != nil || in.socket.courier == nil {
		return
	}
	beat := in.socket.session.server.cfg.Beat
	u.busy = time.AfterFunc(beat, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.busy == nil || in.socket.isClosed() {
			return
		}
		if in.moved.Swap(false) || in.doing.Load() != listening {
			in.socket.Send(&protocol.Got{Parts: u.parts.Load()})
		}
		u.busy.Reset(beat)
	})
}

func (r *reader) endInput() {
	u := &r.upload
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.busy != nil {
		u.busy.Stop()
		u.busy = nil
	}
}
