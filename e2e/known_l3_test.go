//go:build knownbugs

package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/internal/ports/porttest"
)

// One machine has the slot's holder and one of the three log servers. It loses the cluster's network, but still reaches
// Postgres. The rest is a majority with a standby tailer, so it must go on.
func TestATailerOnTheSmallSideGivesUpTheSlot(t *testing.T) {
	for name, serverLives := range map[string]bool{"control: its server dies": false, "its server is cut off with it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: 3, Tailers: 2, Nodes: 2,
				ViaLog: func(p *devcluster.Process, servers []string) []string {
					if p.Name == "tailer0" {
						return servers[2:]
					}
					return servers[:2]
				}})
			w.Tailers[1].Interrupt()
			w.until("tailer0 holds the slot", func() bool { return w.Holder() == w.Tailers[0] })
			w.restart(w.Tailers[1])
			w.until("there is a second tailer", func() bool { return strings.Contains(w.Tailers[1].Output(), "now the second tailer") })
			u := w.connect(1, client.Options{Addrs: w.Addrs()[:1]})
			q := u.complete(myTally, nil)
			w.untilConfirmed()
			absent := w.Nodes[1]
			absent.Interrupt()

			// The server comes straight back with routes that lead nowhere, and the others no longer find it.
			w.Logs[2].Kill()
			if serverLives {
				route := porttest.Addr(t)
				w.Logs[2].Args = append(w.Logs[2].Args[:6:6], "--route-listen", route,
					"--routes", strings.Join([]string{route, porttest.Addr(t), porttest.Addr(t)}, ","))
				w.restart(w.Logs[2])
			}
			time.Sleep(2 * time.Second)
			const confirmed = "SELECT confirmed_flush_lsn >= $1::text::pg_lsn FROM pg_replication_slots WHERE NOT temporary"
			now := w.value("SELECT pg_current_wal_lsn()")
			time.Sleep(40 * time.Second)
			if w.value(confirmed, now) != "true" {
				t.Errorf("the slot has not been confirmed for 40 s, and %s still has it", w.Holder().Name)
			}

			w.must(absent.Start())
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if absent.WaitReady(ctx) != nil {
				t.Error("a node that is restarted on the majority's side is not ready after 20 s")
			}

			w.restart(w.Tailers[1])
			w.exec("INSERT INTO tally VALUES (1, 7)")
			ctx, cancel = context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			if _, err := u.Wait(ctx, func(s *client.Snapshot) bool { return len(s.Results[q.ID()].Rows) == 1 }); err != nil {
				t.Errorf("after a restart of the other tailer, a commit has not reached the client in 25 s, and /ready answers %d",
					status(w.Nodes[0].Addr, "/ready"))
			}
		})
	}
}
