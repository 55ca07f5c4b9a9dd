package gateway

import (
	"bytes"
	"encoding/json"
	"io"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/auth"
)

const (
	// A token is looked for in so much of the start of a hello.
	earlyBytes = auth.MaxTokenBytes + 4<<10

	// Before its token, a client may send at most shortFrames frames that are shorter than shortFrameBytes, such as
	// pings.
	shortFrames     = 64
	shortFrameBytes = 1 << 10
)

var errSkimmedEnough = overloaded(fullRetry, "this node is reading many hellos with no good token; "+
	"to be spared the wait, send the token before any list or object")

// handshake bounds what a hello can cost the node before its token has been checked.
//
// A hello may be 16 MiB long, and anybody can send one. So the node looks for the token in the first few kilobytes, and
// if it finds a good one, charges the rest to that user. A hello whose token comes late, or never, must be decoded
// whole. Those hellos share one rate limit, and one that turns out to be good is refunded, so only bad ones use it up.
type handshake struct {
	looked  bool // the search for an early token is over
	frames  uint8
	charged int32 // bytes that have been charged to the user
	skimmed int32 // bytes that have been charged to the shared rate limit
}

func (g *handshake) allows(frame ws.Header) bool {
	if frame.Length < shortFrameBytes {
		g.frames++
	}
	return g.frames <= shortFrames
}

// lookForToken takes the start of a hello, and is given more of it for as long as that may yet hold an early token.
func (c *session) lookForToken(text []byte, whole bool) error {
	token, cut := earlyToken(text)
	c.handshake.looked = whole || !cut
	if token != "" {
		return c.authenticate(token, len(text))
	} else if c.handshake.looked && c.server.skimmed.charge(0, false) > 0 {
		return c.refuseSlowly()
	}
	return nil
}

// refuseSlowly waits before it refuses, so that an attacker who would try again at once needs a further connection.
func (c *session) refuseSlowly() error {
	c.input.rest(c.server.cfg.patience.unauthenticated / 2)
	return errSkimmedEnough
}

// payForHello comes before any of it is decoded. A short one costs less than its connection did.
func (c *session) payForHello(text []byte) error {
	if len(text) <= messageUnit {
		c.handshake.looked = true
		return nil
	}
	if !c.handshake.looked {
		if err := c.lookForToken(text, true); err != nil {
			return err
		}
	}
	if c.userRates != nil {
		return c.chargeHello(len(text))
	}
	if c.server.skimmed.charge(len(text), false) > 0 {
		return c.refuseSlowly()
	}
	c.handshake.skimmed = int32(len(text))
	return nil
}

// chargeHello charges the user for what is new of a hello that is now known to be this long.
func (c *session) chargeHello(length int) error {
	more := length - int(c.handshake.charged)
	if more == 0 {
		return nil
	}
	c.handshake.charged = int32(length)
	if wait := c.chargeBytes(more, false); wait > 0 {
		return overloaded(max(wait, fullRetry), "this user has sent more than its share of what the node can read")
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
