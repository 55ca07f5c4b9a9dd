package e2e

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func entriesMatching(limit int) string {
	return fmt.Sprintf(`{"from": "entry", "where": {"and": [["owner", "=", {"auth": "sub"}], ["body", "ilike", {"param": "s"}]]},
		"order": [["id", "desc"]], "limit": %d}`, limit)
}

// helloThatNeverReads sends pings in the middle of its hello, and reads no pong. So its socket is blocked before its first patch.
func (w *world) helloThatNeverReads(person int) {
	dialer := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { // so that the kernel buffers little
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 88)
		})
	}}
	conn, _, _, err := ws.Dialer{NetDial: dialer.DialContext}.Dial(w.ctx(), "ws://"+w.Nodes[0].Addr+"/sync")
	w.must(err)
	w.Cleanup(func() { conn.Close() })
	frame := func(op ws.OpCode, last bool, text string) []byte {
		return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(op, last, []byte(text))))
	}
	frames := frame(ws.OpText, false, strings.TrimSuffix(hello(person, ""), "}")+strings.Repeat(" ", 9000))
	for range 850 {
		frames = append(frames, frame(ws.OpPing, true, strings.Repeat("p", 125))...)
	}
	go conn.Write(append(frames, frame(ws.OpContinuation, true, "}")...))
}

// One account has costly searches of its own rows waiting. Another 33 accounts each have a socket that does not read.
// Another user must be served before those sockets time out, which would free their turns too.
func TestBlockedSocketsKeepNoTurnToLoad(t *testing.T) {
	const blocked = 33
	a := privateEntries
	a.config = strings.Replace(a.config, `"queries": {`, `"queries": {"search": `+entriesMatching(50)+`, `, 1)
	a.ddl += "INSERT INTO entry SELECT n, 667, 0, repeat('a', 100000) FROM generate_series(1000, 1049) n"
	w := start(t, a, devcluster.Options{})
	var queries []string
	for i := range 500 {
		queries = append(queries, fmt.Sprintf(`{"id": %d, "query": %s, "params": {"s": "%%%s#_%d"}}`,
			i, entriesMatching(1+i/10), strings.Repeat("_", 200), i%10))
	}
	node := w.Nodes[0]
	w.dial().send(hello(667, `, "queries": [`+strings.Join(queries, ",")+`]`))
	w.until("the searches wait", func() bool { return w.stat("groups", node) == 1 && w.stat("clients_loading", node) == 0 })
	for i := range blocked {
		w.helloThatNeverReads(1000 + i)
	}
	w.until("all the blocked sockets have had a turn", func() bool { return w.stat("groups", node) > blocked })
	_, err := w.connect(1, client.Options{}).open(ownEntries, nil).Complete(w.ctx())
	if w.must(err); w.stat("closed_slow", node) > 0 {
		t.Error("an honest user's first load of an empty list waited for the blocked sockets to time out")
	}
}
