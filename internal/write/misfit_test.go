package write

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func TestARenamedLabelOfARuleRejectsNoWrite(t *testing.T) {
	f := newFixture(t, "CREATE TYPE mood AS ENUM ('sad', 'fine', 'happy')",
		"CREATE TABLE day (id int8 PRIMARY KEY, mood mood); INSERT INTO day VALUES (1, 'happy')")
	earlier := row.NewSchema([]*row.Table{row.Ledger(), table("day", 1, "id int8", "mood mood"), table("event", 1, "id int8", "n int8")})
	earlier.Rules = []byte(`{"event": {` + allColumns + `, "write": {"exists": {"from": "day", "where": ["mood", "=", "happy"]}}}}`)
	later, err := row.ParseSchema(bytes.ReplaceAll(earlier.Text(), []byte("happy"), []byte("glad")))
	if err != nil {
		t.Fatal(err)
	}
	var schema atomic.Pointer[row.Schema]
	schema.Store(earlier)
	w := f.node(Config{Reached: f.pastEveryCommit(func() { schema.Store(later) })})

	f.exec("ALTER TYPE mood RENAME VALUE 'happy' TO 'glad'")
	p := pending{write: ops(1, `{"insert": "event", "row": {"id": 1}}`), claims: personOne, schema: schema.Load}
	if refusal := w.settle(t.Context(), ticket{Client: "a", Issued: time.Now(), ID: 1}, p); refusal != nil {
		t.Fatal(refusal)
	}
	f.want("SELECT rejected FROM levada.ledger", "[]")
}

// Without the event trigger, the key can be back before a tailer has looked, so that the node never hears of a migration.
func TestAWriteWaitsWhileItsTableHasNoKey(t *testing.T) {
	for name, c := range map[string]struct{ ddl, op string }{
		"an update": {"CREATE PUBLICATION p FOR TABLE event", `{"update": "event", "row": {"id": 1, "n": 1}}`},
		"an upsert": {"SELECT", `{"upsert": "event", "row": {"id": 1, "n": 1}}`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, c.ddl, "INSERT INTO event VALUES (1, 0); ALTER TABLE event DROP CONSTRAINT event_pkey")
			w := f.node(hasty)
			q, _ := f.open(w, "c")
			q.Submit(ops(1, c.op), personOne)
			f.until("it has failed often", func() bool { return w.retried.Load() > mostOwnFailures || w.rejected.Load() > 0 })
			f.exec("ALTER TABLE event ADD PRIMARY KEY (id)")
			f.untilLast("c", "1")
			f.want("SELECT rejected FROM levada.ledger", "[]")
		})
	}
}

func TestAWriteWhoseTriggerUpdatesATableThatNeverHasAKeyIsGivenUp(t *testing.T) {
	f := newFixture(t, `CREATE TABLE tally AS SELECT 0 AS n; CREATE PUBLICATION p FOR TABLE tally;
		CREATE FUNCTION count_it() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE tally SET n = n + 1; RETURN NULL; END';
		CREATE TRIGGER count_it AFTER INSERT ON event FOR EACH ROW WHEN (NEW.n = 1) EXECUTE FUNCTION count_it()`)
	q, _ := f.open(f.node(hasty), "c")
	q.Submit(ops(1, `{"insert": "event", "row": {"n": 1}}`), personOne)
	q.Submit(ops(2, `{"insert": "event", "row": {"n": 0}}`), personOne)
	f.wantGivenUp("c", "SQLSTATE 55000")
}

func TestAnUpsertWaitsForItsKeyAlsoIfPostgresLogsParameters(t *testing.T) {
	f := newFixture(t, "ALTER TABLE event DROP CONSTRAINT event_pkey")
	f.exec("ALTER DATABASE " + f.value("quote_ident(current_database())") + " SET log_parameter_max_length_on_error = 200")
	w := f.node(Config{})
	q, _ := f.open(w, "c")
	q.Submit(ops(1, `{"upsert": "event", "row": {"id": 1, "n": 1}}`), personOne)
	f.until("it has failed", func() bool { return w.retried.Load() > 0 || w.rejected.Load() > 0 })
	f.exec("ALTER TABLE event ADD PRIMARY KEY (id)")
	f.untilLast("c", "1")
	f.want("SELECT rejected FROM levada.ledger", "[]")
}

func TestAStrangersInsertWaitsForTheLogWhetherOrNotItsTriggerFindsARow(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION inherit() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN SELECT author INTO STRICT NEW.n FROM notice WHERE id = NEW.id; RETURN NEW; END';
		CREATE TRIGGER inherit BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION inherit()`)
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("event", 1, "id int8", "n int8")})
	schema.Rules = []byte(`{"event": {"insert": {"after": ["n", "=", {"auth": "sub"}], "columns": ["id"]}}}`)
	var asked atomic.Bool
	w := f.node(Config{Reached: f.pastEveryCommit(func() { asked.Store(true) })})
	waits := func(id uint64, notice string) bool {
		f.send(w, schema, ops(id, `{"insert": "event", "row": {"id": `+notice+`}}`))
		return asked.Swap(false)
	}
	if hidden, missing := waits(1, "1"), waits(2, "2"); hidden != missing {
		t.Errorf("it waited for a hidden row: %v; for a missing one: %v", hidden, missing)
	}
	f.want("SELECT jsonb_path_query_array(rejected, '$[*].code') FROM levada.ledger", `["forbidden", "forbidden"]`)
}

// people has a row with the id 1 and the e-mail address "taken". Its rule reads org, which no client can give.
func (f *fixture) people(allowedOrg string) *row.Schema {
	f.exec("CREATE TABLE person (id int8 PRIMARY KEY, email text UNIQUE, org int8 DEFAULT 2); INSERT INTO person VALUES (1, 'taken')")
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("event", 1, "id int8", "n int8"), table("person", 1, "id int8", "email text", "org int8")})
	schema.Rules = []byte(`{"event": {` + allColumns + `, "write": true},
		"person": {"write": ["org", "=", ` + allowedOrg + `], "insert": {"columns": ["id", "email"]}, "update": {"columns": ["email"]}}}`)
	return schema
}

func TestAStrangersUpsertRunsAndWaitsAlikeWhetherOrNotItsRowExists(t *testing.T) {
	f := newFixture(t)
	schema := f.people("1")
	var asked atomic.Bool
	w := f.node(Config{Reached: f.pastEveryCommit(func() { asked.Store(true) })})
	send := func(id uint64, key string) (runs string, waited bool) {
		f.exec("ALTER TABLE event ALTER id RESTART")
		f.send(w, schema, ops(id, `{"insert": "event", "row": {"n": 0}}, {"upsert": "person", "row": {"id": `+key+`, "email": "free"}}`))
		return f.value("SELECT nextval('event_id_seq') - 1"), asked.Swap(false)
	}
	hiddenRuns, hiddenWaited := send(1, "1")
	if runs, waited := send(2, "9"); runs != hiddenRuns || waited != hiddenWaited {
		t.Errorf("for a hidden row: %s runs, waited %v; for a missing one: %s runs, waited %v", hiddenRuns, hiddenWaited, runs, waited)
	}
	f.want("SELECT jsonb_path_query_array(rejected, '$[*].code') FROM levada.ledger", `["forbidden", "forbidden"]`)
}

func TestAnAllowedUserIsToldOfAConstraintWithoutWaitingForTheLog(t *testing.T) {
	f := newFixture(t)
	schema := f.people("2")
	var asked atomic.Bool
	w := f.node(Config{Reached: f.pastEveryCommit(func() { asked.Store(true) })})
	f.send(w, schema, ops(1, `{"insert": "person", "row": {"id": 9, "email": "taken"}}`))
	f.want("SELECT rejected->0->>'code' FROM levada.ledger", "constraint")
	if asked.Load() {
		t.Error("it waited for the log")
	}
}
