package gateway

import (
	"errors"
	"io"
	"os"
	"slices"
	"unicode/utf8"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/protocol"
)

// messageUnit is how many bytes of a frame count as one more message against the socket's rate.
const messageUnit = 8 << 10

// errGone ends a session whose client needs no reason, or cannot be given one.
var errGone = errors.New("the socket has closed")

// readText returns the next message, which counts against the session's share until that is released. It returns nil
// after a control frame that stood alone.
func (c *session) readText(limit int) ([]byte, error) {
	text := []byte{}
	for state := ws.StateServerSide; ; {
		header, err := ws.ReadHeader(&c.input)
		if err == nil {
			err = ws.CheckHeader(header, state)
		}
		switch {
		case err != nil:
			return nil, c.explain(err)
		case header.OpCode == ws.OpBinary:
			return nil, protocol.Errorf(protocol.BadMessage, "a client's messages are text frames")
		case header.OpCode.IsData() && header.Length > int64(limit-len(text)):
			return nil, protocol.Errorf(protocol.TooLarge, "this message may be %d bytes long", limit)
		case c.userRates == nil && !c.handshake.allows(header):
			return nil, protocol.Errorf(protocol.BadMessage, "too many short frames came before the token")
		case !c.throttle(messages, 1):
			return nil, errGone
		case header.OpCode.IsControl():
			if err := c.answerControl(header); err != nil || !state.Fragmented() {
				return nil, err
			}
			continue
		}
		if text, err = c.readPayload(text, header); err != nil {
			return nil, err
		}
		if header.Fin {
			return text, c.countText(text)
		}
		state = state.Set(ws.StateFragmented)
	}
}

func (c *session) countText(text []byte) error {
	c.server.counters.receivedMessages.Add(1)
	c.server.counters.receivedBytes.Add(int64(len(text)))
	if !utf8.Valid(text) {
		return protocol.Errorf(protocol.BadMessage, "a message must be UTF-8")
	}
	return nil
}

// readPayload takes memory as the bytes come, not as the header promises them.
func (c *session) readPayload(text []byte, header ws.Header) ([]byte, error) {
	start := len(text)
	for end := start + int(header.Length); len(text) < end; {
		n := min(end-len(text), max(len(text), messageUnit))
		if !c.share.grow(n) {
			return nil, errNoMemory()
		}
		text = slices.Grow(text, n)[:len(text)+n]
		if _, err := io.ReadFull(&c.input, text[len(text)-n:]); err != nil {
			return nil, c.explain(err)
		}
		ws.Cipher(text[len(text)-n:], header.Mask, len(text)-n-start)
		if len(text) >= messageUnit && !c.handshake.looked {
			if err := c.lookForToken(text, false); err != nil {
				return nil, err
			}
		}
	}
	return text, nil
}

func (c *session) answerControl(header ws.Header) error {
	payload := make([]byte, header.Length)
	if _, err := io.ReadFull(&c.input, payload); err != nil {
		return c.explain(err)
	}
	switch header.OpCode {
	case ws.OpClose:
		return errGone
	case ws.OpPing:
		ws.Cipher(payload, header.Mask, 0)
		c.socket.send(ws.OpPong, payload, prompt)
	}
	return nil
}

// explain turns a failure to read into what the client is told.
func (c *session) explain(err error) error {
	switch {
	case errors.Is(c.input.err, os.ErrDeadlineExceeded):
		return protocol.Errorf(protocol.Slow, "the client took too long to send a message")
	case c.input.err != nil:
		return errGone
	}
	return protocol.Errorf(protocol.BadMessage, "not a WebSocket frame: %v", err)
}

// nextText waits for the next message, past any control frames.
func (c *session) nextText(limit int) (text []byte, err error) {
	for text == nil && err == nil {
		text, err = c.readText(limit)
	}
	return text, err
}

// parse takes large messages one at a time, for the reason that decode does.
func (s *Server) parse(text []byte) (protocol.Message, error) {
	if len(text) > messageUnit {
		s.largeMessage.Lock()
		defer s.largeMessage.Unlock()
	}
	m, err := protocol.Unmarshal(text)
	if err != nil {
		return nil, protocol.Errorf(protocol.BadMessage, "%.200s", err)
	}
	return m, nil
}
