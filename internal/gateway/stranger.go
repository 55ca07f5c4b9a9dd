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

	// A stranger may send so many frames that are shorter than this, such as pings.
	shortFrames     = 64
	shortFrameBytes = 1 << 10
)

var errSkimmedEnough = overloaded(fullRetry, "this node is reading many hellos with no good token; "+
	"to be spared the wait, send the token before any list or object")

// greeting is the account of a hello. A long one costs the node little until its token has been checked, if that comes
// early. Those whose token comes late or never share a pool, which only the bad ones use up.
type greeting struct {
	looked  bool // for an early token
	frames  uint8
	charged int32 // bytes, to the user
	skimmed int32 // bytes, to the strangers' pool
}

func (g *greeting) allows(frame ws.Header) bool {
	if frame.Length < shortFrameBytes {
		g.frames++
	}
	return g.frames <= shortFrames
}

// lookForToken takes the start of a hello, and is given more of it for as long as that may yet hold an early token.
func (c *session) lookForToken(text []byte, whole bool) error {
	token, cut := earlyToken(text)
	c.greeting.looked = whole || !cut
	if token != "" {
		return c.authenticate(token, len(text))
	} else if c.greeting.looked && c.server.skimmed.charge(0, false) > 0 {
		return c.keepWaiting()
	}
	return nil
}

// keepWaiting is slow to say no, so that whoever would try again at once needs a further connection for that.
func (c *session) keepWaiting() error {
	c.input.rest(c.server.cfg.patience.stranger / 2)
	return errSkimmedEnough
}

// payForHello comes before any of it is decoded. A short one costs less than its connection did.
func (c *session) payForHello(text []byte) error {
	if len(text) <= messageUnit {
		c.greeting.looked = true
		return nil
	}
	if !c.greeting.looked {
		if err := c.lookForToken(text, true); err != nil {
			return err
		}
	}
	if c.userRates != nil {
		return c.chargeHello(len(text))
	}
	if c.server.skimmed.charge(len(text), false) > 0 {
		return c.keepWaiting()
	}
	c.greeting.skimmed = int32(len(text))
	return nil
}

// chargeHello charges the user for what is new of a hello that is now known to be this long.
func (c *session) chargeHello(length int) error {
	more := length - int(c.greeting.charged)
	if more == 0 {
		return nil
	}
	c.greeting.charged = int32(length)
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
