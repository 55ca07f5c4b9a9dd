package gateway

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/levada-sync/levada/protocol"
)

// peer is a client that does exactly what a test says, frame by frame.
type peer struct {
	t testing.TB
	net.Conn
}

func dialSync(address string, secure *tls.Config) (net.Conn, error) {
	url := "ws://" + address + "/sync"
	if secure != nil {
		url = "wss://" + address + "/sync"
	}
	conn, early, _, err := ws.Dialer{Timeout: longWait, TLSConfig: secure}.Dial(context.Background(), url)
	if early != nil {
		return spokeFirst{conn, early}, err
	}
	return conn, err
}

// spokeFirst is a connection whose first frames came with the handshake.
type spokeFirst struct {
	net.Conn
	reader io.Reader
}

func (c spokeFirst) Read(p []byte) (int, error) { return c.reader.Read(p) }

// connection opens a connection to the node, over TLS if the node has that.
func (r *rig) connection() net.Conn {
	r.t.Helper()
	conn, err := r.dialTCP()
	must(r.t, err)
	must(r.t, conn.SetDeadline(time.Now().Add(longWait)))
	r.t.Cleanup(func() { conn.Close() })
	if r.cfg.TLS != nil {
		return tls.Client(conn, &tls.Config{RootCAs: r.cfg.TLS.RootCAs, ServerName: "127.0.0.1"})
	}
	return conn
}

func (r *rig) dial() *peer {
	r.t.Helper()
	p, _ := r.dialWith()
	return p
}

func masked(frame ws.Frame) []byte { return ws.MustCompileFrame(ws.MaskFrame(frame)) }

func frameOf(m protocol.Message) []byte {
	text, err := protocol.Marshal(m)
	if err != nil {
		panic(err)
	}
	return masked(ws.NewTextFrame(text))
}

func (p *peer) sendBytes(bytes []byte) {
	p.t.Helper()
	_, err := p.Write(bytes)
	must(p.t, err)
}

func (p *peer) send(m protocol.Message) { p.sendBytes(frameOf(m)) }

func (p *peer) sendText(text string) { must(p.t, wsutil.WriteClientText(p, []byte(text))) }

func (p *peer) frame() ws.Frame {
	p.t.Helper()
	frame, err := readFrame(p)
	must(p.t, err)
	return frame
}

func readFrame(from io.Reader) (frame ws.Frame, err error) {
	if frame.Header, err = ws.ReadHeader(from); err == nil {
		frame.Payload = make([]byte, frame.Header.Length)
		_, err = io.ReadFull(from, frame.Payload)
	}
	return frame, err
}

func (p *peer) message() protocol.Message {
	p.t.Helper()
	m, err := protocol.Unmarshal(p.frame().Payload)
	must(p.t, err)
	return m
}

func expect[M protocol.Message](p *peer) M {
	p.t.Helper()
	m := p.message()
	want, ok := m.(M)
	if !ok {
		p.t.Fatalf("got %T %+v, want %T", m, m, want)
	}
	return want
}

// expectError skips to the last message, and checks that a clean end follows it.
func (p *peer) expectError(code protocol.Code) *protocol.Error {
	p.t.Helper()
	for {
		reason, ok := p.message().(*protocol.Error)
		if !ok {
			continue
		}
		if reason.Code != code {
			p.t.Fatalf("got %v, want %s", reason, code)
		}
		if op := p.frame().Header.OpCode; op != ws.OpClose {
			p.t.Fatalf("after the error came a frame of kind %d", op)
		}
		if rest, err := io.ReadAll(p); len(rest) > 0 || err != nil {
			p.t.Fatalf("after the close frame came %q, %v", rest, err)
		}
		p.Close()
		return reason
	}
}
