package write

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const redraftDDL = `
CREATE TABLE post (id int8 PRIMARY KEY, body text UNIQUE, state text NOT NULL DEFAULT 'draft');
CREATE FUNCTION redraft() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.body = 'gone' THEN DELETE FROM post WHERE id = OLD.id; RETURN NULL; END IF;
  IF NEW.body NOT LIKE 'minor%' THEN NEW.state := 'draft'; END IF;
  NEW.body := lower(NEW.body);
  RETURN NEW; END $$;
INSERT INTO post VALUES (1, 'first', 'approved'), (2, 'minor, and taken', 'approved');
CREATE TRIGGER redraft BEFORE INSERT OR UPDATE OF body ON post FOR EACH ROW EXECUTE FUNCTION redraft()`

func redraftSchema(after string) *row.Schema {
	s := row.NewSchema([]*row.Table{row.Ledger(), table("post", 1, "id int8", "body text", "state text")})
	s.Rules = []byte(`{"post": {"read": true, "write": true, "insert": {"columns": "all"},
		"update": {"before": true, "after": ` + after + `, "columns": ["body"]}}}`)
	return s
}

const isDraft = `["state", "=", "draft"]`

func TestAnUpdateIsJudgedByWhatItsTriggersMakeOfTheOtherColumns(t *testing.T) {
	f := newFixture(t, redraftDDL)
	w, schema, id := f.node(Config{}), redraftSchema(isDraft), uint64(0)
	for _, verb := range []string{"update", "upsert"} {
		for _, c := range []struct {
			row, post string
			code      protocol.Code
		}{
			{`"body": "edited"`, "(1,edited,draft)", ""},
			{`"body": "minor"`, "(1,first,approved)", protocol.Forbidden},
			{`"body": "minor, and taken"`, "(1,first,approved)", protocol.Forbidden},
			{`"body": "gone"`, "(1,first,approved)", protocol.Forbidden}, // the trigger's own work is never checked
			{`"state": "approved"`, "(1,first,approved)", protocol.Forbidden},
		} {
			f.exec("UPDATE post SET body = 'first' WHERE id = 1; UPDATE post SET state = 'approved'")
			id++
			write := ops(id, `{"`+verb+`": "post", "row": {"id": 1, `+c.row+`}}`)
			write.Settled = id - 1
			var code protocol.Code
			_, ledger := f.send(w, schema, write)
			if _, rejection := ledger.Outcome(id); rejection != nil {
				code = rejection.Code
			}
			if post := f.value("SELECT post FROM post WHERE id = 1"); code != c.code || post != c.post {
				t.Errorf("%s of %s: got %q and %s, want %q and %s", verb, c.row, code, post, c.code, c.post)
			}
		}
	}
}

// The row comes after the upsert has looked for it, so the upsert meets it as a conflict.
func TestAnUpsertIsJudgedByTheRuleForUpdatesIfItsRowComesMeanwhile(t *testing.T) {
	f := newFixture(t, redraftDDL)
	w := f.node(Config{})
	w.pool.config.RuntimeParams["lock_timeout"] = "0"
	commit := f.begin("INSERT INTO post VALUES (3, 'minor', 'approved')")
	schema := redraftSchema(isDraft)
	q := w.Open(Socket{Client: "c", Issued: time.Now(), Schema: func() *row.Schema { return schema }, Fail: func(*protocol.Error) {}})
	defer q.Close()
	q.Submit(ops(1, `{"upsert": "post", "row": {"id": 3, "body": "minor too"}}`), personOne)
	f.until("the upsert waits", func() bool {
		return f.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid' AND datname = current_database()") == "1"
	})
	commit()
	f.untilLast("c", "1")
	f.want("SELECT rejected->0->>'code' FROM levada.ledger", "forbidden")
}
