//go:build knownbugs

package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

func TestDevShowsWhyItsNodeDoesNotStart(t *testing.T) {
	for _, c := range []struct{ name, sql, words string }{
		{"control", "SELECT", "Ctrl-C"},
		{"one free slot", "SELECT pg_create_physical_replication_slot('s' || n) FROM generate_series(1, 4) n", "slot"},
		{"an open transaction in another database", "BEGIN; SELECT pg_current_xact_id()", "transaction"},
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
			for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(200 * time.Millisecond) {
				if said := a.read("said").text; strings.Contains(said, c.words) || strings.Contains(said, "Ctrl-C") {
					return
				}
			}
			t.Errorf("after 45 s, all that levada dev has said is:\n%s", a.read("said").text)
		})
	}
}
