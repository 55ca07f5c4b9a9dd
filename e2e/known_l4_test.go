//go:build knownbugs

package e2e

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// A second database is made from a dump of the first, and a node of it is given the first one's log. That node may be
// refused, or it may work, but the first database's clients must go on getting their commits.
func TestANodeOfARestoredDumpLeavesTheClusterSyncing(t *testing.T) {
	for name, stranger := range map[string]bool{"control: no such node": false, "with such a node": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var staging string
			w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2, Tune: func(p *devcluster.Process) {
				if p.Role == devcluster.Node && p.Index == 2 {
					p.Args = append(p.Args, "--upstream", staging)
				}
			}})
			u := w.connect(1, client.Options{})
			q := u.complete(myTally, nil)

			staging = w.copyOfTheDatabase("staging")
			if stranger {
				other, err := w.AddNode()
				w.must(err)
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
				defer cancel()
				ready := other.WaitReady(ctx) == nil
				t.Logf("the other database's node: running %v, ready %v", other.Running(), ready)
			}

			// The first database's tailers lose their connections, as in any hiccup of the network.
			w.exec(`SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE database = 'app' AND active`)
			time.Sleep(time.Second)
			w.exec("INSERT INTO tally VALUES (1, 7)")
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			if _, err := u.Wait(ctx, func(s *client.Snapshot) bool { return len(s.Results[q.ID()].Rows) == 1 }); err != nil {
				t.Fatalf("a commit has not reached the client after 40 s; %s of the database's slots are held, and /ready answers %d",
					w.value("SELECT count(*) FROM pg_replication_slots WHERE database = 'app' AND active"), status(w.Nodes[0].Addr, "/ready"))
			}
			t.Logf("the commit came after %v", time.Since(began).Round(time.Millisecond))
		})
	}
}

// copyOfTheDatabase restores a dump under this name, and returns its URL. Where pg_dump is not installed or is too old,
// it copies the database as a template, for which the nodes must be stopped a moment.
func (w *world) copyOfTheDatabase(name string) string {
	dump := filepath.Join(w.TempDir(), "dump")
	if exec.Command("pg_dump", "-Fc", "-f", dump, w.Upstream).Run() == nil {
		url, err := w.Postgres.CreateDatabase(w.ctx(), name)
		w.must(err)
		if said, err := exec.Command("pg_restore", "-d", url, dump).CombinedOutput(); err != nil {
			w.Fatalf("pg_restore: %v: %s", err, said)
		}
		return url
	}
	for _, node := range w.Nodes {
		node.Interrupt()
	}
	w.db.Reset()
	pgtest.Exec(w.T, w.Postgres.URL("postgres"), "CREATE DATABASE "+name+" TEMPLATE app")
	for _, node := range w.Nodes {
		w.restart(node)
	}
	return w.Postgres.URL(name)
}
