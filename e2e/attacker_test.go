//lint:file-ignore U1000 Some of these serve only the tests of open bugs, which are behind a build tag.

package e2e

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/protocol"
)

// privateEntries is an app as the guide would have it: declared queries, a list of columns for each verb, and default settings.
// Each user reads and writes only their own entries.
var privateEntries = app{
	ddl: `
CREATE TABLE entry (id int8 PRIMARY KEY, owner int8 NOT NULL, stars int NOT NULL DEFAULT 0, body text);
CREATE INDEX ON entry (owner, id);`,
	config: `{
"tables": {"entry": {}},
"rules": {"entry": {"read": ["owner", "=", {"auth": "sub"}], "write": ["owner", "=", {"auth": "sub"}],
  "insert": {"columns": ["owner", "body"]}, "update": {"columns": ["stars", "body"]}}},
"queries": {"mine": ` + ownEntries + `}}`,
}

const (
	ownEntries = `{"from": "entry", "where": ["owner", "=", {"auth": "sub"}], "order": [["id", "desc"]], "limit": 50}`
	attackerID = 666
)

// attackerSocket is a socket of the user attackerID. It reads whatever it is sent, and tells how far its writes are settled.
type attackerSocket struct {
	conn    *websocket.Conn
	ctx     context.Context
	settled chan uint64
}

func (w *world) attackerSocket(ctx context.Context) *attackerSocket {
	return w.socketOf(ctx, attackerID)
}

func (w *world) socketOf(ctx context.Context, person int) *attackerSocket {
	s, _ := w.greeted(person)
	h := &attackerSocket{conn: s.conn, ctx: ctx, settled: make(chan uint64, 1<<16)}
	go func() {
		defer close(h.settled)
		for {
			kind, frame, err := h.conn.Read(w.Context())
			if err != nil {
				return
			}
			if p := new(protocol.Patch); kind == websocket.MessageBinary && p.Decode(frame) == nil && p.Ledger != nil {
				h.settled <- p.Ledger.Last
			}
		}
	}()
	return h
}

func (h *attackerSocket) write(id uint64, ops []string) error {
	text := fmt.Sprintf(`{"type":"write","id":%d,"settled":%d,"ops":[%s]}`, id, id-1, strings.Join(ops, ","))
	return h.conn.Write(h.ctx, websocket.MessageText, []byte(text))
}

// timeOnIdleMachine returns about how long it would take until done is closed, on a machine with nothing else to do.
// Its clock runs only while this goroutine has a core, and while Postgres and the nodes answer, so other load
// does not make it long.
func (w *world) timeOnIdleMachine(done <-chan struct{}) (took time.Duration) {
	const longestStep, probeEvery = time.Millisecond, 50 * time.Millisecond
	began := time.Now()
	for time.Since(began) < patience {
		for last, until := time.Now(), took+probeEvery; took < until; {
			select {
			case <-done:
				return took
			default:
			}
			now := time.Now()
			took, last = took+min(now.Sub(last), longestStep), now
		}
		w.value("SELECT 1")
		w.stat("connections")
	}
	w.Fatalf("gave up waiting after %v", patience)
	return took
}

// saveOnIdleMachine saves a write, and returns how long that took by timeOnIdleMachine.
func (u *user) saveOnIdleMachine(ops ...client.Op) time.Duration {
	write, ctx, done := u.write(ops...), u.world.ctx(), make(chan struct{})
	var err error
	go func() {
		defer close(done)
		err = write.Wait(ctx)
	}()
	took := u.world.timeOnIdleMachine(done)
	u.world.must(err)
	return took.Round(time.Millisecond)
}

// nodeStatusMiB returns a figure of the node's /proc/PID/status, such as RssAnon.
func (w *world) nodeStatusMiB(name string) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", w.Nodes[0].PID()))
	found := regexp.MustCompile(name + `:\s*(\d+)`).FindSubmatch(status)
	if found == nil {
		return 0
	}
	kib, _ := strconv.Atoi(string(found[1]))
	return kib >> 10
}
