//go:build knownbugs

package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

// Levada's role has what docs/postgres.md asks for. A later migration turns on row-level security for the app's tables.
func TestRowSecurityAddedLaterIsNoticedByWrites(t *testing.T) {
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{"fsync": "off"}})
	url := server.URL("postgres")
	pgtest.Exec(t, url, `CREATE ROLE app; CREATE ROLE levada LOGIN REPLICATION IN ROLE app;
		GRANT CREATE ON DATABASE postgres TO levada;
		CREATE TABLE ban (person int PRIMARY KEY);
		CREATE TABLE post (id int PRIMARY KEY, person int NOT NULL);
		CREATE TABLE follow (person int, target int, PRIMARY KEY (person, target));
		ALTER TABLE ban OWNER TO app; ALTER TABLE post OWNER TO app; ALTER TABLE follow OWNER TO app;
		INSERT INTO ban VALUES (1); INSERT INTO follow VALUES (1, 2), (1, 3);`)
	const mine = `["person", "=", {"auth": "sub"}]`
	w := start(t, app{config: `{"tables": {"ban": {}, "post": {}, "follow": {}}, "rules": {
		"post": {"read": true, "write": {"and": [` + mine + `, {"not": {"exists": {"from": "ban", "on": {"person": "person"}}}}]}},
		"follow": {"read": true, "write": ` + mine + `}}}`},
		devcluster.Options{Upstream: strings.Replace(url, "postgres@", "levada@", 1)})
	admin, u := pgtest.Connect(t, url), w.connect(1, client.Options{})
	has := func(sql string) (has bool) {
		w.must(admin.QueryRow(w.ctx(), "SELECT EXISTS ("+sql+")").Scan(&has))
		return has
	}
	outcome := func(op client.Op) error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // a write that waits for the operator is fine too
		defer cancel()
		return u.write(op).Wait(ctx)
	}
	post := client.Insert("post", client.Values{"id": 1, "person": 1})
	if err := u.write(post).Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
		t.Fatalf("the control: a banned user's post gave %v", err)
	}
	u.save(client.Delete("follow", client.Values{"person": 1, "target": 2}))

	pgtest.Exec(t, url, `
		ALTER TABLE ban ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		ALTER TABLE follow ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY own ON ban USING (person::text = current_setting('app.person', true));
		CREATE POLICY own ON follow USING (person::text = current_setting('app.person', true));`)
	time.Sleep(7 * time.Second) // the catalog is compared every five seconds

	if outcome(post) == nil {
		t.Errorf("a banned user's post was saved")
	}
	if outcome(client.Delete("follow", client.Values{"person": 1, "target": 3})) == nil {
		if time.Sleep(200 * time.Millisecond); has("SELECT FROM follow WHERE target = 3") {
			t.Errorf("a delete was reported saved, and its row is still there")
		}
	}
}
