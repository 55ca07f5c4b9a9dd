//go:build knownbugs

package write

import (
	"testing"
	"time"
)

func TestATableWithAPostgresRuleIsWritten(t *testing.T) {
	f := newFixture(t, `CREATE RULE tell AS ON UPDATE TO event DO ALSO NOTIFY event;
		CREATE RULE keep AS ON DELETE TO event DO INSTEAD UPDATE event SET n = NULL WHERE id = OLD.id`)
	w := f.node(Config{})
	f.settle(w, "a", time.Now(), ops(1, `{"insert": "event", "row": {"id": 1, "n": 1}}`))
	f.settle(w, "a", time.Now(), ops(2, `{"upsert": "event", "row": {"id": 1, "n": 2}}`))
	f.settle(w, "a", time.Now(), ops(3, `{"delete": "event", "row": {"id": 1}}`))
	f.want("SELECT rejected FROM levada.ledger", "[]")
}
