package write

import (
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

func retitleIf(id int, from, to string) string {
	return fmt.Sprintf(`{"update": "doc", "row": {"id": %d, "title": %q}}, {"expect": "doc", "row": {"id": %[1]d, "title": %[3]q}}`, id, to, from)
}

const rejectionCodes = "SELECT string_agg(r->>'code', ' ') FROM levada.ledger, jsonb_array_elements(rejected) r"

func TestAConditionIsTestedBeforeItsWritesOperations(t *testing.T) {
	f := newFixture(t)
	f.runAll(f.node(Config{}), "a", testSchema, numbered(1,
		retitleIf(1, "ours", "second"),
		newDoc(3, "")+","+retitleIf(1, "ours", "stale"),
		`{"delete": "doc", "row": {"id": 1}}, {"expect": "doc", "row": {"id": 1, "parent": 7}}`,
		retitleIf(2, "hidden", "right"), retitleIf(2, "guess", "wrong"), retitleIf(9, "none", "missing"),
		`{"expect": "fixed", "row": {"id": 1}}`,
		`{"update": "doc", "expect": "doc", "row": {"id": 1, "title": "both"}}`,
		`{"update": "doc", "row": {"id": 1, "title": "keyless"}}, {"expect": "doc", "row": {"title": "second"}}`,
	)...)
	f.want(rejectionCodes, "changed changed not_found not_found not_found bad_write bad_write bad_write")
	f.want("SELECT array_agg(title ORDER BY id) FROM doc", "{second,hidden}")
}

func TestConditionalWritesShareATransactionAndSeeEachOther(t *testing.T) {
	f := newFixture(t, inertDoc)
	w := f.node(Config{Connections: 1})
	f.runAll(w, "a", testSchema, numbered(1, newDoc(3, ""), retitleIf(3, "t3", "u"), retitleIf(3, "u", "v"), retitleIf(1, "ours", "w"))...)
	f.want("SELECT count(DISTINCT xmin::text) || string_agg(title, '' ORDER BY id) FROM doc WHERE team = 1", "1wv")

	f.groupOf(w, testSchema, 1, retitleIf(3, "v", "x"), retitleIf(3, "v", "y"), retitleIf(3, "v", "z"))
	f.want(rejectionCodes, "changed changed")
}

func TestAConditionSeesTheCommitThatItWaitedFor(t *testing.T) {
	for change, want := range map[string]string{
		"UPDATE doc SET title = 'invoiced' WHERE id = 1":                     "changed",
		"UPDATE doc SET secret = 'other' WHERE id = 1":                       "",
		"UPDATE doc SET title = 'invoiced' WHERE id = 1; DELETE FROM member": "not_found",
	} {
		t.Run(change, func(t *testing.T) {
			f := newFixture(t)
			w, other, done := f.node(Config{}), pgtest.Connect(t, f.url), make(chan struct{})
			if _, err := other.Exec(t.Context(), "BEGIN; "+change); err != nil {
				t.Fatal(err)
			}
			go func() {
				defer close(done)
				f.runAll(w, "a", testSchema, ops(1, retitleIf(1, "ours", "reopened")))
			}()
			f.until("the write waits", func() bool {
				return f.value("SELECT count(*) > 0 FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") == "true"
			})
			if _, err := other.Exec(t.Context(), "COMMIT"); err != nil {
				t.Fatal(err)
			}
			<-done
			f.want(rejectionCodes, want)
			f.want("SELECT title = 'reopened' FROM doc WHERE id = 1", fmt.Sprint(want == ""))
		})
	}
}

const jobDDL = `CREATE TABLE job (id int8 PRIMARY KEY, rev int8, status text, report text);
	INSERT INTO job VALUES (1, 1, 'open')`

const tidyJobs = `CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	  NEW.rev := coalesce(OLD.rev, 0) + 1; NEW.status := lower(NEW.status); RETURN NEW; END $$;
	CREATE TRIGGER tidy BEFORE INSERT OR UPDATE ON job FOR EACH ROW EXECUTE FUNCTION tidy()`

// jobs sends the writes of one device.
type jobs struct {
	*fixture
	writer *Writer
	schema *row.Schema
	last   uint64
}

func newJobs(t *testing.T, ddl ...string) *jobs {
	f := newFixture(t, append([]string{jobDDL}, ddl...)...)
	f.exec("CREATE FUNCTION levada.has(text, bigint) RETURNS boolean RETURN true")
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("job", 1, "id int8", "rev int8", "status text", "report text")})
	schema.Rules = []byte(`{"job": {` + allColumns + `, "read": true, "write": true}}`)
	return &jobs{fixture: f, writer: f.node(Config{}), schema: schema}
}

// edit returns an update of the first job, with a condition unless saw is empty.
func (j *jobs) edit(name, sets, saw string, after ...string) *protocol.Write {
	text := `{"update": "job", "row": {"id": 1, ` + sets + `}}`
	if saw != "" {
		text += `, {"expect": "job", "row": {"id": 1, ` + saw + `}}`
	}
	j.last++
	write := ops(j.last, text)
	write.Ops[len(write.Ops)-1].After, write.As, write.Settled = after, name, j.last-1
	write.Ops = protocol.Guarded(write.Ops)
	return write
}

func (j *jobs) try(write *protocol.Write, want string) {
	j.Helper()
	j.runAll(j.writer, "a", j.schema, write)
	j.want(fmt.Sprintf(`SELECT coalesce(jsonb_path_query_first(rejected, '$[*] ? (@.id == %d).code') #>> '{}', 'saved')
		FROM levada.ledger WHERE last = %[1]d`, write.ID), want)
}

const report = `"report": "x"`

func TestWhatATriggerMakesOfANamedWriteFailsNoCondition(t *testing.T) {
	j := newJobs(t, tidyJobs)
	j.try(j.edit("a.1", `"status": "Begun"`, `"rev": 1, "status": "open"`), "saved")
	j.try(j.edit("a.2", report, `"rev": 1, "status": "Begun"`, "a.1"), "saved")
	j.try(j.edit("a.3", report, `"rev": 2, "status": "begun"`, "a.2"), "saved") // it has seen only the first
	j.try(j.edit("b.1", report, `"rev": 3`), "changed")                         // another tab's
	j.try(j.edit("b.2", report, `"rev": 2`, "a.2"), "changed")
	j.try(j.edit("a.4", report, ""), "saved")
	j.try(j.edit("a.5", report, ""), "saved")
	j.try(j.edit("b.3", report, `"rev": 4`, "a.5"), "changed")
	j.try(j.edit("b.4", report, `"rev": 3`, "a.4", "a.5"), "changed")
	j.try(j.edit("a.6", report, `"status": "begun"`, "a.4", "a.5"), "saved")
	j.try(j.edit("a.7", report, `"rev": 5`, "a.6"), "saved")
	j.exec("UPDATE job SET report = 'another'")
	j.try(j.edit("a.8", report, ""), "saved")
	j.try(j.edit("a.9", report, `"rev": 5`, "a.7", "a.8"), "changed")
}

func TestATrailIncludesInsertsAndDeferredTriggers(t *testing.T) {
	for name, early := range map[string]string{
		"run early": "", "left to the commit": "IF current_query() ~ 'run_deferred' THEN RAISE 'too early'; END IF;",
	} {
		t.Run(name, func(t *testing.T) {
			j := newJobs(t, `DELETE FROM job; CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN `+early+`
				  UPDATE job SET rev = rev + 1 WHERE id = NEW.id; RETURN NULL; END $$;
				CREATE CONSTRAINT TRIGGER later AFTER INSERT OR UPDATE OF report ON job INITIALLY DEFERRED
				FOR EACH ROW EXECUTE FUNCTION later()`)
			insert := j.edit("a.1", `"rev": 0`, "")
			insert.Ops[0].Insert, insert.Ops[0].Update = "job", ""
			j.try(insert, "saved")
			j.try(j.edit("a.2", report, `"rev": 0`, "a.1"), "saved")
			j.try(j.edit("a.3", report, ""), "saved")
			j.try(j.edit("a.4", report, `"rev": 0`, "a.2", "a.3"), "saved")
			j.want("SELECT rev FROM job", "4")
		})
	}
}

func TestAConditionNeedsTheWritesThatItNamesToBeSaved(t *testing.T) {
	j := newJobs(t)
	j.exec("UPDATE job SET rev = 2")
	first, second := func() *protocol.Write { return j.edit("a.1", `"rev": 2`, `"rev": 1`) },
		func() *protocol.Write { return j.edit("a.2", `"rev": 3`, `"rev": 2`, "a.1") }
	j.try(first(), "changed")
	j.try(second(), "changed")
	j.exec("UPDATE job SET rev = 1")
	j.runAll(j.writer, "a", j.schema, j.edit("a.2", report, `"rev": 1`, "a.1"), first()) // the retries in the wrong order
	j.want("SELECT (rev, report) FROM job", "(2,)")
	j.try(second(), "saved")
	j.try(j.edit("a.3", report, `"rev": 3`, "'"), "bad_write")
}

// nameless returns an edit as installation 42's client makes it.
func (j *jobs) nameless(origin, basis, sets, saw string) *protocol.Write {
	write := j.edit("", sets, saw)
	write.Origin, write.Basis = origin, basis
	return write
}

func (j *jobs) now() string { return "line:" + j.value("SELECT levada.present_lsn()") }

func TestANamelessConditionGoesByItsBasis(t *testing.T) {
	t.Run("the app raises the version", func(t *testing.T) {
		j := newJobs(t)
		offline := j.now()
		j.exec("UPDATE job SET rev = 2")
		j.try(j.nameless("zz_a.1", offline, `"rev": 2`, `"rev": 1`), "changed")
		j.try(j.nameless("zz_a.2", offline, `"rev": 3`, `"rev": 2`), "changed")
		j.try(j.nameless("zz_a.3", j.now(), `"rev": 3`, `"rev": 2`), "saved")
		j.try(j.edit("b.1", `"rev": 4`, `"rev": 3`, "zz_a.3"), "saved")
	})
	t.Run("a trigger does", func(t *testing.T) {
		j := newJobs(t, tidyJobs, "ALTER TABLE job ADD CHECK (report <> 'refused')")
		j.try(j.nameless("zz_a.1", j.now(), `"report": "refused"`, `"rev": 1`), "constraint")
		offline := j.now()
		j.try(j.nameless("zz_a.2", offline, report, `"rev": 1`), "saved")
		j.try(j.nameless("zz_a.3", offline, report, `"rev": 1`), "saved")
		j.exec("ALTER TABLE job DROP CONSTRAINT job_report_check")
		j.try(j.nameless("zz_a.4", offline, `"report": "refused"`, `"rev": 1`), "changed") // a retry
		offline = j.now()
		j.try(j.nameless("zz_a.5", offline, report, `"rev": 3`), "saved")
		j.try(j.nameless("zz_b.1", offline, `"report": "y"`, `"rev": 3`), "changed") // another tab
	})
}

func TestTheNotesForConditionsAreBoundedAndCollected(t *testing.T) {
	j := newJobs(t, tidyJobs)
	name := func(n int) string { return fmt.Sprint("a.", n) }
	writes := []*protocol.Write{j.edit(name(1), report, "")}
	for n := 2; n <= 2*sqlgen.MostSteps; n++ {
		writes = append(writes, j.edit(name(n), report, `"status": "open"`, name(n-1)))
	}
	for n := range 4 * ledger.MostSavedRanges {
		writes = append(writes, j.edit(fmt.Sprint("b.", 2*n), `"status": "open"`, ""))
	}
	for some := range slices.Chunk(writes, protocol.MaxPendingWrites) {
		j.runAll(j.writer, "a", j.schema, some...)
	}
	j.want("SELECT (rev, (SELECT array_agg(jsonb_array_length(cells->'2'->'steps')) FROM levada.trail)) FROM job",
		fmt.Sprintf("(%d,{%d})", 1+len(writes), sqlgen.MostSteps))
	j.want(fmt.Sprintf("SELECT count(*) BETWEEN %d AND 2 * %[1]d FROM levada.saved, unnest(numbers)", ledger.MostSavedRanges), "true")

	j.exec(fmt.Sprintf(`INSERT INTO levada.saved SELECT 'x', n, '{}', now() FROM generate_series(1, %d) n;
		SELECT levada.note_saved(jsonb_agg(jsonb_build_array('x', 'new' || n, 1, 1))) FROM generate_series(1, 500) n`, ledger.MostSavedRuns))
	j.want(fmt.Sprintf("SELECT count(*) < %d + 100 FROM levada.saved", ledger.MostSavedRuns), "true")

	const old = "now() - interval '98 days'"
	j.exec("INSERT INTO levada.unsaved VALUES ('', 0, " + old + "); UPDATE levada.trail SET touched = " + old +
		"; UPDATE levada.saved SET touched = " + old + " WHERE run <> 'a'")
	if err := j.writer.Keeper.Collect(t.Context()); err != nil {
		t.Fatal(err)
	}
	j.want("SELECT (SELECT count(*) FROM levada.trail) + (SELECT count(*) FROM levada.unsaved) || string_agg(run, '') FROM levada.saved", "0a")
}
