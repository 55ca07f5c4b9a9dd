package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

const (
	// A token is looked for in so much of the start of a hello.
	earlyBytes = auth.MaxTokenBytes + 4<<10

	// Before its token, a client may send at most shortFrames frames that are shorter than shortFrameBytes, such as
	// pings.
	shortFrames     = 64
	shortFrameBytes = 1 << 10
)

var errSkimmedEnough = admit.Overloaded(fullRetry, "this node is reading many hellos with no good token; "+
	"to be spared the wait, send the token before any list or object")

// handshake reads a socket's hello, and bounds what that can cost the node before its token has been checked.
//
// A hello may be 16 MiB long, and anybody can send one. So the node looks for the token in the first few kilobytes, and
// if it finds a good one, charges the rest to that user. A hello whose token comes late, or never, must be decoded
// whole. Those hellos share one rate limit, and one that turns out to be good is refunded, so only bad ones use it up.
type handshake struct {
	*credentials
	reader     *reader
	earlyHello protocol.EarlyHello // from the upgrade request, until it has been read
	text       []byte              // the hello of a spare that has been idle, likewise
	// register is called once the token is good. It gives the reader's meter its user, or turns the socket away.
	register func() *protocol.Error

	looked bool // the search for an early token is over
	frames int  // the short ones so far
	hadOne bool // a prepare message has been read
}

func (h *handshake) allows(frame ws.Header) bool {
	if frame.Length < shortFrameBytes {
		h.frames++
	}
	return h.frames <= shortFrames
}

func (h *handshake) authenticated() bool { return h.reader.handshake == nil }

// readHello reads a hello, or if the socket has had none, a prepare message, which has the same fields.
func (h *handshake) readHello() (hello *protocol.Hello, preparing bool, err error) {
	text, err := h.helloText()
	if err != nil {
		return nil, false, err
	}
	skimmed, err := h.payToSkim(text)
	if err != nil {
		return nil, false, err
	}
	// Decoded JSON can be many times its text, so a large hello is only skimmed until its token has been checked.
	var first struct {
		Type string
		protocol.Hello
	}
	var head helloHead
	large, input := len(text) > smallMessageBytes, &h.reader.input
	if large {
		err = h.server.decoder.hello(input, text, &head)
	} else {
		err = h.server.decoder.hello(input, text, &first)
		head = helloHead{first.Type, first.Token, first.Protocol, protocol.Count(len(first.Queries))}
	}
	preparing = head.Type == "prepare" && !h.hadOne
	if err := head.check(head.Type == "hello" || preparing, err); err != nil {
		return nil, false, err
	}
	if h.hadOne {
		err = h.renew(input.socket.ctx, head.Token, func(query.Values) {})
	} else if !h.authenticated() {
		if err = h.authenticate(head.Token, len(text)); err == nil {
			h.server.pools.skimming.borrow(-float64(skimmed))
		}
	}
	if h.hadOne = true; err != nil {
		return nil, false, err
	}
	if !h.reader.meter.payToRead(time.Duration(head.Queries) * sched.OpenPrice) {
		return nil, false, errGone
	}
	if large {
		if err := h.server.decoder.hello(input, text, &first); err != nil {
			return nil, false, protocol.Errorf(protocol.BadMessage, "hello message: %.200s", err)
		}
	}
	return &first.Hello, preparing, h.identify(input.socket.ctx, &first.Hello)
}

// helloHead is what is read of a hello before its token is trusted.
type helloHead struct {
	Type, Token string
	Protocol    int
	Queries     protocol.Count
}

// check takes the error of decoding, since a hello of another protocol may fail to decode and must be told why.
func (head *helloHead) check(isHello bool, err error) error {
	switch {
	case err == errGone:
		return err
	case isHello && head.Protocol != protocol.Version && (err == nil || head.Protocol != 0):
		return protocol.Errorf(protocol.OldProtocol, "this node speaks protocol %d", protocol.Version)
	case err != nil:
		return protocol.Errorf(protocol.BadMessage, "the first message must be a hello: %.200s", err)
	case !isHello:
		return protocol.Errorf(protocol.BadMessage, "the first message must be a hello")
	case head.Queries > maxQueries:
		return errTooManyQueries
	}
	return nil
}

// helloText takes the hello from the upgrade request if that had one, and otherwise waits for the next message.
func (h *handshake) helloText() ([]byte, error) {
	h.reader.input.deadline = time.Now().Add(h.server.cfg.patience.hello)
	if text := h.text; text != nil {
		h.text = nil
		return text, nil
	} else if h.earlyHello == "" {
		return h.reader.nextText(protocol.MaxHelloBytes)
	}
	text, err := h.earlyHello.Text()
	if h.earlyHello = ""; err != nil {
		return nil, protocol.Errorf(protocol.BadMessage, "the hello in the upgrade request cannot be read: %v", err)
	}
	h.server.counters.earlyHellos.Add(1)
	return text, h.reader.countText(text)
}

// lookForToken takes the start of a hello, and is given more of it for as long as that may yet have an early token.
func (h *handshake) lookForToken(text []byte, whole bool) error {
	token, cut := earlyToken(text)
	h.looked = whole || !cut
	if token != "" {
		return h.authenticate(token, len(text))
	} else if h.looked && h.server.pools.skimming.borrow(0) > 0 {
		return h.refuseSlowly()
	}
	return nil
}

// payToSkim charges the shared rate for a hello with no early token, and returns how many bytes that was for.
// A short hello costs less than its connection did.
func (h *handshake) payToSkim(text []byte) (skimmed int, err error) {
	if len(text) > messageUnit && !h.authenticated() && !h.looked {
		err = h.lookForToken(text, true)
	}
	switch pool := &h.server.pools.skimming; {
	case err != nil || len(text) <= messageUnit || h.authenticated():
		return 0, err
	case pool.borrow(0) > 0:
		return 0, h.refuseSlowly()
	default:
		pool.borrow(float64(len(text)))
		return len(text), nil
	}
}

// refuseSlowly waits before it refuses, so that an attacker who would try again at once needs a further connection.
func (h *handshake) refuseSlowly() error {
	pause(h.reader.input.socket.ctx, h.server.cfg.patience.unauthenticated/2)
	return errSkimmedEnough
}

// authenticate checks the token, and charges its user for so many bytes that came before the user was known.
func (h *handshake) authenticate(token string, bytes int) error {
	r := h.reader
	if err := h.accept(r.input.socket.ctx, token); err != nil {
		return err
	}
	if err := h.register(); err != nil {
		return err
	}
	r.handshake = nil
	h.server.connLimiter.MarkAuthenticated(tcpOf(r.input.socket.Conn.TCP()))
	switch {
	case !r.share.moveTo(&h.server.clientBytes, &r.meter.user.large):
		return errNoMemory()
	case !r.meter.payToRead(time.Duration(bytes) * sched.DecodePrice):
		return errGone
	}
	return nil
}

// earlyToken returns the token of a hello if it is among the first few fields, and none before it is nested.
// Otherwise it reports whether the text was too short to tell.
func earlyToken(text []byte) (token string, cut bool) {
	const fields = 8
	d := json.NewDecoder(bytes.NewReader(text[:min(len(text), earlyBytes)]))
	_, err := d.Token()
	for i := 0; i < fields && err == nil; i++ {
		var name, value any
		if name, err = d.Token(); err == nil {
			value, err = d.Token()
		}
		if _, nested := value.(json.Delim); nested {
			break
		} else if token, ok := value.(string); ok && name == "token" {
			return token, false
		}
	}
	return "", len(text) < earlyBytes && (err == io.EOF || err == io.ErrUnexpectedEOF)
}
