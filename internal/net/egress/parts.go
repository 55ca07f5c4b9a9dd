package egress

import (
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/wire"
	"github.com/levada-sync/levada/protocol"
)

// LargeFrameBytes is the length from which a frame is announced to a client that takes no parts.
const LargeFrameBytes = 16 << 10

// parts is the state of a socket whose long frames leave in parts. A browser shows nothing of a frame until all of it has
// come, and each part is a sign of life. The socket's lock guards all but cutting, which is its writer's.
type parts struct {
	taken           bool // by this client
	queued, cutting bool // there is a long frame among those that are queued, and that are being written
	sent, got       uint32
}

// SendInParts has long frames cut into parts from now on.
func (s *Socket) SendInParts() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parts.taken = true
}

// announce precedes a frame. The caller owns the socket's lock.
func (s *Socket) announce(frame []byte, u priority) {
	if len(frame) >= LargeFrameBytes && !s.parts.taken {
		notice, _ := protocol.Marshal(&protocol.Large{Bytes: len(frame)}) // it has no raw JSON
		s.sendLocked(ws.OpText, notice, u)
	}
}

// cut exchanges frames for the same with the long ones in parts. It follows compression, which works on whole frames.
func (s *Socket) cut(whole *wire.Frames) (f *wire.Frames) {
	const bytesPerPart = 6
	defer whole.Release()
	f, count := f.WithRoom(whole.Len()+bytesPerPart*(whole.Count()+whole.Len()/protocol.PartBytes)), uint32(0)
	for op, payload := range whole.All() {
		if len(payload) <= protocol.PartBytes {
			f.Add(op, payload)
			continue
		}
		for part := range protocol.Parts(payload, op == ws.OpText) {
			f.Add(ws.OpBinary, part)
			count++
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parts.sent += count
	return f
}

// Got takes the client's word that it has received so many parts, and renews the node's patience if those are more than
// before. A proxy may buffer so much that a write stands still for minutes, while the client reads all the time.
func (s *Socket) Got(count uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flushed != nil || count <= uint64(s.parts.got) || count > uint64(s.parts.sent) {
		return
	}
	if s.parts.got == 0 {
		s.Conn.BearWithFullWindow()
	}
	if s.parts.got = uint32(count); s.blocked {
		_ = s.Conn.TCP().SetWriteDeadline(time.Now().Add(s.outbox.cfg.Patience))
	}
}
