//go:build knownbugs

package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/internal/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// A node for staging is given production's --log by mistake. The control is a staging database that is no copy.
func TestACopyOfTheDatabaseCannotTakeOverTheLog(t *testing.T) {
	todos := app{"CREATE TABLE todo (id int PRIMARY KEY)", `{"tables": {"todo": {}}, "rules": {"todo": {"read": true}}}`}
	for _, copied := range []bool{false, true} {
		t.Run(map[bool]string{false: "control", true: "copy"}[copied], func(t *testing.T) {
			t.Parallel()
			// With a second tailer it is a matter of chance, since one that has got its job takes over.
			w := start(t, todos, devcluster.Options{LogServers: 1, Nodes: 2, Tune: func(p *devcluster.Process) {
				if p.Role == devcluster.Node {
					p.Args = append(p.Args, "--no-second-tailer")
				}
			}})
			server, staging := w.Postgres.URL("postgres"), w.Postgres.URL("staging")
			if copied { // as pg_dump and pg_restore would, or a branch on a hosted service
				for _, node := range w.Nodes {
					node.Interrupt()
				}
				w.db.Reset()
				pgtest.Exec(t, server, "CREATE DATABASE staging TEMPLATE app")
				for _, node := range w.Nodes {
					w.restart(node)
				}
			} else {
				pgtest.Exec(t, server, "CREATE DATABASE staging")
				pgtest.Exec(t, staging, todos.ddl)
			}
			other, err := devcluster.Launch(w.ctx(), devcluster.Options{
				Binary: clustertest.Binary(t), Config: todos.configText(), Upstream: staging, OwnLog: true,
				Tune: func(p *devcluster.Process) {
					p.Args = append(p.Args, "--log", "nats://"+w.Logs[0].Addr, "--cluster-secret", w.Secret)
				},
			})
			w.must(err)
			defer other.Stop()
			starting, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			t.Logf("the node on staging became ready: %v", other.WaitReady(starting) == nil)

			holder, survivor := w.Holder(), w.Nodes[0]
			if holder == survivor {
				survivor = w.Nodes[1]
			}
			u := w.connect(1, client.Options{Addrs: []string{survivor.Addr}})
			q := u.complete(`{"from": "todo"}`, nil)
			w.must(holder.Stop()) // the first step of a rolling restart
			time.Sleep(3 * time.Second)
			w.exec("INSERT INTO todo VALUES (1)")
			waiting, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			if _, err := u.Wait(waiting, func(s *client.Snapshot) bool { return len(s.Results[q.ID()].Rows) == 1 }); err != nil {
				_, status := w.get(survivor.Addr, "/ready")
				t.Errorf("40 s after a commit in production, its client lacks it; /ready answers %d; the slot is read: %s; the node's log ends:\n%s",
					status, w.value("SELECT bool_or(active) FROM pg_replication_slots WHERE database = 'app'"), strings.TrimSpace(survivor.Tail()))
			}
		})
	}
}
