package write

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

func TestATableWithARuleInsteadOfUpdatesIsWritten(t *testing.T) {
	f := newFixture(t, `INSERT INTO event VALUES (1, 1);
		CREATE RULE keep AS ON UPDATE TO event WHERE OLD.n < 0 DO INSTEAD NOTHING`)
	f.settle(f.node(Config{}), "a", time.Now(), ops(1, `{"update": "event", "row": {"id": 1, "n": 2}}`))
	f.want("SELECT rejected FROM levada.ledger", "[]")
}

func TestARuleInsteadOfAChangeLetsNoWritePastItsWriteRule(t *testing.T) {
	f := newFixture(t, `CREATE TABLE archive () INHERITS (notice);
		CREATE RULE route AS ON INSERT TO notice WHERE NEW.id > 100 DO INSTEAD INSERT INTO archive VALUES (NEW.*);
		CREATE RULE keep AS ON UPDATE TO notice WHERE OLD.id = 3 DO INSTEAD NOTHING;
		CREATE FUNCTION give() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.author := 2; RETURN NEW; END';
		CREATE TRIGGER give BEFORE INSERT ON notice FOR EACH ROW WHEN (NEW.id = 5) EXECUTE FUNCTION give()`)
	w := f.node(Config{})
	for i, c := range []struct {
		op   string
		want protocol.Code
	}{
		{`"insert": "notice", "row": {"id": 3, "author": 1}`, ""},
		{`"insert": "notice", "row": {"id": 101, "author": 1}`, ""},
		{`"upsert": "notice", "row": {"id": 4, "author": 1}`, ""},
		{`"upsert": "notice", "row": {"id": 4, "author": 1}`, ""},
		{`"insert": "notice", "row": {"id": 102, "author": 2}`, protocol.Forbidden},
		{`"insert": "notice", "row": {"id": 5, "author": 1}`, protocol.Forbidden},
		{`"update": "notice", "row": {"id": 4, "author": 2}`, protocol.Forbidden},
		{`"update": "notice", "row": {"id": 1, "author": 1}`, protocol.Forbidden},
		{`"upsert": "notice", "row": {"id": 1, "author": 1}`, protocol.Forbidden},
	} {
		if got := f.outcomeOf(w, uint64(i+1), "{"+c.op+"}"); got.Code != c.want {
			t.Errorf("%s: got %v", c.op, got)
		}
	}
	f.want("SELECT string_agg(id || ':' || author, ' ' ORDER BY id) FROM notice", "1:2 3:1 4:1 101:1")
}

func TestPostgresMakesAnIDBesideARuleInsteadOfInserts(t *testing.T) {
	f := newFixture(t, `ALTER TABLE event ALTER id SET GENERATED ALWAYS;
		CREATE RULE ignore AS ON INSERT TO event WHERE NEW.n < 0 DO INSTEAD NOTHING`)
	w := f.node(Config{})
	events := table("event", 1, "id int8", "n int8")
	events.Columns[0].Serial = true
	schema := row.NewSchema([]*row.Table{row.Ledger(), events})
	schema.Rules = []byte(`{"event": {` + allColumns + `, "write": true}}`)
	_, ledger := f.send(w, schema, ops(1, `{"insert": "event", "serial": "id", "row": {"id": 5000000000000001, "n": 7}},
		{"insert": "event", "serial": "id", "row": {"id": 5000000000000002, "n": 5000000000000001}}`))
	if result, rejection := ledger.Outcome(1); rejection != nil || len(result.IDs) != 2 || result.IDs[1][1] != "2" {
		t.Errorf("got %v and %v", result, rejection)
	}
	_, ledger = f.send(w, schema, ops(2, `{"insert": "event", "serial": "id", "row": {"id": 5000000000000003, "n": -1}}`))
	if got := told(ledger, 2); got != "constraint" {
		t.Errorf("an insert that the rule dropped was %s", got)
	}
	f.want("SELECT string_agg(id || ':' || n, ' ' ORDER BY id) FROM event", "1:7 2:1")
}

func TestAnIDThatIsDrawnAheadIsTheColumnsDefault(t *testing.T) {
	f := newFixture(t, `CREATE TABLE shard (id bigserial PRIMARY KEY, n int8);
		ALTER TABLE shard ALTER id SET DEFAULT nextval('shard_id_seq') * 1000 + 3;
		CREATE RULE ignore AS ON INSERT TO shard WHERE NEW.n < 0 DO INSTEAD NOTHING`)
	shard := table("shard", 1, "id int8", "n int8")
	shard.Columns[0].Serial = true
	schema := row.NewSchema([]*row.Table{row.Ledger(), shard})
	schema.Rules = []byte(`{"shard": {` + allColumns + `, "write": true}}`)
	f.send(f.node(Config{}), schema, ops(1, `{"insert": "shard", "serial": "id", "row": {"id": 5000000000000001, "n": 7}}`))
	f.want("SELECT id FROM shard", "1003")
}
