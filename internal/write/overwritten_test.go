package write

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// pagesWith makes a table with two hidden rows, and a trigger that counts its runs and then runs some statements.
func pagesWith(statements string) string {
	return `CREATE TABLE page (id int8 PRIMARY KEY, owner text DEFAULT 'me', name text UNIQUE CHECK (name <> 'bad'));
		INSERT INTO page VALUES (1, 'you', 'taken'), (2, 'you', 'hidden');
		CREATE SEQUENCE runs;
		CREATE FUNCTION own() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  PERFORM nextval('runs'); ` + statements + ` RETURN NEW; END $$;
		CREATE TRIGGER own BEFORE INSERT OR UPDATE ON page FOR EACH ROW EXECUTE FUNCTION own()`
}

// nameless is what writePage returns for the code constraint, if the message says no more.
const nameless = "nameless"

// writePage returns the code of an operation's outcome.
func (f *fixture) writePage(w *Writer, op string) string {
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "name text")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "read": ["owner", "=", "me"], "write": ["owner", "=", "me"]}}`)
	f.exec("DELETE FROM levada.ledger; ALTER SEQUENCE runs RESTART")
	f.send(w, schema, ops(1, op))
	return f.value(`SELECT CASE WHEN rejected->0->>'code' = 'constraint' AND rejected->0->>'message' LIKE '%a constraint or a trigger refused it' THEN '` + nameless + `'
		ELSE coalesce(rejected->0->>'code', 'saved') END FROM levada.ledger`)
}

// The rule holds as the row is given, or by its default, but the trigger lets the user write no row at all.
func TestADuplicateTellsNoStrangerWhetherAnUpsertsRowIsHidden(t *testing.T) {
	f := newFixture(t, pagesWith("NEW.owner := 'you';"))
	w := f.node(Config{})
	for _, form := range []string{
		`{"upsert": "page", "row": {"id": %d, "owner": "me", "name": %q}}`, `{"upsert": "page", "row": {"id": %d, "name": %q}}`,
		`{"insert": "page", "row": {"id": %d, "owner": "me", "name": %q}}`, `{"insert": "page", "row": {"id": %d, "name": %q}}`,
	} {
		runs := map[string]bool{}
		for _, id := range []int{2, 3} {
			for _, name := range []string{"taken", "free", "bad"} {
				op := fmt.Sprintf(form, id, name)
				if code := f.writePage(w, op); code != "forbidden" {
					t.Errorf("%s was told %s", op, code)
				}
				runs[f.value("SELECT last_value FROM runs")] = true
			}
		}
		if len(runs) > 1 {
			t.Errorf("the trigger's runs tell the cases of %s apart: %v", form, runs)
		}
	}
}

func TestAUserWhomATriggerLetsInIsStillToldOfAConstraint(t *testing.T) {
	for _, statements := range []string{"NEW.owner := 'me';", "NEW.name := lower(NEW.name);"} {
		t.Run(statements, func(t *testing.T) {
			f := newFixture(t, pagesWith(statements))
			w := f.node(Config{})
			for id, verb := range map[int]string{3: "insert", 4: "upsert"} {
				for _, c := range [][2]string{{"taken", "constraint"}, {"bad", "constraint"}, {verb, "saved"}} {
					op := fmt.Sprintf(`{%q: "page", "row": {"id": %d, "owner": "me", "name": %q}}`, verb, id, c[0])
					if code := f.writePage(w, op); code != c[1] {
						t.Errorf("%s was told %s", op, code)
					}
				}
			}
		})
	}
}

func TestAFailureThatOwesNothingToOtherRowsIsToldDespiteATrigger(t *testing.T) {
	const refuses = "IF NEW.name = 'rude' THEN RAISE 'be polite'; END IF;"
	for statements, want := range map[string]string{
		refuses:                         "constraint",
		"NEW.owner := 'me';" + refuses:  "constraint",
		"PERFORM TG_RELID;" + refuses:   "constraint",
		"RAISE unique_violation;":       "constraint",
		"ASSERT NEW.name <> 'rude';":    "constraint",
		"UPDATE stock SET n = n - 1;":   "constraint",
		"PERFORM NEW.name::int;":        "bad_write",
		"PERFORM FROM a_dropped_table;": "bad_write",
		"":                              "bad_write", // the name is too long for its column
	} {
		t.Run(statements, func(t *testing.T) {
			f := newFixture(t, pagesWith(statements), `DELETE FROM page; ALTER TABLE page ALTER name TYPE varchar(4);
				CREATE TABLE stock (n int CHECK (n >= 0)); INSERT INTO stock VALUES (0)`)
			w, name := f.node(Config{}), "rude"
			if statements == "" {
				name = "lengthy"
			}
			for _, form := range []string{
				`{"insert": "page", "row": {"id": 3, "owner": "me", "name": %q}}`, `{"insert": "page", "row": {"id": 3, "name": %q}}`,
				`{"upsert": "page", "row": {"id": 3, "owner": "me", "name": %q}}`,
			} {
				if code := f.writePage(w, fmt.Sprintf(form, name)); code != want {
					t.Errorf("%s was told %s", form, code)
				}
			}
		})
	}
}

// Each trigger lets the user write no row at all. The first two cannot run on a stand-in.
func TestADuplicateTellsNoStrangerOfAHiddenKeyWhateverTheTrigger(t *testing.T) {
	for _, statements := range []string{
		"IF TG_RELID > 0 THEN NEW.owner := 'you'; END IF;",
		"NEW.owner := 'you'; ASSERT pg_typeof(NEW) = 'page'::regtype;",
		`"new"."owner" := 'you';`, "own.NEW.owner := 'you';", "NEW . owner /* not me */ := 'you';", "NEW.owner -- not me\n = 'you';",
		"SELECT NEW.name, 'you' INTO NEW.name, -- and not me\n NEW.owner;", "SELECT 'you' INTO /* not me */ NEW.owner;",
		"-- not me\rNEW.owner := 'you';",
		"NEW.owner := 'you'; IF pg_trigger_depth() = 1 THEN INSERT INTO page VALUES (9, 'you', NEW.name); END IF;",
	} {
		t.Run(statements, func(t *testing.T) {
			f := newFixture(t, pagesWith(statements))
			w := f.node(Config{})
			for _, verb := range []string{"insert", "upsert"} {
				for _, id := range []int{2, 3} {
					op := fmt.Sprintf(`{%q: "page", "row": {"id": %d, "owner": "me", "name": "taken"}}`, verb, id)
					if code := f.writePage(w, op); code != "forbidden" {
						t.Errorf("%s was told %s", op, code)
					}
				}
			}
		})
	}
}

func TestWithoutAStandInARowIsSavedOrForbidden(t *testing.T) {
	f := newFixture(t, pagesWith("IF TG_RELID > 0 THEN NEW.owner := 'me'; END IF;"))
	w := f.node(Config{})
	for id, verb := range map[int]string{3: "insert", 4: "upsert"} {
		for _, c := range [][2]string{{"taken", "forbidden"}, {"bad", "forbidden"}, {verb, "saved"}} {
			op := fmt.Sprintf(`{%q: "page", "row": {"id": %d, "owner": "me", "name": %q}}`, verb, id, c[0])
			if code := f.writePage(w, op); code != c[1] {
				t.Errorf("%s was told %s", op, code)
			}
		}
	}
}

func TestADuplicateTellsNoStrangerOfAHiddenKeyIfATriggerKnowsItsTable(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION is_page(r anyelement) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN pg_typeof(r) = ''public.page''::regtype; END';`+
		pagesWith(`IF is_page(NEW) AND NEW.name <> 'mine' THEN NEW.owner := 'you'; END IF;`))
	w := f.node(Config{})
	for op, want := range map[string]string{
		`{"insert": "page", "row": {"id": 2, "owner": "me", "name": "new"}}`:   nameless,
		`{"insert": "page", "row": {"id": 3, "owner": "me", "name": "new"}}`:   nameless,
		`{"insert": "page", "row": {"id": 3, "name": "taken"}}`:                nameless,
		`{"upsert": "page", "row": {"id": 2, "owner": "me", "name": "taken"}}`: nameless,
		`{"upsert": "page", "row": {"id": 3, "owner": "me", "name": "taken"}}`: nameless,
		`{"insert": "page", "row": {"id": 2, "owner": "me", "name": "mine"}}`:  "constraint",
	} {
		if got := f.writePage(w, op); got != want {
			t.Errorf("%s was %s", op, got)
		}
	}
}

const excludesNames = "ALTER TABLE page DROP CONSTRAINT page_name_key, ADD EXCLUDE (lower(name) WITH =) WHERE (id > 0);"

func TestAClashIsToldOnlyToAUserWhoseRealRowMeetsTheRule(t *testing.T) {
	for name, ddl := range map[string]string{
		"an exclusion": excludesNames + "CREATE TABLE link (page int8 REFERENCES page); INSERT INTO link VALUES (1)",
		"a rule also":  "CREATE RULE tell AS ON INSERT TO page DO ALSO NOTIFY pages",
		"a partition's index": `DROP TABLE page; CREATE TABLE page (id int8 PRIMARY KEY, owner text, name text) PARTITION BY LIST (id);
			CREATE TABLE pages PARTITION OF page (UNIQUE (name)) DEFAULT; INSERT INTO page VALUES (1, 'you', 'taken');
			CREATE TRIGGER own BEFORE INSERT ON page FOR EACH ROW EXECUTE FUNCTION own()`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pagesWith(`IF pg_typeof(NEW)::text ~ '^page' AND NEW.name <> 'mine' THEN NEW.owner := 'you'; END IF;`),
				ddl, "INSERT INTO page VALUES (9, 'you', 'mine')")
			w, runs := f.node(Config{}), map[string]string{}
			for name, want := range map[string]string{"taken": nameless, "free": nameless, "mine": "constraint"} {
				if got := f.writePage(w, `{"insert": "page", "row": {"id": 3, "owner": "me", "name": "`+name+`"}}`); got != want {
					t.Errorf("the name %s was told %s", name, got)
				}
				runs[name] = f.value("SELECT last_value FROM runs")
			}
			if runs["taken"] != runs["free"] {
				t.Errorf("the trigger's runs tell the names apart: %v", runs)
			}
			f.want("SELECT count(*) FROM page WHERE id IN (1, 9)", "2")
		})
	}
}

// The real row cannot be seen here if its name is taken. One trigger spoils a row only on the real table,
// and the other mends a row only on the stand-in.
func TestAStrangerIsToldTheSameOfATakenAndAFreeValueIfATriggerKnowsItsTable(t *testing.T) {
	const isReal = "pg_typeof(NEW) = 'public.page'::regtype"
	for statements, forms := range map[string][]string{
		"IF " + isReal + " THEN NEW.owner := 'you'; END IF;": {
			`{"insert": "page", "row": {"id": 3, "owner": "me", "name": %q}}`, `{"upsert": "page", "row": {"id": 3, "name": %q}}`,
		},
		"IF NOT " + isReal + " THEN NEW.owner := 'me'; END IF;": {
			`{"insert": "page", "row": {"id": 3, "owner": "you", "name": %q}}`, `{"upsert": "page", "row": {"id": 3, "owner": "you", "name": %q}}`,
		},
	} {
		t.Run(statements, func(t *testing.T) {
			f := newFixture(t, pagesWith(statements), `CREATE RULE ignore AS ON INSERT TO page WHERE NEW.id < 0 DO INSTEAD NOTHING`)
			w := f.node(Config{})
			for _, form := range forms {
				taken, free := f.writePage(w, fmt.Sprintf(form, "taken")), f.writePage(w, fmt.Sprintf(form, "free"))
				if taken != free || free != nameless && free != "forbidden" {
					t.Errorf("%s was told %s for a taken name, and %s for a free one", form, taken, free)
				}
				if hidden := f.writePage(w, strings.Replace(fmt.Sprintf(form, "free"), `"id": 3`, `"id": 2`, 1)); hidden != free {
					t.Errorf("%s was told %s for a hidden key, and %s for a free one", form, hidden, free)
				}
			}
		})
	}
}

func TestAUserWhoMeetsTheRuleIsToldOfAConstraintThoughItsRealRowCannotBeSeen(t *testing.T) {
	const keeps = `CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
		CREATE TRIGGER keep BEFORE DELETE ON page FOR EACH ROW EXECUTE FUNCTION keep()`
	for name, c := range map[string]struct{ ddl, beside, name, want string }{
		"a locked row":         {excludesNames, "BEGIN; SELECT FROM page FOR KEY SHARE", `"taken"`, nameless},
		"a trigger on deletes": {excludesNames + keeps, "", `"taken"`, nameless},
		"a rule instead":       {"CREATE RULE ignore AS ON INSERT TO page WHERE NEW.id < 0 DO INSTEAD NOTHING", "", `"taken"`, nameless},
		"an index that fails":  {"ALTER TABLE page DROP CONSTRAINT page_name_key, ADD EXCLUDE USING gist (int8range(id, 2) WITH &&)", "", `"free"`, nameless},
		"nulls that clash": {`DROP TABLE page; CREATE TABLE page (id int8 PRIMARY KEY, owner text, name text) PARTITION BY LIST (id);
			CREATE TABLE pages PARTITION OF page (UNIQUE NULLS NOT DISTINCT (name)) DEFAULT; INSERT INTO page VALUES (1, 'you');
			CREATE TRIGGER own BEFORE INSERT ON page FOR EACH ROW EXECUTE FUNCTION own()`, "", "null", nameless},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pagesWith(""), c.ddl)
			if _, err := pgtest.Connect(t, f.url).Exec(t.Context(), c.beside); err != nil {
				t.Fatal(err)
			}
			if got := f.writePage(f.node(Config{}), `{"insert": "page", "row": {"id": 3, "owner": "me", "name": `+c.name+`}}`); got != c.want {
				t.Errorf("the user was told %s", got)
			}
		})
	}
}
