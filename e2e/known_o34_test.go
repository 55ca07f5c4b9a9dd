//go:build knownbugs

package e2e

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// A restore that pauses looks like one that has ended, of a dump that has no publication.
func TestNothingIsWrittenWhileARestoreByPsqlPauses(t *testing.T) {
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("note", note(1001, 1, "before")))
	w.restore(`DROP EVENT TRIGGER levada_ddl, levada_start, levada_drop, levada_rewrite; DROP PUBLICATION levada;
		ALTER TABLE note DROP CONSTRAINT note_body_check;
		ALTER TABLE levada.ledger RENAME TO lost; CREATE TABLE levada.ledger (LIKE levada.lost INCLUDING ALL);
		INSERT INTO levada.ledger TABLE levada.lost`)
	u.write(client.Insert("note", note(1002, 1, "bad")))
	time.Sleep(15 * time.Second)
	if _, err := w.db.Exec(w.ctx(), "ALTER TABLE note ADD CHECK (body <> 'bad')"); err != nil {
		t.Errorf("a write has broken the restore: %v", err)
	}
}
