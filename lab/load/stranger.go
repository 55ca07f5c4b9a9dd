package load

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/protocol"
)

// junkHello returns the frame of a hello that is slow to decode, and whose forged token comes only at its end.
func junkHello(bytes int) func() []byte {
	return sync.OnceValue(func() []byte {
		const query = `{"id":1,"params":{"a":1}},`
		text := fmt.Sprintf(`{"type":"hello","protocol":%d,"queries":[%s{}],"padding":[%s0],"token":"a.b.c"}`,
			protocol.Version, strings.Repeat(query, min(bytes/len(query), 1000)), strings.Repeat("0,", bytes/2-13_000))
		return ws.MustCompileFrame(ws.MaskFrameInPlace(ws.NewTextFrame([]byte(text))))
	})
}

var smallJunk, largeJunk = junkHello(30 << 10), junkHello(2 << 20)

// knock needs no token. Its hellos are as large as a node reads without question, and some are far larger.
func knock(ctx context.Context, u *user) {
	a := &attacker{user: u, addr: pick(u.crowd.plan.Nodes)}
	go a.keepKnocking(ctx, largeJunk(), time.Second)
	a.keepKnocking(ctx, smallJunk(), 50*time.Millisecond)
}

func (a *attacker) keepKnocking(ctx context.Context, hello []byte, gap time.Duration) {
	for measure.Sleep(ctx, gap) {
		brief, cancel := context.WithCancel(ctx)
		if s := a.dial(brief); s != nil {
			_, _ = s.Conn.Write(hello) // the node may hang up first
			for s.Receive(func([]byte, bool) error { return nil }) == nil {
			}
			a.user.crowd.tally.Event(knocked)
		}
		cancel()
	}
}
