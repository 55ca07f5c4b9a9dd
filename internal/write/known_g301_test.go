//go:build knownbugs

package write

import (
	"testing"
	"time"
)

func TestATableWithARuleInsteadOfUpdatesIsWritten(t *testing.T) {
	f := newFixture(t, `INSERT INTO event VALUES (1, 1);
		CREATE RULE keep AS ON UPDATE TO event WHERE OLD.n < 0 DO INSTEAD NOTHING`)
	f.settle(f.node(Config{}), "a", time.Now(), ops(1, `{"update": "event", "row": {"id": 1, "n": 2}}`))
	f.want("SELECT rejected FROM levada.ledger", "[]")
}
