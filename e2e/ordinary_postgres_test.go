package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

// Postgres keeps 3 of the 25 for superusers, and the app holds 8 throughout.
func TestANodeAndItsTailerLeaveRoomAmongTwentyFiveConnections(t *testing.T) {
	t.Parallel()
	const ofApp, people, writes = 8, 30, 20
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"max_connections": "25"}})
	pgtest.Exec(t, server.URL("postgres"), "CREATE ROLE app LOGIN REPLICATION", "CREATE DATABASE app OWNER app")
	(&world{T: t}).levada("setup", "--upstream", server.URL("app")).want(0)
	url := strings.Replace(server.URL("app"), "postgres@", "app@", 1)
	own := pgtest.Connect(t, url)
	for range ofApp - 1 {
		pgtest.Connect(t, url)
	}
	exec := func(sql string) {
		if _, err := own.Exec(t.Context(), sql); err != nil {
			t.Fatal(err)
		}
	}
	exec(bank.ddl + `INSERT INTO note SELECT n, 9, repeat('x', 500) FROM generate_series(10001, 50000) n;
		CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.01); RETURN NULL; END $$;
		CREATE TRIGGER slow AFTER INSERT OR UPDATE ON tally FOR EACH ROW EXECUTE FUNCTION slow()`)
	w := start(t, app{config: bank.config}, devcluster.Options{Upstream: url})

	reader := w.connect(1, client.Options{})
	accounts := reader.complete(teamAccounts, reader.team())
	var writers sync.WaitGroup
	var looking sync.Mutex // each look of the test's own takes one of the 25 too
	for person := 1; person <= people; person++ {
		u := w.connect(person, client.Options{})
		u.complete(myTally, nil)
		writers.Go(func() {
			for n := 1; n <= writes; n++ {
				w.must(u.write(client.Upsert("tally", client.Values{"person": person, "n": n})).Wait(w.ctx()))
			}
			looking.Lock()
			defer looking.Unlock()
			u.untilVisible()
		})
	}
	exec("ALTER TABLE account ALTER balance TYPE int8 USING balance + 4242")
	reader.await("the backfill has ended", func(s *client.Snapshot) bool { return strings.Contains(show(s.Results[accounts.ID()]), "4242") })
	writers.Wait()
	w.levada("status", "--admin", w.Nodes[0].Admin).want(0)

	var sum int
	w.must(own.QueryRow(t.Context(), "SELECT sum(n) FROM tally").Scan(&sum))
	if sum != people*writes {
		t.Errorf("the tallies add up to %d", sum)
	}
	log, err := os.ReadFile(server.LogFile())
	w.must(err)
	if refusals := regexp.MustCompile("remaining connection slots|too many clients").FindAll(log, -1); len(refusals) > 0 {
		t.Errorf("Postgres refused %d connections", len(refusals))
	}
}

func TestDoctorNamesMissingPrivileges(t *testing.T) {
	t.Parallel()
	_, asLevada := asTheGuideSays(t, "CREATE TABLE item (id int PRIMARY KEY)")
	asAdmin := strings.Replace(asLevada, "levada@", "postgres@", 1)
	w := start(t, openItems.with("mutators", fmt.Sprintf(`{"url": "http://%s", "secret": %q}`, porttest.Addr(t), secret+" of the backend")),
		devcluster.Options{Upstream: asLevada})
	doctor := func() outcome { return w.levada("doctor", "--upstream", asLevada, "--data", t.TempDir()) }

	const grants = "GRANT USAGE ON SCHEMA levada TO app; GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO app"
	doctor().want(0, grants)
	pgtest.Exec(t, asLevada, grants)
	if said := doctor().text; strings.Contains(said, "levada.claim") {
		t.Errorf("after the grants, doctor says:\n%s", said)
	}
	pgtest.Exec(t, asAdmin, "REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC")
	doctor().want(1, "GRANT EXECUTE ON FUNCTION pg_control_system() TO levada")
}

// Anybody may create objects in public, so Levada keeps that out of its path.
func TestATableWithTheUsualUnaccentIndexIsSynced(t *testing.T) {
	t.Parallel()
	w := start(t, app{config: bank.config, ddl: bank.ddl + `CREATE EXTENSION unaccent; GRANT CREATE ON SCHEMA public TO PUBLIC;
		CREATE FUNCTION f_unaccent(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT public.unaccent('public.unaccent', $1) $$;
		CREATE INDEX ON note (f_unaccent(body)); -- which Postgres 17 would refuse after the next statement
		CREATE OR REPLACE FUNCTION f_unaccent(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT unaccent('unaccent', $1) $$`},
		devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	u.save(client.Insert("note", note(1001, 1, "résumé")))
	w.exec(`ALTER FUNCTION f_unaccent SET search_path = public; ALTER TABLE note ALTER body TYPE text USING body || ' again';
		ALTER FUNCTION f_unaccent RESET ALL`)
	u.await("the backfill has ended", func(s *client.Snapshot) bool { return strings.Contains(show(s.Results[notes.ID()]), " again") })
	w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir()).want(0, "ALTER FUNCTION public.f_unaccent(text) SET search_path = public")

	w.exec(`INSERT INTO note SELECT n, 9, repeat('x', 1800) FROM generate_series(10001, 20000) n;
		ALTER FUNCTION f_unaccent SET search_path = public; ALTER TABLE note ALTER body TYPE text USING body || '!';
		ALTER FUNCTION f_unaccent RESET ALL`)
	w.until("status says why a large table's backfill waits", func() bool {
		return strings.Contains(w.levada("status", "--admin", w.Nodes[0].Admin).text, "ALTER FUNCTION public.f_unaccent(text)")
	})
}
