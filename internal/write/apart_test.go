package write

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestATriggerMayTruncateWhatTheRuleReads(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION empty() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  TRUNCATE member;
		  IF NEW.title = 'itself' THEN TRUNCATE doc; END IF;
		  RETURN NULL; END $$;
		CREATE TRIGGER empty AFTER INSERT OR UPDATE OR DELETE ON doc FOR EACH ROW EXECUTE FUNCTION empty()`)
	w := f.node(Config{})
	for i, c := range []struct {
		op   string
		want protocol.Code
	}{
		{`"update": "doc", "row": {"id": 1, "title": "x"}`, ""},
		{`"insert": "doc", "row": {"id": 3, "team": 1, "title": "a"}`, ""},
		{`"upsert": "doc", "row": {"id": 4, "team": 1, "title": "b"}`, ""},
		{`"upsert": "doc", "row": {"id": 4, "team": 1, "title": "c"}`, ""},
		{`"delete": "doc", "row": {"id": 3}`, ""},
		{`"insert": "doc", "row": {"id": 5, "team": 2, "title": "d"}`, protocol.Forbidden},
		{`"update": "doc", "row": {"id": 1, "team": 2}`, protocol.Forbidden},
		{`"insert": "doc", "row": {"id": 5, "title": "by default in team 2"}`, protocol.Forbidden},
		{`"insert": "doc", "row": {"id": 5, "team": 1, "title": "move"}`, protocol.Forbidden},
		{`"update": "doc", "row": {"id": 1, "title": "move"}`, protocol.Forbidden},
		{`"update": "doc", "row": {"id": 1, "title": "itself"}`, protocol.Constraint}, // as in Postgres
	} {
		f.exec("INSERT INTO member VALUES (1, 1) ON CONFLICT DO NOTHING")
		if got := f.outcomeOf(w, uint64(i+1), "{"+c.op+"}"); got.Code != c.want {
			t.Errorf("%s: got %v", c.op, got)
		}
	}
	f.want("SELECT string_agg(title, ' ' ORDER BY id) FROM doc", "x hidden c")
	if retried := w.retried.Load(); retried > 0 {
		t.Errorf("%d attempts were put off", retried)
	}
}

func TestATriggerThatTruncatesCannotMoveARowPastItsRule(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION empty() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE member; RETURN NEW; END';
		CREATE TRIGGER empty BEFORE INSERT OR UPDATE ON doc FOR EACH ROW EXECUTE FUNCTION empty()`)
	w := f.node(Config{})
	for i, op := range []string{
		`{"update": "doc", "row": {"id": 1, "title": "move"}}`,
		`{"upsert": "doc", "row": {"id": 3, "team": 1, "title": "move"}}`,
		`{"insert": "doc", "row": {"id": 3, "title": "by default in team 2"}}`,
		`{"insert": "doc", "row": {"id": 3, "team": 2, "title": "not mine"}}`,
	} {
		if got := f.outcomeOf(w, uint64(i+1), op); got.Code != protocol.Constraint {
			t.Errorf("%s: got %v", op, got)
		}
	}
	f.want("SELECT count(*) FROM doc WHERE id = 3 OR title = 'move'", "0")
	f.want("SELECT (count(*) > 0)::text FROM member", "true")
	if retried := w.retried.Load(); retried > 0 {
		t.Errorf("%d attempts were put off", retried)
	}
}
