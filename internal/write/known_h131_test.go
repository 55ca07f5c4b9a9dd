//go:build knownbugs

package write

import (
	"testing"
	"time"
)

func TestAWidenedColumnWidensATriggersVariable(t *testing.T) {
	f := newFixture(t, `
		CREATE TABLE audit (n int);
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n audit.n%TYPE := NEW.n; BEGIN
		  INSERT INTO audit VALUES (n); RETURN NEW; END $$;
		CREATE TRIGGER audit AFTER INSERT ON event FOR EACH ROW EXECUTE FUNCTION audit()`)
	w := f.node(Config{})
	f.settle(w, "a", time.Now(), ops(1, `{"insert": "event", "row": {"id": 1, "n": 1}}`))
	f.exec("ALTER TABLE audit ALTER n TYPE bigint")
	f.exec("INSERT INTO event VALUES (2, 5000000000)") // a session that has not run the trigger before
	f.settle(w, "a", time.Now(), ops(2, `{"insert": "event", "row": {"id": 3, "n": 5000000000}}`))
	f.want("SELECT rejected FROM levada.ledger", "[]")
}
