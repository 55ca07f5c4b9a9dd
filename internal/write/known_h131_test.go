//go:build knownbugs

package write

import (
	"testing"
	"time"
)

func TestAColumnWithMoreDigitsGivesThemToATriggersVariable(t *testing.T) {
	f := newFixture(t, `
		CREATE TABLE audit (n numeric(5, 1));
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n audit.n%TYPE := NEW.n / 100.0; BEGIN
		  INSERT INTO audit VALUES (n); RETURN NEW; END $$;
		CREATE TRIGGER audit AFTER INSERT ON event FOR EACH ROW EXECUTE FUNCTION audit()`)
	w := f.node(Config{})
	f.settle(w, "a", time.Now(), ops(1, `{"insert": "event", "row": {"id": 1, "n": 0}}`))
	f.exec("ALTER TABLE audit ALTER n TYPE numeric(6, 2)")
	f.settle(w, "a", time.Now(), ops(2, `{"insert": "event", "row": {"id": 2, "n": 123}}`))
	f.want("SELECT max(n) FROM audit", "1.23")
}
