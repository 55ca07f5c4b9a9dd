package write

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

// The index on gate stops the upsert after Postgres has looked for its key, and before it has made any other entry.
const gatedEvents = `
ALTER TABLE event DROP CONSTRAINT event_pkey;
CREATE FUNCTION gate(int8) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN 0; END';
CREATE INDEX ON event (gate(n));
ALTER TABLE event ADD PRIMARY KEY (id);`

func TestAnUpsertThatLosesARaceForItsRowUpdatesThatRow(t *testing.T) {
	for _, constraint := range []string{"UNIQUE (n)", "EXCLUDE (n WITH =)"} {
		t.Run(constraint, func(t *testing.T) {
			f := newFixture(t, gatedEvents, "ALTER TABLE event ADD "+constraint)
			w := f.node(Config{})
			w.pool.config.RuntimeParams["lock_timeout"] = "0"
			q, _ := f.open(w, "c")
			f.exec("SELECT pg_advisory_lock(7)")
			q.Submit(ops(1, `{"upsert": "event", "row": {"id": 1, "n": 1}}`), personOne)
			f.until("the upsert is at the gate", func() bool {
				return f.value(`SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
					WHERE NOT granted AND datname = current_database()`) == "1"
			})
			f.exec("INSERT INTO event VALUES (1, 1)")
			f.exec("SELECT pg_advisory_unlock(7)")
			q.Submit(ops(2, `{"upsert": "event", "row": {"id": 2, "n": 1}}`), personOne)
			f.untilLast("c", "2")
			if list := f.rejections("c"); len(list) != 1 || list[0].ID != 2 || list[0].Code != protocol.Constraint {
				t.Errorf("only the second write takes another row's value, but the rejections are %+v", list)
			}
		})
	}
}

// upsertBehind sends an upsert that meets its row only as a conflict, which the SQL inserts. It returns the rejection's code.
func (f *fixture) upsertBehind(m sqlgen.Manner, sql string, schema *row.Schema, op string) string {
	w := f.node(Config{})
	w.pool.config.RuntimeParams["lock_timeout"] = "0"
	commit := f.begin(sql)
	go w.settle(f.Context(), ticket{Client: "c", Issued: time.Now(), ID: 1},
		pending{manner: m, write: ops(1, op), claims: personOne, schema: func() *row.Schema { return schema }})
	f.until("the upsert waits", func() bool {
		return f.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid' AND datname = current_database()") == "1"
	})
	commit()
	f.untilLast("c", "1")
	return f.value("SELECT rejected->0->>'code' FROM levada.ledger")
}

func eventsUpdatedIf(before, after string) *row.Schema {
	s := row.NewSchema([]*row.Table{row.Ledger(), table("event", 1, "id int8", "n int8"), table("member", 2, "team int8", "person int8")})
	s.Rules = []byte(`{"event": {"write": true, "insert": {"columns": "all"},
		"update": {"before": ` + before + `, "after": ` + after + `, "columns": ["n"]}}}`)
	return s
}

func TestAnUpsertThatLosesARaceSeesWhatCameWithItsRow(t *testing.T) {
	const member = `{"exists": {"from": "member", "on": {"team": "id"}, "where": ["person", "=", {"auth": "sub"}]}}`
	f := newFixture(t)
	if code := f.upsertBehind(sqlgen.Manner{}, "INSERT INTO event VALUES (7, 0); INSERT INTO member VALUES (7, 1)",
		eventsUpdatedIf(member, member), `{"upsert": "event", "row": {"id": 7, "n": 1}}`); code != "" {
		t.Errorf("a member's upsert was told %s", code)
	}
}

// A write runs firmly if its rule did not hold to the end of its first attempt. Its end then does not judge its own rows again.
func TestAnUpsertThatLosesARaceMustMeetItsRuleWithTheChangeInTheTable(t *testing.T) {
	f := newFixture(t)
	schema := eventsUpdatedIf("true", `{"not": {"exists": {"from": "event", "where": ["n", "=", 1]}}}`)
	if code := f.upsertBehind(sqlgen.Manner{Firm: true}, "INSERT INTO event VALUES (7, 0)", schema,
		`{"upsert": "event", "row": {"id": 7, "n": 1}}`); code != "forbidden" {
		t.Errorf("an update that breaks its rule got %q", code)
	}
}

func TestAStrangersUpsertRunsAsOftenWhetherOrNotItsValueIsTaken(t *testing.T) {
	f := newFixture(t, "CREATE TABLE person (id int8 PRIMARY KEY, email text UNIQUE, org int8 DEFAULT 2); INSERT INTO person VALUES (1, 'taken')")
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("event", 1, "id int8", "n int8"), table("person", 1, "id int8", "email text", "org int8")})
	schema.Rules = []byte(`{"event": {` + allColumns + `, "write": true},
		"person": {"write": ["org", "=", 1], "insert": {"columns": ["id", "email"]}, "update": {"columns": ["email"]}}}`)
	w := f.node(Config{})
	runs := func(id uint64, email string) string {
		f.exec("ALTER TABLE event ALTER id RESTART")
		f.send(w, schema, ops(id, `{"insert": "event", "row": {"n": 0}}, {"upsert": "person", "row": {"id": 9, "email": "`+email+`"}}`))
		return f.value("SELECT nextval('event_id_seq') - 1")
	}
	if taken, free := runs(1, "taken"), runs(2, "free"); taken != free {
		t.Errorf("it ran %s times for a value that is taken, and %s times for one that is free", taken, free)
	}
}

func TestAnUpsertByAKeyWithoutOverlapsIsRejected(t *testing.T) {
	f := newFixture(t)
	if f.value("current_setting('server_version_num')::int < 180000") == "true" {
		t.Skip("WITHOUT OVERLAPS came with Postgres 18")
	}
	f.exec("CREATE TABLE price (item int4range, valid int4range, PRIMARY KEY (item, valid WITHOUT OVERLAPS))")
	price := table("price", 2, "item", "valid")
	for i := range price.Columns {
		price.Columns[i].Type = row.Type{Kind: row.Other, Name: "int4range"}
	}
	schema := row.NewSchema([]*row.Table{row.Ledger(), price})
	schema.Rules = []byte(`{"price": {` + allColumns + `, "write": true}}`)
	w := f.node(Config{})
	q := w.Open(Socket{Client: "c", Issued: time.Now(), Schema: func() *row.Schema { return schema }, Fail: func(*protocol.Error) {}})
	defer q.Close()
	q.Submit(ops(1, `{"upsert": "price", "row": {"item": "[1,2)", "valid": "[1,2)"}}`), personOne)
	f.until("it is rejected or fails again", func() bool { return w.rejected.Load() > 0 || w.retried.Load() > mostOwnFailures })
	f.want("SELECT rejected->0->>'message' LIKE '%WITHOUT OVERLAPS%' FROM levada.ledger", "true")
}
