//go:build knownbugs

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// Two processes with embedded logs are given one database. Only one can have the slot, so the other must not serve.
func TestAnInstallThatLostItsSlotStopsServing(t *testing.T) {
	for name, second := range map[string]bool{"control: no second process": false, "a second process": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{})
			first := w.Nodes[0]
			addrs := []string{first.Addr}
			if second {
				_, err := w.AddNode() // it stands by for 10 s before it gives up, and a supervisor would then start it again
				w.must(err)
				time.Sleep(2 * time.Second)
			}
			// The first process's connection to the slot breaks.
			w.exec(`SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE active`)
			time.Sleep(3 * time.Second)
			t.Logf("the slot was last taken by %s", w.Holder().Name)

			w.exec("DELETE FROM member WHERE person = 1")
			time.Sleep(30 * time.Second)
			if !first.Running() || status(first.Addr, "/ready") != 200 {
				return // it has said so
			}
			u := w.connect(1, client.Options{Addrs: addrs})
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			q := u.open(teamAccounts, u.team())
			if _, err := q.Complete(ctx); err == nil && len(q.Result().Rows) > 0 {
				text, _ := w.get(first.Addr, "/ready")
				t.Errorf("30 s after a user lost its rights, a new client of it is sent %d rows as complete, and /ready answers 200 %s",
					len(q.Result().Rows), text)
			}
		})
	}
}
