package write

import (
	"fmt"
	"testing"
	"time"
)

// None of these migrations changes the synced schema, so nothing tells the node that its connections' plans are stale.
func TestAMigrationThatRetypesWhatATriggerReadsRejectsNoWrite(t *testing.T) {
	f := newFixture(t, `
		CREATE TABLE quota AS SELECT 1000 AS most;
		CREATE TYPE stage AS ENUM ('new');
		ALTER TABLE event ADD edits int NOT NULL DEFAULT 0;
		CREATE FUNCTION count_edits() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE q record; s stage; BEGIN
		  SELECT * INTO q FROM quota;
		  IF NEW.n > q.most THEN RAISE 'too many'; END IF;
		  s := 'new';
		  NEW.edits := NEW.edits + 1;
		  RETURN NEW; END $$;
		CREATE TRIGGER count_edits BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION count_edits()`)
	w, id := f.node(Config{}), uint64(0)
	insertAfter := func(migration string) {
		f.exec(migration)
		id++
		f.settle(w, "a", time.Now(), ops(id, fmt.Sprintf(`{"insert": "event", "row": {"id": %d, "n": 1}}`, id)))
	}
	insertAfter("SELECT")
	insertAfter("ALTER TABLE quota ALTER most TYPE bigint")
	insertAfter("ALTER TABLE event ALTER edits TYPE bigint")
	f.want("SELECT rejected FROM levada.ledger", "[]")
	if t.Failed() {
		return
	}
	insertAfter("DROP TYPE stage; CREATE TYPE stage AS ENUM ('old', 'new')")
	f.want("SELECT count(*) FROM event", "4")

	insertAfter("ALTER TABLE quota RENAME most TO least") // which breaks the trigger on any connection
	f.want("SELECT rejected->0->>'code' FROM levada.ledger", "bad_write")
}

func TestABadValueCostsNoConnection(t *testing.T) {
	f := newFixture(t, `
		CREATE TABLE search (words text);
		CREATE FUNCTION parse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  PERFORM to_tsquery(NEW.words); RETURN NEW; END $$;
		CREATE TRIGGER parse BEFORE INSERT ON search FOR EACH ROW EXECUTE FUNCTION parse()`)
	p := f.node(Config{}).pool
	run := func(sql string, args ...[]byte) result {
		return p.run(f.Context(), attempt{statements: []statement{{sql: sql, args: args}}})
	}
	for _, sql := range []string{"SELECT $1::tsquery", "SELECT $1::regclass", "INSERT INTO public.search VALUES ($1)"} {
		before := run("SELECT pg_backend_pid()").verdict
		err := run(sql, []byte("two words")).err
		if after := run("SELECT pg_backend_pid()").verdict; err == nil || before == "" || after != before {
			t.Errorf("%s: %v, and the connection went from process %s to %s", sql, err, before, after)
		}
	}
}

func TestAWidenedColumnWidensATriggersVariable(t *testing.T) {
	for _, column := range []string{"audit.n%TYPE", `public."audit"."n" % type`, "Public.AUDIT.N%Type"} {
		t.Run(column, func(t *testing.T) {
			f := newFixture(t, `
				CREATE TABLE audit (n int);
				CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n `+column+` := NEW.n; BEGIN
				  INSERT INTO audit VALUES (n); RETURN NEW; END $$;
				CREATE TRIGGER audit AFTER INSERT ON event FOR EACH ROW EXECUTE FUNCTION audit()`)
			w := f.node(Config{})
			backend := func() string {
				return w.pool.run(f.Context(), attempt{statements: []statement{{sql: "SELECT pg_backend_pid()"}}}).verdict
			}
			const large = `{"insert": "event", "row": {"id": 3, "n": 5000000000}}`
			before := backend()
			f.settle(w, "a", time.Now(), ops(1, large))
			f.want("SELECT rejected->0->>'code' FROM levada.ledger", "bad_write")
			if after := backend(); after != before {
				t.Errorf("a bad value took the connection from process %s to %s", before, after)
			}
			f.exec("ALTER TABLE audit ALTER n TYPE bigint")
			f.settle(w, "b", time.Now(), ops(1, large))
			f.want("SELECT rejected FROM levada.ledger WHERE client = 'b'", "[]")
			f.want("SELECT n FROM audit", "5000000000")
		})
	}
}

// PL/pgSQL resolves %TYPE once for each session, and a value that is only rounded gives no error by which to notice.
func TestATriggersVariableKeepsNoFewerDigitsThanOnTheAppsOwnConnection(t *testing.T) {
	const function = `CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
		DECLARE n audit.n%TYPE := NEW.n / 100.0; BEGIN INSERT INTO audit VALUES (NEW.id, n); RETURN NEW; END $$`
	f := newFixture(t, "CREATE TABLE audit (id int8, n numeric(5, 1))", function,
		"CREATE TRIGGER audit AFTER INSERT ON event FOR EACH ROW EXECUTE FUNCTION audit()")
	w := f.node(Config{})
	for i, step := range []struct{ migration, plain string }{
		{"SELECT", "1.2"}, {"ALTER TABLE audit ALTER n TYPE numeric(6, 2)", "1.20"}, {function, "1.23"},
	} {
		f.exec("DELETE FROM event; DELETE FROM audit; " + step.migration)
		f.exec("INSERT INTO event VALUES (1, 123)")
		f.settle(w, "a", time.Now(), ops(uint64(i+1), `{"insert": "event", "row": {"id": 2, "n": 123}}`))
		f.want("SELECT n FROM audit WHERE id = 1", step.plain)
		if got := f.value("SELECT n FROM audit WHERE id = 2"); got != step.plain && got != "1.23" {
			t.Errorf("after %s, a write stored %s, and the app's own connection %s", step.migration, got, step.plain)
		}
	}
}
