package write

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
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

func TestWhatATriggerMakesOfADevicesOwnWriteFailsNoCondition(t *testing.T) {
	f := newFixture(t, `CREATE TABLE job (id int8 PRIMARY KEY, rev int8, status text, report text); INSERT INTO job VALUES (1, 1, 'open');
		CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  NEW.rev := OLD.rev + 1; NEW.status := lower(NEW.status); RETURN NEW; END $$;
		CREATE TRIGGER tidy BEFORE UPDATE ON job FOR EACH ROW EXECUTE FUNCTION tidy()`)
	w, schema := f.node(Config{}), row.NewSchema([]*row.Table{row.Ledger(), table("job", 1, "id int8", "rev int8", "status text", "report text")})
	schema.Rules = []byte(`{"job": {` + allColumns + `, "read": true, "write": true}}`)
	last := map[string]uint64{}
	try := func(client, sets, saw, want string) {
		t.Helper()
		last[client]++
		write := ops(last[client], `{"update": "job", "row": {"id": 1, `+sets+`}}, {"expect": "job", "row": {"id": 1, `+saw+`}}`)
		if client == "http" {
			write.Key = fmt.Sprintf("%032x.%032x", write.ID, 0)
		}
		f.runAll(w, client, schema, write)
		f.want(fmt.Sprintf(`SELECT coalesce(jsonb_path_query_first(rejected, '$[*] ? (@.id == %d).code') #>> '{}', 'saved')
			FROM levada.ledger WHERE client = '%s'`, write.ID, client), want)
	}
	const report = `"report": "x"`
	try("a", `"status": "Begun"`, `"rev": 1, "status": "open"`, "saved")
	try("a", report, `"rev": 1, "status": "Begun"`, "saved")
	try("a", report, `"rev": 2, "status": "begun"`, "saved") // it has seen only the first
	try("a", report, `"rev": 7`, "changed")
	try("a", report, `"status": "open"`, "changed")
	try("b", report, `"rev": 1`, "changed")
	try("a", report, `"rev": 2`, "saved")
	f.exec("UPDATE job SET report = 'another'")
	try("a", report, `"rev": 2`, "changed")
	try("a", report, `"rev": 6`, "saved")
	try("a", report, `"rev": 2`, "changed")
	try("http", report, `"rev": 7`, "saved")
	try("http", report, `"rev": 7`, "changed")
}
