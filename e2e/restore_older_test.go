package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/protocol"
)

// The last release's Go client, without storage, gives a write no basis and no origin if it is made before the first patch.
func TestAnOlderClientsWriteWithoutABasisIsNotAppliedAgainAfterARestore(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, restoredLines, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	run := w.mustRunPrograms(bin)
	run(dumpWith + "-T 'line*'")
	const write = `{"type": "write", "id": 1, "ops": [{"insert": "line", "row": {"n": 7}}]}`
	greet := func(more string) (rawSocket, any) {
		for {
			s := w.dial()
			s.send(hello(1, more))
			answer := s.next()
			if refusal, ok := answer.(*protocol.Error); !ok || refusal.Action != protocol.Retry {
				return s, answer
			}
		}
	}
	lines := func(want string) func() bool {
		return func() bool { return w.value("SELECT count(*) FROM line") == want }
	}
	s, answer := greet("")
	first := answer.(*protocol.Welcome)
	position, _ := json.Marshal(first.After(s.next().(*protocol.Patch)))
	s.send(write)
	w.until("the write is saved, unknown to its client", lines("1"))
	s.conn.CloseNow()

	w.pause()
	run(inPlace)
	w.resume()
	w.until("the node is in the new generation", func() bool {
		s, answer := greet("")
		defer s.conn.CloseNow()
		welcome, ok := answer.(*protocol.Welcome)
		return ok && protocol.GenerationOf(welcome.Line) != protocol.GenerationOf(first.Line)
	})
	seen := fmt.Sprintf(`, "position": %s, "line": %q`, position, first.Line)
	if _, answer = greet(seen + fmt.Sprintf(`, "client": %q`, first.Client)); answer.(*protocol.Error).ResendFrom != 1 {
		t.Fatalf("the client is told %+v", answer)
	}
	s, answer = greet(seen)
	second := answer.(*protocol.Welcome)
	s.conn.CloseNow() // its next hello shows nothing of the former generation
	s, _ = greet(fmt.Sprintf(`, "line": %q, "client": %q`, second.Line, second.Client))
	s.next()
	s.send(write)
	w.until("the write waits or is saved", func() bool { return w.stat("older_clients_waiting") == 1 || lines("2")() })
	if !lines("1")() {
		t.Fatal("the write was applied twice")
	}

	s, _ = w.greeted(3)
	s.send(write)
	w.until("a new client's write is saved", lines("2"))
}
