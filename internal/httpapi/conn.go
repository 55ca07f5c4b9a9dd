package httpapi

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/protocol"
)

// conn is a client's end of a session. One goroutine reads it.
type conn struct {
	gateway.Pipe
	input *bufio.Reader
}

func (s *Server) connect(r *http.Request) (*conn, error) {
	pipe, err := s.gateway.ConnectIdentified(r)
	if err != nil {
		return nil, protocol.Errorf(protocol.Overloaded, "%v", err)
	}
	return &conn{pipe, bufio.NewReaderSize(pipe, 512)}, nil
}

// send does not wait, since the gateway may close a session without reading, and must then be read. So it may be called
// again only once the message has been answered.
func (c *conn) send(m protocol.Message, mostBytes int) error {
	text, err := protocol.Marshal(m)
	if err != nil {
		return badRequest("%v", err)
	}
	return c.sendText(mostBytes, text)
}

// sendText is send for a message that has been encoded, in some parts.
func (c *conn) sendText(mostBytes int, parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length > mostBytes {
		return errTooLarge
	}
	var header bytes.Buffer
	// The mask is all zeroes.
	_ = ws.WriteHeader(&header, ws.Header{Fin: true, OpCode: ws.OpText, Masked: true, Length: int64(length)})
	go c.Write(slices.Concat(append([][]byte{header.Bytes()}, parts...)...))
	return nil
}

// next returns a patch or a message, and an error's message as the error. It first tells room how long a patch is.
func (c *conn) next(room func(bytes int) error) (frame []byte, m protocol.Message, err error) {
	header, err := ws.ReadHeader(c.input)
	if err != nil || header.OpCode == ws.OpClose {
		return nil, nil, errClosed
	}
	if header.OpCode == ws.OpBinary {
		if err := room(int(header.Length)); err != nil {
			return nil, nil, err
		}
	}
	frame = make([]byte, header.Length)
	if _, err := io.ReadFull(c.input, frame); err != nil {
		return nil, nil, errClosed
	} else if header.OpCode == ws.OpBinary {
		return frame, nil, nil
	}
	m, err = protocol.Unmarshal(frame)
	if reason, ok := m.(*protocol.Error); ok {
		return nil, nil, reason
	}
	return frame, m, err
}

// position names a moment of the database, as "EPOCH~LINE:VERSION". A read can wait for it, and a write can rest on it.
type position struct {
	epoch, basis string
	version      uint64
}

func positionAt(line string, at protocol.Position) position {
	return position{at.Epoch, protocol.Basis(line, at), at.Version}
}

func (p position) isBefore(other position) bool {
	return p.epoch == other.epoch && p.version < other.version
}

func (p position) String() string { return p.epoch + "~" + p.basis }

func parsePosition(text string) (p position, err error) {
	p.epoch, p.basis, _ = strings.Cut(strings.TrimSpace(text), "~")
	var ok bool
	if _, p.version, ok = protocol.SplitBasis(p.basis); text != "" && (!ok || p.epoch == "") {
		return p, badRequest("%.80q is not the position of an earlier answer", text)
	}
	return p, nil
}
