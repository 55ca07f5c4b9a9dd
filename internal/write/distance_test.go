package write

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// narrow is a connection that loses nothing, but takes a while for each 16 KiB, or less, that it is given.
type narrow struct {
	net.Conn
	sending *io.PipeWriter
}

func (c narrow) Write(bytes []byte) (int, error) { return c.sending.Write(bytes) }
func (c narrow) Close() error                    { c.sending.Close(); return c.Conn.Close() }

// poolBehind returns a watched pool whose connections are narrow.
func (f *fixture) poolBehind(delay time.Duration) *pool {
	w := f.node(Config{})
	dial := w.pool.config.DialFunc
	w.pool.config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		sent, sending := io.Pipe()
		go func() {
			defer sent.Close()
			for buffer := make([]byte, 16<<10); ; {
				n, err := sent.Read(buffer)
				time.Sleep(delay)
				if _, failed := conn.Write(buffer[:n]); err != nil || failed != nil {
					return
				}
			}
		}()
		return narrow{conn, sending}, nil
	}
	go w.Run(f.Context())
	return w.pool
}

func TestManyNewStatementsTakeFewRoundTrips(t *testing.T) {
	p := newFixture(t).node(Config{}).pool
	var a attempt
	for i := range 150 {
		a.statements = append(a.statements, statement{sql: fmt.Sprint("SELECT ", i)})
	}
	if r := p.run(t.Context(), a); r.err != nil || r.verdict != "149" || p.roundTrips.Load() > 10 {
		t.Errorf("got %+v after %d round trips", r, p.roundTrips.Load())
	}
}

func TestALongWriteOnASlowLinkIsGivenMoreTimeUntilItArrives(t *testing.T) {
	f := newFixture(t, "ALTER TABLE doc ALTER title TYPE text; ALTER TABLE doc DROP CONSTRAINT doc_team_title_key")
	w := newWriter(Config{Log: f.node(Config{}).log}, f.poolBehind(100*time.Millisecond))
	q, _ := f.open(w, "c")
	q.Submit(ops(1, `{"update": "doc", "row": {"id": 1, "title": "`+strings.Repeat("x", 40*16<<10)+`"}}`), personOne)
	f.untilLast("c", "1")
	f.want(ledgered, "1 []")
}
