package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"
)

// The first half of a frame would be a bad patch, and cost the client all its rows.
func TestASocketThatEndsInsideAFrameBringsNothingOfIt(t *testing.T) {
	// These lengths end where a read of the payload begins.
	for _, length := range []int{0, 512} {
		type connKey struct{}
		node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			conn, err := websocket.Accept(w, r, nil)
			if err != nil {
				return
			}
			defer conn.CloseNow()
			if _, _, err := conn.Read(context.Background()); err == nil {
				header := []byte{0x82, 126, 16, 0} // a binary frame of 4,096 bytes
				_, _ = r.Context().Value(connKey{}).(net.Conn).Write(append(header, make([]byte, length)...))
			}
		}))
		node.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) }
		node.Start()
		t.Cleanup(node.Close)
		reasons := make(chan error, 1)
		start(t, Options{Addrs: []string{node.URL}, Observer: Observer{Disconnected: func(_ string, reason error) {
			select {
			case reasons <- reason:
			default:
			}
		}}})
		if reason := <-reasons; !errors.Is(reason, io.ErrUnexpectedEOF) {
			t.Errorf("after %d bytes of a frame, the socket ended with: %v", length, reason)
		}
	}
}
