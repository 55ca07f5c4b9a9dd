package write

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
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

func TestAConnectionThatGoesSilentAfterItsLoginIsPassedOver(t *testing.T) {
	f := newFixture(t)
	var lost atomic.Bool
	p := f.node(Config{}).pool
	dial := p.config.DialFunc
	p.config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return swallowingConn{conn, &lost}, err
	}
	f.until("a connection is made after the silent one", func() bool {
		c, err := p.ready(t.Context(), nil, nil)
		if err == nil {
			c.close()
		}
		return err == nil && lost.Load()
	})
}
