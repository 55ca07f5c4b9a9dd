package gateway

import (
	"io"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/session/admit"
)

func TestARequestEndsLikeASocketIfItsClientStopsAcknowledging(t *testing.T) {
	r, timeouts := newRig(t), make(chan int, 1)
	r.Handle("GET /stream", http.HandlerFunc(func(_ http.ResponseWriter, q *http.Request) {
		raw, _ := q.Context().Value(connKey{}).(*admit.Conn).SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			ms, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			timeouts <- ms
		})
	}))
	_, err := io.WriteString(r.connection(), "GET /stream HTTP/1.1\r\nHost: node\r\n\r\n")
	must(t, err)
	if ms := receive(t, timeouts); ms != 30_000 {
		t.Errorf("the kernel waits %d ms for an acknowledgement", ms)
	}
}
