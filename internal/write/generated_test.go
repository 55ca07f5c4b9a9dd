package write

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

const threadDDL = `
CREATE TABLE thread (id int4 GENERATED ALWAYS AS IDENTITY (START 7) PRIMARY KEY, author int8, title text);
CREATE TABLE reply (id bigserial PRIMARY KEY, thread int4 REFERENCES thread, body text);
CREATE TABLE folder (id serial PRIMARY KEY, name text);
INSERT INTO folder VALUES (0, 'root');
CREATE FUNCTION swallow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER swallow BEFORE INSERT ON thread FOR EACH ROW WHEN (NEW.title = 'swallowed') EXECUTE FUNCTION swallow()`

func threadSchema() *row.Schema {
	tables := []*row.Table{
		table("thread", 1, "id int8", "author int8", "title text"), table("reply", 1, "id int8", "thread int8", "body text"),
		table("folder", 1, "id int8", "name text"),
	}
	for _, t := range tables {
		t.Columns[0].Serial = true
	}
	s := row.NewSchema(append([]*row.Table{row.Ledger(), table("notice", 1, "id int8", "author int8")}, tables...))
	s.Rules = json.RawMessage(`{"thread": {` + allColumns + `, "write": ` + isAuthor + `}, "notice": {` + allColumns + `, "write": true},
		"reply": {` + allColumns + `, "write": {"exists": {"from": "thread", "on": {"id": "thread"}, "where": ` + isAuthor + `}}},
		"folder": {` + allColumns + `, "write": {"exists": {"from": "folder", "where": ["id", "=", 0]}}}}`)
	return s
}

// send runs a write of client "c", and returns the code that would close the socket, and the ledger afterwards.
func (f *fixture) send(w *Writer, schema *row.Schema, write *protocol.Write) (code protocol.Code, ledger protocol.Ledger) {
	t := ticket{Client: "c", Issued: time.Now(), ID: write.ID, Settled: write.Settled}
	p := pending{write: write, claims: personOne, schema: func() *row.Schema { return schema }}
	if refusal := w.settle(f.Context(), t, p); refusal != nil {
		code = refusal.Code
	}
	if err := ledger.AddEntries([]byte(f.value("SELECT rejected FROM levada.ledger"))); err != nil {
		f.Fatal(err)
	}
	return code, ledger
}

func TestPostgresMakesIDsThatLaterOperationsUse(t *testing.T) {
	f := newFixture(t, threadDDL)
	w, schema := f.node(Config{}), threadSchema()
	temporary := strings.NewReplacer("$A", "5000000000000001", "$B", "5000000000000002")
	const newThread = `{"insert": "thread", "serial": "id", "row": {"id": $A, "author": 1}}`
	for i, c := range []struct{ name, ops, want string }{
		{"an identity", newThread, "[[thread 7]]"},
		{"a reference, which the rule sees as the real id", newThread + `,
			{"insert": "reply", "serial": "id", "row": {"id": "$B", "thread": $A}},
			{"update": "reply", "row": {"id": $B, "body": "edited"}}`, "[[thread 8] [reply 1]]"},
		{"a rule that reads its own table", `{"insert": "folder", "serial": "id", "row": {"id": $A}}`, "[[folder 1]]"},
		{"an id of an earlier write", `{"insert": "reply", "serial": "id", "row": {"id": $B, "thread": $A}}`, "missing_id"},
		{"an id of no write", `{"insert": "reply", "serial": "id", "row": {"id": $B, "thread": 7777777777777777}}`, "does not fit"},
		{"a real id under another sequence", newThread + `, {"insert": "folder", "row": {"id": $A}}`, "has a sequence"},
		{"inside a text", newThread + `, {"update": "thread", "row": {"id": $A, "title": "see #$A"}}`, "not an integer"},
		{"one id twice", newThread + "," + newThread, "another for each row"},
		{"a small id", `{"insert": "thread", "serial": "id", "row": {"id": 1, "author": 1}}`, "2^40"},
		{"no sequence", `{"insert": "notice", "serial": "id", "row": {"id": $A}}`, "constraint"},
		{"no such column", `{"insert": "thread", "serial": "x", "row": {"id": $A}}`, "integer column of the key"},
		{"an upsert", `{"upsert": "thread", "serial": "id", "row": {"id": $A, "author": 1}}`, "only an insert"},
		{"a row that a trigger drops",
			`{"insert": "thread", "serial": "id", "row": {"id": $A, "author": 1, "title": "swallowed"}}`,
			"constraint: op 1: a trigger skipped it"},
	} {
		write := ops(uint64(i+1), temporary.Replace(c.ops))
		write.Settled = write.ID - 1
		code, ledger := f.send(w, schema, write)
		result, rejection := ledger.Outcome(write.ID)
		if got := fmt.Sprint(result.IDs, rejection); code != "" || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s %s, want %s", c.name, code, got, c.want)
		}
	}
	f.want("SELECT string_agg(r::text, '') FROM reply r", "(1,8,edited)")
	f.want("SELECT count(*) FROM thread", "2")
}

func TestAQueuedInsertGetsItsIDHoweverPostgresNowMakesThat(t *testing.T) {
	const byTrigger = `CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := next_id(); RETURN NEW; END';
		CREATE TRIGGER number BEFORE INSERT ON notice FOR EACH ROW EXECUTE FUNCTION number()`
	const byDefault = "ALTER TABLE notice ALTER id SET DEFAULT next_id();"
	for name, c := range map[string]struct{ ddl, read, want, rows string }{
		"a default":                         {byDefault, "false", "[[notice 107]]", "(107,2)"},
		"a default beside a rule":           {byDefault + "CREATE RULE r AS ON INSERT TO notice WHERE false DO INSTEAD NOTHING", "false", "[[notice 107]]", "(107,2)"},
		"a trigger":                         {byTrigger, isAuthor, "[[notice 107]]", "(107,2)"},
		"a default that a trigger replaces": {byDefault + byTrigger, "false", "only to a user who may read", ""},
		"a trigger's hidden key":            {byTrigger, "false", "only to a user who may read", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `DELETE FROM notice; CREATE SEQUENCE ids;
				CREATE FUNCTION next_id() RETURNS int8 LANGUAGE sql AS $$ SELECT nextval('ids') * 100 + 7 $$`, c.ddl)
			schema := row.NewSchema([]*row.Table{row.Ledger(), table("notice", 1, "id int8", "author int8")})
			schema.Rules = []byte(`{"notice": {` + allColumns + `, "write": true, "read": ` + c.read + `}}`)
			_, ledger := f.send(f.node(Config{}), schema, ops(1, `{"insert": "notice", "serial": "id", "row": {"id": 5000000000000001, "author": 1}},
				{"update": "notice", "row": {"id": 5000000000000001, "author": 2}}`))
			result, rejection := ledger.Outcome(1)
			if got := fmt.Sprint(result.IDs, rejection); !strings.Contains(got, c.want) {
				t.Errorf("got %s, want %s", got, c.want)
			}
			f.want("SELECT string_agg(n::text, '') FROM notice n", c.rows)
		})
	}
}

// wantOutcome runs a first write, in which $A is a temporary id, and looks for a text in its ids or its rejection.
func (f *fixture) wantOutcome(schema *row.Schema, list, want string) {
	f.Helper()
	_, ledger := f.send(f.node(Config{}), schema, ops(1, strings.ReplaceAll(list, "$A", "5000000000000000")))
	result, rejection := ledger.Outcome(1)
	if got := fmt.Sprint(result.IDs, rejection); !strings.Contains(got, want) {
		f.Errorf("got %s, want %s", got, want)
	}
}

func TestAnIDIsToldBesideATriggerIfItsUserMayReadTheRow(t *testing.T) {
	const (
		insert   = `{"insert": "club", "serial": "id", "row": {"id": $A, "author": 1}}`
		join     = `, {"insert": "fellow", "row": {"club": $A, "author": 1}}`
		isFellow = `{"exists": {"from": "fellow", "on": {"club": "id"}, "where": ` + isAuthor + `}}`
		told     = "[[club 7]]"
		refused  = "op 1: an id that a trigger makes is told only"
	)
	for name, c := range map[string]struct{ key, read, ops, want string }{
		"a key with another default":        {"id, part", isAuthor, insert, told},
		"a hidden key with another default": {"id, part", isFellow, insert, refused},
		"a later operation shows the row":   {"id", isFellow, insert + join, told},
		"it shows the row to another user":  {"id", isFellow, insert + strings.Replace(join, "1", "2", 1), refused},
		"a later operation hides the row":   {"id", isAuthor, insert + `, {"update": "club", "row": {"id": $A, "author": 2}}`, told},
		"a later operation deletes the row": {"id", isAuthor, insert + `, {"delete": "club", "row": {"id": $A}}`, told},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE club (id int8 DEFAULT 7, part int8 DEFAULT 3, author int8, PRIMARY KEY (`+c.key+`));
				CREATE TABLE fellow (club int8 PRIMARY KEY, author int8);
				CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
				CREATE TRIGGER pass BEFORE INSERT ON club FOR EACH ROW EXECUTE FUNCTION pass()`)
			schema := row.NewSchema([]*row.Table{
				row.Ledger(), table("club", len(strings.Fields(c.key)), "id int8", "part int8", "author int8"), table("fellow", 1, "club int8", "author int8"),
			})
			schema.Rules = []byte(`{"club": {` + allColumns + `, "write": true, "read": ` + c.read + `}, "fellow": {` + allColumns + `, "write": true}}`)
			f.wantOutcome(schema, c.ops, c.want)
		})
	}
}

func TestAQueuedInsertGetsItsIDOnceItsKeyIsRetyped(t *testing.T) {
	const (
		rule   = "CREATE RULE r AS ON INSERT TO club WHERE false DO INSTEAD NOTHING;"
		padded = "ALTER TABLE club ALTER id SET DEFAULT '007'"
		told   = "[[club 1]]"
	)
	for name, c := range map[string]struct{ to, ddl, want, joined string }{
		"numeric":                    {"numeric", "", told, "1"},
		"a scale":                    {"numeric(12,2)", "", told, "1"},
		"text":                       {"text", "", told, "1"},
		"varchar":                    {"varchar(9)", "", told, "1"},
		"char":                       {"bpchar(9)", "", told, "1"},
		"text beside a rule":         {"text", rule, told, "1"},
		"varchar beside a rule":      {"varchar(9)", rule, told, "1"},
		"a fraction":                 {"numeric", "ALTER TABLE club ALTER id SET DEFAULT 1.5", `[[club "1.5"]]`, "1"},
		"a padded key":               {"text", padded, `[[club "007"]]`, "1"},
		"a padded key beside a rule": {"text", rule + padded, `[[club "007"]]`, "1"},
		"a key with separators":      {"bpchar(12)", "ALTER TABLE club ALTER id SET DEFAULT 'x,[7]: ^'", `[[club "x,[7]: ^"]]`, "1"},
		"a key beyond int8":          {"numeric", "ALTER TABLE club ALTER id SET DEFAULT 9223372036854775808", `[[club "9223372036854775808"]]`, "1"},
		"a key with a quote":         {"text", `ALTER TABLE club ALTER id SET DEFAULT '"7"'`, "no temporary id can stand", "0"},
		"a key with a backslash":     {"text", `ALTER TABLE club ALTER id SET DEFAULT '\7'`, "no temporary id can stand", "0"},
		"a long key":                 {"text", "ALTER TABLE club ALTER id SET DEFAULT repeat('x', 65)", "no temporary id can stand", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE club (id serial PRIMARY KEY, author int8); ALTER TABLE club ALTER id TYPE `+c.to+`;
				CREATE TABLE fellow (club `+c.to+` PRIMARY KEY REFERENCES club);`+c.ddl)
			base, _, _ := strings.Cut(c.to, "(")
			kind := strings.NewReplacer("varchar", "text", "bpchar", "text").Replace(base)
			club, fellow := table("club", 1, "id "+kind, "author int8"), table("fellow", 1, "club "+kind)
			club.Columns[0].Serial, club.Columns[0].Type.Name, fellow.Columns[0].Type.Name = true, base, base
			schema := row.NewSchema([]*row.Table{row.Ledger(), club, fellow})
			schema.Rules = []byte(`{"club": {` + allColumns + `, "write": true}, "fellow": {` + allColumns + `, "write": true}}`)
			f.wantOutcome(schema, `{"insert": "club", "serial": "id", "row": {"id": $A, "author": 1}},
				{"insert": "fellow", "row": {"club": $A}, "types": {"club": "int4"}},
				{"update": "club", "row": {"id": $A, "author": 2}, "types": {"id": "int4"}}`, c.want)
			f.want("SELECT count(*) FROM club c JOIN fellow f ON f.club = c.id WHERE author = 2", c.joined)
		})
	}
}

func TestResultsStayUntilTheyAreAcknowledgedAndAreBounded(t *testing.T) {
	f := newFixture(t, threadDDL)
	w, schema := f.node(Config{}), threadSchema()
	inserts := func(id uint64, rows int) *protocol.Write {
		var list []string
		for i := range rows {
			list = append(list, fmt.Sprintf(`{"insert": "thread", "serial": "id", "row": {"id": %d, "author": 1}}`, sqlgen.LeastClientID+i))
		}
		return ops(id, strings.Join(list, ","))
	}
	if _, ledger := f.send(w, schema, inserts(1, protocol.MaxGeneratedIDs+1)); len(ledger.Rejected) != 1 {
		t.Fatalf("a write of too many ids left %v", ledger)
	}
	var code protocol.Code
	var ledger protocol.Ledger
	id := uint64(1)
	for code == "" && id < 10 {
		id++
		code, ledger = f.send(w, schema, inserts(id, protocol.MaxGeneratedIDs))
	}
	first, _ := ledger.Outcome(2)
	if code != protocol.WriteGap || len(ledger.Results) != int(id-2) || len(first.IDs) != protocol.MaxGeneratedIDs {
		t.Fatalf("write %d got %q, with %d results and %d ids in the first", id, code, len(ledger.Results), len(first.IDs))
	}
	again := inserts(id, 1)
	again.Settled = id - 1
	if code, ledger = f.send(w, schema, again); code != "" || len(ledger.Results) != 1 || len(unacknowledged(ledger.Rejected)) != 0 {
		t.Errorf("after the acknowledgement: %q, with %d results", code, len(ledger.Results))
	}
}

func TestABackendReportsOneResultForTheWriteThatItClaimed(t *testing.T) {
	f := newFixture(t)
	mine := ticket{Client: "c", Issued: time.Now(), ID: 1}
	report := func(result string) error {
		_, err := f.conn.Exec(t.Context(), "SELECT levada.report($1, $2)", mine.String(), result)
		return err
	}
	const result = `{"value": ["\u0000", 1e131071]}`
	if report(result) == nil {
		t.Error("a result was taken for a write that was not claimed")
	}
	f.want(fmt.Sprintf("SELECT levada.claim('%s')", mine), "true")
	for _, bad := range []string{"7", "{", `{"value": "` + strings.Repeat("x", sqlgen.MaxResultBytes) + `"}`} {
		if report(bad) == nil {
			t.Errorf("%.20s was taken", bad)
		}
	}
	if err := report(result); err != nil || report(result) == nil {
		t.Errorf("the first result got %v, or a second was taken", err)
	}
	if got := f.rejections("c"); len(got) != 1 || got[0] != (protocol.Rejection{ID: 1, Code: protocol.Saved, Message: result}) {
		t.Errorf("the ledger has %v", got)
	}
}

func TestABarrierOnlyMovesTheLedger(t *testing.T) {
	f := newFixture(t)
	if code, ledger := f.send(f.node(Config{}), testSchema, &protocol.Write{ID: 1, Barrier: true}); code != "" || ledger.Rejected != nil {
		t.Errorf("got %q and %v", code, ledger)
	}
	f.want("SELECT last FROM levada.ledger", "1")
}

// A client sends protocol.MaxPendingWrites ahead, so its row always has that many results that it has yet to acknowledge.
func TestAQueueOfInsertsWithGeneratedIDsIsNotSlowed(t *testing.T) {
	f := newFixture(t, threadDDL)
	w, schema := f.node(Config{}), threadSchema()
	for id := uint64(1); id <= 2*protocol.MaxPendingWrites && w.paced.Load() == 0; id++ {
		write := ops(id, `{"insert": "thread", "serial": "id", "row": {"id": 5000000000000001, "author": 1}}`)
		write.Settled = id - min(id, protocol.MaxPendingWrites)
		if code, _ := f.send(w, schema, write); code != "" {
			t.Fatalf("write %d gave %q", id, code)
		}
	}
	if w.paced.Load() > 0 || w.saved.Load() != 2*protocol.MaxPendingWrites {
		t.Errorf("%d writes were slowed, and %d saved", w.paced.Load(), w.saved.Load())
	}
}
