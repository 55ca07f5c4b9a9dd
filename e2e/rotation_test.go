package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// withPassword starts a Postgres whose role sync needs the password "first". Rotate sets another, and ends that role's sessions.
func withPassword(t *testing.T) (server *localpg.Server, rotate func(password string)) {
	server = pgtest.Server(t, localpg.Options{})
	const hba = "host all sync all scram-sha-256\nhost all all all trust\n"
	(&world{T: t}).must(os.WriteFile(filepath.Join(server.DataDir(), "pg_hba.conf"), []byte(hba), 0o600))
	pgtest.Exec(t, server.URL("postgres"), "CREATE ROLE sync LOGIN SUPERUSER PASSWORD 'first'", "SELECT pg_reload_conf()", "CREATE DATABASE app")
	pgtest.Exec(t, server.URL("app"), hostedTable)
	return server, func(password string) {
		pgtest.Exec(t, server.URL("postgres"), "ALTER ROLE sync PASSWORD '"+password+"'",
			"SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'sync'")
	}
}

func TestEveryConnectionTakesARotatedPasswordFromItsFile(t *testing.T) {
	for name, c := range map[string]struct{ option, format string }{
		"password": {"&passfile=", "*:*:*:sync:%s\n"}, "service": {"&service=app&servicefile=", "[app]\npassword=%s\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, rotate := withPassword(t)
			file := filepath.Join(t.TempDir(), "secret")
			store := func(password string) {
				(&world{T: t}).must(os.WriteFile(file, fmt.Appendf(nil, c.format, password), 0o600))
			}
			store("first")
			url := strings.Replace(server.URL("app"), "postgres@", "sync@", 1) + c.option + file
			w := start(t, hostedApp, devcluster.Options{Upstream: url})
			w.lookAs(server.URL("app"))
			w.connect(1, client.Options{}).complete(allTodos, nil)

			store("second")
			rotate("second")
			u := w.connect(2, client.Options{})
			todos := u.complete(allTodos, nil)
			u.save(client.Insert("todo", client.Values{"id": -1, "n": 1}))
			w.exec("ALTER TABLE todo ALTER n TYPE int8 USING n + 1")
			u.agree(todos, "SELECT * FROM todo")
			w.until("records can be written", func() bool {
				return w.value("SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'levada-record'") == "true"
			})
		})
	}
}

func TestANodeWhoseLoginIsRefusedFailsItsProbes(t *testing.T) {
	t.Parallel()
	server, rotate := withPassword(t)
	w := start(t, hostedApp, devcluster.Options{Upstream: strings.Replace(server.URL("app"), "postgres@", "sync:first@", 1)})
	w.lookAs(server.URL("app"))
	probesGive := func(want int, says string) {
		for _, path := range []string{"/live", "/ready"} {
			w.until(fmt.Sprint(path, " gives ", want), func() bool {
				text, status := w.get(w.Nodes[0].Addr, path)
				return status == want && strings.Contains(text, says)
			})
		}
	}
	u := w.connect(1, client.Options{})
	u.complete(allTodos, nil)
	rotate("second")
	probesGive(http.StatusServiceUnavailable, "Postgres refuses its login")
	write := u.write(client.Insert("todo", client.Values{"id": -1, "n": 1}))
	rotate("first")
	w.must(write.Wait(w.ctx()))
	probesGive(http.StatusOK, "")

	w.exec("ALTER ROLE sync PASSWORD 'third'")
	w.exec("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots") // the node's other connections stay
	probesGive(http.StatusServiceUnavailable, "Postgres refuses its login")
}

// lookAs has the test's own queries use another URL than the nodes.
func (w *world) lookAs(url string) {
	var err error
	w.db, err = pgxpool.New(w.Context(), url)
	w.must(err)
	w.Cleanup(w.db.Close)
}
