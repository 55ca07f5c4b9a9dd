package write

import (
	"fmt"
	"strings"
	"sync/atomic"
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

func TestAGivenValueIsJudgedAsItsTriggerLeavesIt(t *testing.T) {
	f := newFixture(t, redraftDDL)
	schema := redraftSchema(`["body", "=", "quiet"]`)
	if _, ledger := f.send(f.node(Config{}), schema, ops(1, `{"update": "post", "row": {"id": 1, "body": "QUIET"}}`)); len(ledger.Rejected) > 0 {
		t.Errorf("a value that its trigger makes allowed was told %s", ledger.Rejected[0].Code)
	}
}

// The user may write the accounts of "me" that have under 10. The account 2 is hidden, and has the name "theirs".
const accountDDL = `
CREATE TABLE account (id int8 PRIMARY KEY, owner text, name text UNIQUE, amount numeric(3, 1), kind text DEFAULT 'plain');
CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.name = 'skip' THEN INSERT INTO fixed VALUES (1); RETURN NULL; END IF;
  NEW.owner := lower(NEW.owner);
  RETURN NEW; END $$;
CREATE TRIGGER tidy BEFORE INSERT OR UPDATE ON account FOR EACH ROW EXECUTE FUNCTION tidy()`

// tryAccount sends one operation on the accounts, and returns what the user can observe: the outcome, the number of runs,
// and whether the write waited for the log.
func (f *fixture) tryAccount(rule, verb, values string) (code protocol.Code, runs string, waited bool) {
	f.exec(`DELETE FROM levada.ledger; DELETE FROM account; DELETE FROM event; DELETE FROM fixed; ALTER TABLE event ALTER id RESTART;
		INSERT INTO account VALUES (1, 'me', 'mine', 1), (2, 'you', 'theirs', 1)`)
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("event", 1, "id int8", "n int8"),
		table("account", 1, "id int8", "owner text", "name text", "amount numeric", "kind text")})
	schema.Rules = []byte(`{"event": {` + allColumns + `, "write": true}, "account": {` + allColumns + `, "write": ` + rule + `}}`)
	var asked atomic.Bool
	w := f.node(Config{Reached: f.pastEveryCommit(func() { asked.Store(true) })})
	defer w.Close()
	_, ledger := f.send(w, schema, ops(1, `{"insert": "event", "row": {"n": 0}}, {"`+verb+`": "account", "row": {`+values+`}}`))
	if len(ledger.Rejected) > 0 {
		code = ledger.Rejected[0].Code
	}
	return code, f.value("SELECT nextval('event_id_seq') - 1"), asked.Load()
}

const mine, cheap = `["owner", "=", "me"]`, `["amount", "<=", 10]`

func TestARowIsJudgedAsItIsStored(t *testing.T) {
	f := newFixture(t, accountDDL)
	for _, op := range [][2]string{{"insert", "9"}, {"upsert", "9"}, {"upsert", "1"}, {"update", "1"}} {
		for _, c := range []struct {
			rule, values string
			want         protocol.Code
		}{
			{mine, `"owner": "ME"`, ""},
			{mine, `"owner": "YOU"`, protocol.Forbidden},
			{mine, `"owner": "ME", "name": "theirs"`, protocol.Constraint},
			{mine, `"owner": "YOU", "name": "theirs"`, protocol.Forbidden},
			{mine, `"owner": "YOU", "name": "skip"`, protocol.Forbidden},
			{cheap, `"amount": "10.04"`, ""},
			{cheap, `"amount": "10.05"`, protocol.Forbidden},
			{cheap, `"amount": "1000"`, protocol.Forbidden},
		} {
			if code, _, _ := f.tryAccount(c.rule, op[0], `"id": `+op[1]+", "+c.values); code != c.want {
				t.Errorf("the %s of %s with %s gave %q, want %q", op[0], op[1], c.values, code, c.want)
			}
		}
	}
}

func TestAStrangerWhoIsLeftToTriggersLearnsNothingOfAHiddenRow(t *testing.T) {
	f := newFixture(t, accountDDL)
	observe := func(rule, verb, values string) string { return fmt.Sprintln(f.tryAccount(rule, verb, values)) }
	for _, rule := range []string{mine, `{"and": [` + mine + `, ` + cheap + `, ["kind", "=", "plain"]]}`} {
		for _, verb := range []string{"insert", "upsert"} {
			for _, amount := range []string{"1", "1000"} {
				values := `"owner": "YOU", "amount": "` + amount + `", `
				want := observe(rule, verb, values+`"id": 9, "name": "free"`)
				for _, guess := range []string{`"id": 2, "name": "free"`, `"id": 9, "name": "theirs"`, `"id": 2, "name": "skip"`, `"id": 9, "name": "skip"`} {
					if got := observe(rule, verb, values+guess); got != want || !strings.HasPrefix(got, "forbidden") {
						t.Errorf("under %s, the %s of %s gave %q, and a wrong guess %q", rule, verb, values+guess, got, want)
					}
				}
			}
		}
	}
}

func TestATriggerMendsARowHoweverItIsWritten(t *testing.T) {
	f := newFixture(t, accountDDL)
	for _, body := range []string{
		`IF true THEN new."owner" = 'me'; END IF`, "-- why\rNEW.owner = 'me'",
		"SELECT 'x', 'me' INTO STRICT NEW.name, -- why\n NEW.owner", `RETURN jsonb_populate_record(NEW, '{"owner": "me"}')`,
	} {
		f.exec("CREATE OR REPLACE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.owner = 'ME' THEN " +
			body + "; END IF; RETURN NEW; END $$")
		for verb, id := range map[string]string{"insert": "9", "update": "1"} {
			if code, _, _ := f.tryAccount(mine, verb, `"owner": "ME", "id": `+id); code != "" {
				t.Errorf("an %s that %q mends was told %s", verb, body, code)
			}
		}
	}
}

func TestARoleThatMayMakeNoTemporaryTableGetsAStandIn(t *testing.T) {
	f := newFixture(t, accountDDL)
	name := f.value("SELECT current_database()")
	f.exec(fmt.Sprintf(`BEGIN; CREATE ROLE %s; REVOKE TEMPORARY ON DATABASE %[1]s FROM PUBLIC; GRANT CREATE ON DATABASE %[1]s TO %[1]s;
		GRANT USAGE ON SCHEMA levada TO %[1]s; GRANT SELECT ON account TO %[1]s; SET LOCAL ROLE %[1]s`, quote(name)))
	f.want(`SELECT made->>'owner' FROM levada.with_triggers('account', '{"owner": "ME"}', '{owner}', 'public') made`, "me")
	f.want("SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'levada %'", "0")
}

// Postgres refuses to update a table that is published and has no key.
func TestAStandInIsInNoPublication(t *testing.T) {
	f := newFixture(t, accountDDL, "CREATE PUBLICATION everything FOR ALL TABLES", "INSERT INTO account VALUES (1, 'me')",
		`CREATE OR REPLACE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  NEW.owner := lower(NEW.owner); NEW.kind := TG_TABLE_NAME; RETURN NEW; END $$`)
	f.want(`SELECT made->>'owner' FROM account r, levada.with_triggers('account', '{"owner": "YOU"}', '{owner}', 'public', r::text) made`, "you")
}

func TestRoundingChangesOnlyWhatAColumnWould(t *testing.T) {
	f := newFixture(t, `CREATE TYPE pair AS (a text, b text); CREATE DOMAIN couple AS pair; CREATE DOMAIN price AS numeric(3, 1) CHECK (VALUE > 0);
		CREATE TABLE sample (pair pair, couple couple, price price, prices numeric(3, 1)[], at time(0), code varchar(2), pairs pair[])`)
	for _, c := range [][3]string{
		{"pair", "'(a,b)'", "(a,b)"}, {"pair", "NULL", ""}, {"couple", "NULL", ""}, {"pairs", `'{"(a,b)"}'`, `{"(a,b)"}`},
		{"price", "'1.04'", "1.0"}, {"price", "'-1.04'", "-1.04"}, {"price", "NULL", ""},
		{"prices", "'[0:0]={1.06}'", "[0:0]={1.1}"}, {"at", "'10:00:00.6'", "10:00:01"}, {"code", "'ab '", "ab"},
	} {
		f.want(fmt.Sprintf("SELECT levada.rounded(coalesce(%s, (NULL::sample).%s), 'sample', '%[2]s')", c[1], c[0]), c[2])
	}
}
