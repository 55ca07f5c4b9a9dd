//go:build knownbugs

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/internal/localpg"
)

const ownCitextTags = `{"from": "tag", "where": ["owner", "=", {"auth": "sub"}]}`

// Each user has tags of their own, whose names ignore case. The database's locale is ICU's.
var citextTags = app{
	// The ledger is made here only so that a node starts at all under this locale: see Q1.
	ddl: `CREATE SCHEMA levada; CREATE TABLE levada.ledger (client text COLLATE "C" PRIMARY KEY, last bigint NOT NULL,
		rejected jsonb NOT NULL DEFAULT '[]', touched timestamptz NOT NULL DEFAULT now());
		CREATE EXTENSION citext; CREATE TABLE tag (owner int, name citext, PRIMARY KEY (owner, name))`,
	config: `{
"tables": {"tag": {}},
"rules": {"tag": {"read": ["owner", "=", {"auth": "sub"}], "insert": {"after": ["owner", "=", {"auth": "sub"}], "columns": []}}},
"queries": {"mine": ` + ownCitextTags + `}}`,
}

// Promise 73: no value that a client writes stops sync.
func TestCitextKeysWithAFinalSigmaKeepSyncing(t *testing.T) {
	server, err := localpg.Start(t.Context(), localpg.Options{Settings: map[string]string{"fsync": "off"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Remove() })
	if err := server.Exec(t.Context(), "postgres", "CREATE DATABASE app TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"); err != nil {
		t.Skip("this Postgres has no ICU: ", err)
	}
	w := start(t, citextTags, devcluster.Options{Upstream: server.URL("app")})
	honest, other := w.connect(1, client.Options{}), w.connect(2, client.Options{})
	honest.complete(ownCitextTags, nil)
	tag := func(u *user, name string) client.Op {
		return client.Insert("tag", client.Values{"owner": u.person, "name": name})
	}
	served := func(name string) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		return honest.write(tag(honest, name)).Wait(ctx) == nil
	}
	other.save(tag(other, "AΣ"), tag(other, "Aσ")) // the control: Levada too lowercases the first to "aς"
	if !served("before") {
		t.Fatal("the control failed")
	}

	other.write(tag(other, "İΣ"), tag(other, "İσ")) // it may be saved or rejected
	time.Sleep(2 * time.Second)
	if !served("after") {
		t.Errorf("after another user's two tags, an honest write was not settled in 30 s; the client's sockets ended with %.300s", honest.closed())
		w.Nodes[0].Interrupt()
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		t.Logf("a restart of the node gives: %.200v", w.Nodes[0].Restart(ctx))
	}
}
