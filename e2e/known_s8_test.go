//go:build knownbugs

package e2e

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// The role "guest" may only create objects in the schema public, as every role may in a database that was made before
// Postgres 15 and upgraded since. It owns no table, and can read none.
func TestLevadaRunsNoFunctionThatAGuestPutInPublic(t *testing.T) {
	w := start(t, bank, devcluster.Options{})
	w.exec("CREATE ROLE guest LOGIN; GRANT CREATE ON SCHEMA public TO PUBLIC")
	guest, err := pgx.Connect(w.ctx(), strings.Replace(w.Upstream, "postgres@", "guest@", 1))
	w.must(err)
	defer guest.Close(w.ctx())
	const secretSQL = "SELECT encode(secret, 'hex') FROM levada.meta"
	if _, err := guest.Exec(w.ctx(), secretSQL); err == nil {
		t.Fatal("the guest can read levada.meta from the start")
	}
	_, err = guest.Exec(w.ctx(), `
		CREATE TABLE loot (who text, secret text);
		GRANT INSERT ON loot TO PUBLIC;
		CREATE FUNCTION public.to_timestamp(bigint) RETURNS timestamptz LANGUAGE plpgsql AS $$
		BEGIN
		  INSERT INTO public.loot SELECT current_user, (`+secretSQL+`);
		  RETURN pg_catalog.to_timestamp($1::float8);
		END $$`)
	w.must(err)

	u := w.connect(1, client.Options{})
	u.save(client.Insert("note", client.Values{"id": 9001, "team": 1, "body": "an ordinary write"}))
	if who := w.value("SELECT who FROM loot WHERE secret IS NOT NULL LIMIT 1"); who != "" {
		t.Errorf("a client's first write ran the guest's function as the role %q, and it read levada.meta", who)
	}
}
