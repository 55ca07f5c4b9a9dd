//go:build knownbugs

package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
)

// The ICU of the Postgres 17 that scripts/postgres.sh installs is older than Unicode 11, which gave Georgian its capitals.
// So is the C library 2.26 of older Linux systems.
func TestCitextKeysThatOnlyPostgresTellsApartKeepSyncing(t *testing.T) {
	for name, keys := range map[string][2]string{"control": {"\u10d0", "\u10d1"}, "a capital that Postgres does not know": {"\u10d0", "\u1c90"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The ledger is made here only so that a node starts at all under this locale: see Q1.
			a := openTables(`CREATE SCHEMA levada; CREATE TABLE levada.ledger (client text COLLATE "C" PRIMARY KEY, last bigint NOT NULL,
				rejected jsonb NOT NULL DEFAULT '[]', touched timestamptz NOT NULL DEFAULT now());
				CREATE EXTENSION citext; CREATE TABLE tag (name citext PRIMARY KEY)`, "tag")
			w := startInDatabase(t, a, postgresOfVersion(t, "17"), "LOCALE_PROVIDER icu ICU_LOCALE 'und'", true)
			if w.value("SELECT $1::text::citext = $2::text::citext", keys[0], keys[1]) == "true" {
				t.Skip("this Postgres knows the capital")
			}
			v := w.holdTable(`{"from": "tag"}`)
			v.save(client.Insert("tag", client.Values{"name": keys[0]}))
			v.write(client.Insert("tag", client.Values{"name": keys[1]}))
			time.Sleep(2 * time.Second)
			if output := w.Nodes[0].Output; v.commitMark(30*time.Second) == nil {
				t.Errorf("after one client's two inserts no commit reached it for 30 s; %d copies failed with \"two rows of tag have the same key\"",
					strings.Count(output(), "two rows of tag have the same key"))
			}
		})
	}
}
