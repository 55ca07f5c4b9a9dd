package gateway

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/protocol"
)

// messageUnit is the length up to which a message is cheap to read and to decode.
const messageUnit = 8 << 10

// mostAtOnce is the most memory that is taken for bytes that have yet to come. It also keeps a turn at the pool short.
const mostAtOnce = 1 << 20

// steadyBytes is how much of a long message earns its sender more time.
const steadyBytes = messageUnit

// errGone ends a session whose client needs no reason, or cannot be given one.
var errGone = errors.New("the socket has closed")

var errBinary = protocol.Errorf(protocol.BadMessage, "a client's messages are text frames, or after the welcome their parts")

func errTooLong(limit int) error {
	return protocol.Errorf(protocol.TooLarge, "this message may be %d bytes long", limit)
}

// reader makes messages of a socket's frames, answers its pings, and charges for the time and the memory that they take.
// It belongs to the session's goroutine.
type reader struct {
	input    input
	meter    meter
	share    share
	counters *counters
	upload   upload
	// handshake sees each frame, and the start of the hello, for as long as the socket has shown no token.
	handshake *handshake
	// renewal is the time that each steadyBytes earn, and renewedAt is input.taken when they last did.
	renewal   time.Duration
	renewedAt int
}

func (r *reader) init(s *Server, socket *socket) {
	r.input.socket, r.counters, r.renewal = socket, &s.counters, s.cfg.patience.hello
	r.meter, r.share = meter{pools: &s.pools, input: &r.input}, share{budget: &s.unauthenticatedBytes}
}

// readText returns the next message, which counts against the reader's share until that is released. It returns nil
// after a control frame that stood alone, or a part that is not the last.
func (r *reader) readText(limit int) ([]byte, error) {
	text, isPart := []byte{}, false
	for state := ws.StateServerSide; ; {
		header, err := ws.ReadHeader(&r.input)
		if err == nil {
			err = ws.CheckHeader(header, state)
		}
		switch {
		case err != nil:
			return nil, r.explain(err)
		case header.OpCode == ws.OpBinary && !r.upload.allowed:
			return nil, errBinary
		case header.OpCode.IsData() && header.Length > int64(limit-len(text)):
			return nil, errTooLong(limit)
		case r.handshake != nil && !r.handshake.allows(header):
			return nil, protocol.Errorf(protocol.BadMessage, "too many short frames came before the token")
		case !r.meter.payToRead(sched.ReceivePrice):
			return nil, errGone
		case header.OpCode.IsControl():
			if err := r.answerControl(header); err != nil || !state.Fragmented() {
				return nil, err
			}
			continue
		case header.Length > protocol.PartBytes:
			r.input.socket.Heard() // the client expects a frame soon, however long the rest of its message takes
		}
		if text, err = r.readPayload(text, header); err != nil {
			return nil, err
		}
		if isPart = isPart || header.OpCode == ws.OpBinary; header.Fin && isPart {
			return r.takePart(text, limit)
		} else if header.Fin {
			return text, r.countText(text)
		}
		state = state.Set(ws.StateFragmented)
	}
}

func (r *reader) countText(text []byte) error {
	r.counters.receivedMessages.Add(1)
	r.counters.receivedBytes.Add(int64(len(text)))
	if !utf8.Valid(text) {
		return protocol.Errorf(protocol.BadMessage, "a message must be UTF-8")
	}
	return nil
}

// readPayload takes memory as the bytes come, not as the header promises them.
func (r *reader) readPayload(text []byte, header ws.Header) ([]byte, error) {
	start := len(text)
	for end := start + int(header.Length); len(text) < end; {
		n := min(end-len(text), max(len(text), messageUnit), mostAtOnce)
		if !r.share.grow(n) {
			return nil, errNoMemory()
		}
		text = slices.Grow(text, n)[:len(text)+n]
		if err := r.readSteadily(text[len(text)-n:]); err != nil {
			return nil, r.explain(err)
		}
		ws.Cipher(text[len(text)-n:], header.Mask, len(text)-n-start)
		if !r.meter.payToRead(time.Duration(n) * sched.DecodePrice) {
			return nil, errGone
		}
		if len(text) >= messageUnit && r.handshake != nil && !r.handshake.looked {
			if err := r.handshake.lookForToken(text, false); err != nil {
				return nil, err
			}
		}
	}
	return text, nil
}

// readSteadily fills p. A client that has shown a good token is not cut off for as long as its bytes keep coming, or one
// with a slow uplink could never send a long message, however often it tried.
func (r *reader) readSteadily(p []byte) error {
	in := &r.input
	for part := range slices.Chunk(p, messageUnit) {
		if _, err := io.ReadFull(in, part); err != nil {
			return err
		}
		if len(part) < messageUnit || r.handshake != nil || in.taken-r.renewedAt < steadyBytes {
			continue
		}
		r.renewedAt = in.taken
		if later := time.Now().Add(r.renewal); later.After(in.deadline) {
			in.deadline = later
		}
	}
	return nil
}

func (r *reader) answerControl(header ws.Header) error {
	payload := make([]byte, header.Length)
	if _, err := io.ReadFull(&r.input, payload); err != nil {
		return r.explain(err)
	}
	switch header.OpCode {
	case ws.OpClose:
		return errGone
	case ws.OpPing:
		ws.Cipher(payload, header.Mask, 0)
		r.input.socket.Pong(payload)
	}
	return nil
}

// explain turns a failure to read into what the client is told.
func (r *reader) explain(err error) error {
	switch {
	case errors.Is(r.input.err, os.ErrDeadlineExceeded):
		return protocol.Errorf(protocol.Slow, "the client took too long to send a message")
	case r.input.err != nil:
		return errGone
	}
	return protocol.Errorf(protocol.BadMessage, "not a WebSocket frame: %v", err)
}

// nextText waits for the next message, past any control frames.
func (r *reader) nextText(limit int) (text []byte, err error) {
	for text == nil && err == nil {
		text, err = r.readText(limit)
	}
	return text, err
}

// decoder decodes all sessions' messages, and keeps the large ones from taking every core.
type decoder struct {
	admission                *admit.Controller
	largeHello, largeMessage sync.Mutex
}

// hello reads a hello in its turn. It passes over one whose client has given up meanwhile, or a node that fell behind
// would spend all its time on those. A large one may take half a second, so those go one at a time beside the rest.
func (d *decoder) hello(from *input, text []byte, into any) error {
	err := errGone
	read := func() {
		if !from.hungUp() {
			err = protocol.Decode(text, into)
		}
	}
	if len(text) <= smallMessageBytes {
		d.admission.Decode(from.socket.ctx.Done(), from.socket.session.dialed, read)
		return err
	}
	d.largeHello.Lock()
	defer d.largeHello.Unlock()
	read()
	return err
}

// message takes large messages one at a time, since Go shares its cores equally among the goroutines that can run.
func (d *decoder) message(text []byte) (protocol.Message, error) {
	if len(text) > messageUnit {
		d.largeMessage.Lock()
		defer d.largeMessage.Unlock()
	}
	m, err := protocol.Unmarshal(text)
	if err != nil {
		return nil, protocol.Errorf(protocol.BadMessage, "%.200s", err)
	}
	return m, nil
}

// outline is as much of a message as its price depends on.
type outline struct {
	Type         string
	Queries, Ops protocol.Count
	Unresolved   struct{ Ops protocol.Count }
}

// outlineOf is empty for a message that costs only its bytes.
func outlineOf(m protocol.Message) outline {
	switch m := m.(type) {
	case *protocol.Open:
		return outline{Type: "open", Queries: protocol.Count(len(m.Queries))}
	case *protocol.Write:
		ops := len(m.Ops)
		if m.Unresolved != nil {
			ops += len(m.Unresolved.Ops)
		}
		return outline{Type: "write", Ops: protocol.Count(ops)}
	}
	return outline{}
}

// skim reads the outline of a large message, and keeps nothing else of it.
func (d *decoder) skim(text []byte) (head outline, err error) {
	d.largeMessage.Lock()
	defer d.largeMessage.Unlock()
	if err := protocol.Decode(text, &head); err != nil {
		return head, protocol.Errorf(protocol.BadMessage, "%.200s", err)
	}
	head.Ops += head.Unresolved.Ops
	return head, nil
}
