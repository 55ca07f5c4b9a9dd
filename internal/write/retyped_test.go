package write

import (
	"fmt"
	"testing"
	"time"
)

// A rule's last look names its table only as a type. None of these changes the synced schema, and Postgres plans a
// prepared statement afresh for its first five runs, so it matters that few writes come before.
func TestAMigrationThatKeepsTheSyncedSchemaRejectsNoWriteWithASubquery(t *testing.T) {
	for name, c := range map[string]struct{ before, migration string }{
		"retyped":     {"SELECT", "ALTER TABLE doc ALTER secret TYPE varchar(60)"},
		"into domain": {"CREATE DOMAIN d AS int8", "ALTER TABLE doc ALTER team TYPE d"},
		"from domain": {"CREATE DOMAIN d AS int8; ALTER TABLE doc ALTER team TYPE d", "ALTER TABLE doc ALTER team TYPE int8; DROP DOMAIN d"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "DROP TRIGGER guard ON doc", c.before)
			w, id := f.node(Config{giveUpAfter: time.Second, giveUpAloneAfter: time.Second}), uint64(0)
			write := func() {
				for _, verb := range []string{"insert", "update", "upsert"} {
					id++
					f.settle(w, "a", time.Now(), ops(id,
						fmt.Sprintf(`{%q: "doc", "row": {"id": %d, "team": 1, "title": "%d"}}`, verb, 10+(id-1)/3, id)))
				}
			}
			write()
			f.exec(c.migration)
			write()
			f.want("SELECT rejected FROM levada.ledger", "[]")
			f.want("SELECT title FROM doc WHERE id = 11", "6")
		})
	}
}
