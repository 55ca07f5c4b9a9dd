package write

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// swallowingConn loses the first statement after the login, unless another connection has lost its own.
type swallowingConn struct {
	net.Conn
	lost *atomic.Bool
}

func (c swallowingConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("SET search_path")) && c.lost.CompareAndSwap(false, true) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestAConnectionThatGoesSilentAfterItsLoginIsGivenUp(t *testing.T) {
	f := newFixture(t)
	config, err := parseURL(f.url)
	if err != nil {
		t.Fatal(err)
	}
	var lost atomic.Bool
	p, dial := &pool{config: &config.Config, history: func() uint64 { return 0 }}, config.DialFunc
	p.logins.turns = make(semaphore, 1)
	p.config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return swallowingConn{conn, &lost}, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for !lost.Load() && ctx.Err() == nil { // a starved machine may time out before the login
		if c, err := p.ready(ctx, nil, nil); err == nil {
			c.close()
		}
	}
	if ctx.Err() != nil {
		t.Fatal("it waited for as long as its caller would")
	}
}
