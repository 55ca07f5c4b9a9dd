package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestADatabaseTakesUpNoTableWhoseColumnsNobodyHasNamed(t *testing.T) {
	t.Parallel()
	const (
		first  = "CREATE TABLE person (id int PRIMARY KEY, name text); CREATE TABLE team (id int PRIMARY KEY, api_key text);"
		second = "ALTER TABLE person ADD reset_token text; INSERT INTO person VALUES (1, 'Ada', 'secret')"
		synced = "SELECT string_agg(name || '.' || c, ' ' ORDER BY name, c) " +
			"FROM levada.synced, jsonb_object_keys(note->'admitted') c WHERE name IN ('person', 'team')"
	)
	w := start(t, openTables(first, "person"), devcluster.Options{})
	pgtest.Exec(t, w.Upstream, second)
	fresh := pgtest.Server(t, localpg.Options{Settings: map[string]string{"fsync": "off"}}).URL("postgres")
	pgtest.Exec(t, fresh, openTables(first+second).ddl)
	s := w.shell("OLD="+w.Upstream, "NEW="+fresh, "LEVADA_ANY_QUERY=true", "LEVADA_ALLOW_WEAK_SECRETS=true")
	configure := func(tables ...string) {
		w.must(os.WriteFile(filepath.Join(s.dir, "levada.json"), openTables("", tables...).configText(), 0o600))
	}
	wantSynced := func(url, want string) {
		t.Helper()
		var got string
		if w.must(pgtest.Connect(t, url).QueryRow(w.ctx(), synced).Scan(&got)); got != want {
			t.Errorf("the synced columns are %s, want %s", got, want)
		}
	}

	configure("person")
	s.run("levada apply --upstream $OLD").want(0)
	s.run("levada generate --upstream $NEW").want(0)
	for _, command := range []string{"serve", "apply", "doctor"} {
		s.run("levada "+command+" --upstream $NEW").want(1, "secret: mark, person.", "levada columns update", "--all-columns")
	}
	s.run("levada columns --upstream $OLD").want(0, "before you deploy them: mark, person.")
	s.run("levada columns update --upstream $OLD").want(0)
	s.run("levada apply --upstream $NEW").want(0)
	wantSynced(fresh, "person.id person.name")

	configure("person", "team")
	for _, command := range []string{"apply", "resume --wait=0"} {
		s.run("levada "+command+" --upstream $OLD").want(1, "secret: team.")
	}
	wantSynced(w.Upstream, "person.id person.name")
	s.run("levada apply --all-columns --upstream $OLD").want(0)
	wantSynced(w.Upstream, "person.id person.name team.api_key team.id")
}
