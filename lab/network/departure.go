package network

import (
	"bytes"
	"io"

	"github.com/gobwas/ws"
)

// Departures finds the messages in what a client writes to a WebSocket, however its writes divide them.
type Departures struct {
	upgraded bool
	pending  []byte // of the request, or of a frame
	message  []byte // its earlier frames
}

// Take returns the messages that these bytes complete.
func (d *Departures) Take(written []byte) (messages [][]byte) {
	d.pending = append(d.pending, written...)
	if !d.upgraded {
		var rest []byte
		if _, rest, d.upgraded = bytes.Cut(d.pending, []byte("\r\n\r\n")); !d.upgraded {
			return nil
		}
		d.pending = rest
	}
	for {
		reader := bytes.NewReader(d.pending)
		header, err := ws.ReadHeader(reader)
		if err != nil || int64(reader.Len()) < header.Length {
			return messages
		}
		payload := make([]byte, header.Length)
		_, _ = io.ReadFull(reader, payload) // it has that many
		d.pending = d.pending[len(d.pending)-reader.Len():]
		if header.OpCode.IsControl() {
			continue
		}
		ws.Cipher(payload, header.Mask, 0)
		d.message = append(d.message, payload...)
		if header.Fin {
			messages, d.message = append(messages, d.message), nil
		}
	}
}

// Midway reports whether a message has been begun and not finished.
func (d *Departures) Midway() bool { return len(d.pending)+len(d.message) > 0 }
