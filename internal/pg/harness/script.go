package harness

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/pg"
)

// Cue is what a script does with a message of the stream.
type Cue int

const (
	Pass       Cue = iota
	Cut            // the connection ends before the message
	FallSilent     // neither the message nor anything later arrives, and the connection stays open
	Garble         // the message loses its last byte
)

// Script lets a test choose the very message at which a real stream fails, in place of a signal at a hopeful moment. From the
// next Tail on, cue is called with each message of pgoutput, on the goroutine that reads the stream.
func (f *Fixture) Script(cue func(message []byte) Cue) {
	f.DB.Config.DialFunc = pg.Watching(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &scriptedConn{Conn: conn, from: bufio.NewReader(conn), cue: cue}, nil
	})
}

// scriptedConn is an ordinary connection until it starts to stream.
type scriptedConn struct {
	net.Conn
	from      *bufio.Reader
	cue       func([]byte) Cue
	streaming atomic.Bool

	reading  sync.Mutex   // the driver drains a connection that it closes, while its background read may go on
	arriving bytes.Buffer // the start of a message, which a deadline may have interrupted
	passing  []byte       // what is left of the last whole one
	silent   bool
	cut      bool
}

func (c *scriptedConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("START_REPLICATION")) {
		c.streaming.Store(true)
	}
	return c.Conn.Write(data)
}

func (c *scriptedConn) Read(into []byte) (int, error) {
	const frameHeader, walHeader = 1 + 4, 1 + 3*8
	c.reading.Lock()
	defer c.reading.Unlock()
	if !c.streaming.Load() {
		if _, err := c.from.Peek(1); err != nil { // the driver may begin this read before it asks for the stream
			return 0, err
		} else if !c.streaming.Load() {
			return c.from.Read(into)
		}
	}
	for len(c.passing) == 0 {
		if c.cut { // only reads fail, so that the stream ends with one error
			return 0, io.ErrUnexpectedEOF
		}
		if err := c.gather(frameHeader); err != nil {
			return 0, err
		}
		if err := c.gather(1 + int(binary.BigEndian.Uint32(c.arriving.Bytes()[1:]))); err != nil {
			return 0, err
		}
		frame, cue := c.arriving.Next(c.arriving.Len()), Pass
		if frame[0] == 'd' && frame[frameHeader] == 'w' && !c.silent {
			cue = c.cue(frame[frameHeader+walHeader:])
		}
		switch cue {
		case Cut:
			c.cut = true
			continue
		case FallSilent:
			c.silent = true
		case Garble:
			frame = frame[:len(frame)-1]
			binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-1))
		}
		if !c.silent {
			c.passing = frame
		}
	}
	n := copy(into, c.passing)
	c.passing = c.passing[n:]
	return n, nil
}

// gather reads until so many bytes of a message have arrived.
func (c *scriptedConn) gather(size int) error {
	_, err := io.CopyN(&c.arriving, c.from, int64(max(0, size-c.arriving.Len())))
	return err
}
