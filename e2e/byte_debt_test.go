package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// For 15 s one user answers need_content with long messages, and hangs up. Then it goes away for good.
func TestOneUsersByteDebtIsItsOwn(t *testing.T) {
	t.Parallel()
	const attack = 15 * time.Second
	w := start(t, privateEntries, devcluster.Options{})
	// Each saves three entries of 400 KB, and then stars one.
	upload := func(u *user) (took time.Duration) {
		for i := range 3 {
			row := client.Values{"id": 10*u.person + i, "owner": u.person, "body": strings.Repeat("x", 400_000)}
			took += u.saveOnIdleMachine(client.Insert("entry", row))
		}
		return took + u.saveOnIdleMachine(client.Update("entry", client.Values{"id": 10 * u.person, "stars": 5}))
	}
	before, after := w.connect(1, client.Options{}), w.connect(2, client.Options{})
	before.complete(ownEntries, nil)
	after.complete(ownEntries, nil)
	t.Logf("before the attack, four honest writes of 1.2 MB together are saved in %v", upload(before))

	ctx, stop := context.WithTimeout(t.Context(), attack)
	defer stop()
	have := []byte(`{"type":"have","content":"` + strings.Repeat("A", 15<<20) + `"}`)
	var running sync.WaitGroup
	var asked atomic.Int64
	for range 4 {
		running.Go(func() {
			for ctx.Err() == nil {
				conn, _, err := websocket.Dial(ctx, "ws://"+w.Nodes[0].Addr+"/sync", nil)
				if err != nil {
					continue
				}
				_ = conn.Write(ctx, websocket.MessageText, []byte(hello(attackerID, `, "held": {"digest": 1}`)))
				for range 2 { // welcome and need_content
					if _, text, _ := conn.Read(ctx); bytes.Contains(text, []byte("need_content")) {
						asked.Add(1)
					}
				}
				_ = conn.Write(ctx, websocket.MessageText, have)
				time.Sleep(300 * time.Millisecond)
				conn.CloseNow()
			}
		})
	}
	running.Wait()
	t.Logf("the attack is over; the node has asked for %d messages, and read %d MiB", asked.Load(), w.stat("received_bytes")>>20)
	time.Sleep(5 * time.Second)

	// A third user comes back with a replica of 300,000 rows, which makes a hello of 1.7 MB.
	fingerprints := make([]uint64, 300_000)
	for i := range fingerprints {
		fingerprints[i] = rand.Uint64()
	}
	content, _ := json.Marshal(protocol.NewContent(fingerprints, false))
	returning := w.dial()
	returning.send(hello(3, `, "content": `+string(content)))
	if refusal, ok := returning.next().(*protocol.Error); ok {
		t.Errorf("an honest user's first hello was refused, and told to wait %d s: %v", refusal.RetryMS/1000, refusal)
	}
	if took := upload(after); took > 5*time.Second {
		t.Errorf("5 s after the attacker had gone, four honest writes took %v; the client's sockets ended with %s",
			took, after.closed())
	}
}
