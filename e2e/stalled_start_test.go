package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestDevShowsWhyItsNodeDoesNotStart(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, sql, words string }{
		{"one free slot", "SELECT pg_create_physical_replication_slot('s' || n) FROM generate_series(1, 4) n", "max_replication_slots"},
		{"an open transaction in another database", "BEGIN; SELECT pg_current_xact_id()", "in the database postgres"},
	} {
		t.Run(c.name, func(t *testing.T) {
			a := newCheckout(t)
			server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"max_replication_slots": "5"}})
			url, err := server.CreateDatabase(a.ctx(), "app")
			a.must(err)
			pgtest.Exec(t, url, "CREATE TABLE todo (id int PRIMARY KEY)")
			a.env = append(a.env, "DATABASE_URL="+url)
			a.run("levada init").want(0)
			_, err = pgtest.Connect(t, server.URL("postgres")).Exec(a.ctx(), c.sql)
			a.must(err)

			dev := a.command("levada dev > said 2>&1")
			a.write("said", "")
			a.must(dev.Start())
			defer dev.Wait()
			defer dev.Process.Signal(os.Interrupt)
			a.until("levada dev has said why", func() bool { return strings.Contains(a.read("said").text, c.words) })
		})
	}
}
