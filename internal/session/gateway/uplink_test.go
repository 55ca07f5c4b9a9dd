package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestLongMessagesGetThroughASlowUplinkWhileTheyKeepComing(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p := r.dial()
		must(t, p.SetDeadline(time.Now().Add(time.Hour)))
		at64Kbits := func(frame []byte) {
			for part := range slices.Chunk(frame, 8000) {
				p.sendBytes(part)
				time.Sleep(time.Second)
			}
		}
		at64Kbits(frameOf(helloOfSize(1, 400<<10)))
		expect[*protocol.Welcome](p)
		g := receive(t, r.joins)
		g.Loaded()
		long := textFrame(`{"type": "close", "pad": "` + strings.Repeat("x", 900<<10) + `"}`)
		at64Kbits(long)
		g.awaitCalls(t, 1)

		at64Kbits(long[:400<<10])
		if took := elapsed(func() { <-g.left }); took > 10*time.Second {
			t.Errorf("a message that stopped coming was awaited for %v", took)
		}
	})
}
