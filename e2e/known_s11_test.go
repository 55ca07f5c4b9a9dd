//go:build knownbugs

package e2e

import (
	"context"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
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
func TestBlockedSocketsKeepNoTurnToLoad(t *testing.T) {
	for _, c := range []struct {
		name          string
		costly, stuck bool
	}{{"only costly searches", true, false}, {"only stuck sockets", false, true}, {"both", true, true}} {
		t.Run(c.name, func(t *testing.T) {
			a := privateEntries
			a.config = strings.Replace(a.config, `"queries": {`, `"queries": {"search": `+entriesMatching(50)+`, `, 1)
			a.ddl += "INSERT INTO entry SELECT n, 667, 0, repeat('a', 100000) FROM generate_series(1000, 1049) n"
			w := start(t, a, devcluster.Options{})
			if c.costly {
				var queries []string
				for i := range 500 {
					queries = append(queries, fmt.Sprintf(`{"id": %d, "query": %s, "params": {"s": "%%%s#_%d"}}`,
						i, entriesMatching(1+i/10), strings.Repeat("_", 200), i%10))
				}
				w.dial().send(hello(667, `, "queries": [`+strings.Join(queries, ",")+`]`))
				time.Sleep(time.Second)
			}
			for i := 0; c.stuck && i < 33; i++ {
				w.helloThatNeverReads(1000 + i)
			}
			worst := time.Duration(0)
			for person, end := 1, time.Now().Add(12*time.Second); time.Now().Before(end); person++ {
				ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
				began := time.Now()
				_, _ = w.connect(person, client.Options{}).open(ownEntries, nil).Complete(ctx)
				worst = max(worst, time.Since(began).Round(time.Millisecond))
				cancel()
				time.Sleep(500 * time.Millisecond)
			}
			if t.Logf("the slowest first load of an honest user took %v", worst); worst > 4*time.Second {
				t.Errorf("an honest user's first load of an empty list took %v", worst)
			}
		})
	}
}
