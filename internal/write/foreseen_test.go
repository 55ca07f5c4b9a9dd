package write

import (
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// In each of these, no RETURNING can judge a doc by its rule.
var withoutReturning = map[string]string{
	"rules": `CREATE RULE ignore AS ON INSERT TO doc WHERE NEW.id < 0 DO INSTEAD NOTHING;
		CREATE RULE keep AS ON UPDATE TO doc WHERE NEW.id < 0 DO INSTEAD NOTHING`,
	"a truncate": `CREATE FUNCTION empty() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE member; RETURN NULL; END';
		CREATE TRIGGER empty AFTER INSERT OR UPDATE ON doc FOR EACH ROW EXECUTE FUNCTION empty()`,
}

func teamBy(statements string) string {
	return `CREATE FUNCTION place() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + statements + ` RETURN NEW; END $$;
		CREATE TRIGGER place BEFORE INSERT OR UPDATE ON doc FOR EACH ROW EXECUTE FUNCTION place()`
}

func TestAValueThatATriggerMakesIsJudgedWhereNoReturningCan(t *testing.T) {
	for name, ddl := range withoutReturning {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, ddl, teamBy(`NEW.team := left(NEW.title, 1);
				INSERT INTO member (team, person) VALUES (NEW.team, 1) ON CONFLICT DO NOTHING;`),
				`CREATE FUNCTION rejoin() RETURNS trigger LANGUAGE plpgsql AS
				   'BEGIN INSERT INTO member VALUES (1, 1) ON CONFLICT DO NOTHING; RETURN NULL; END';
				 CREATE TRIGGER rejoin AFTER INSERT ON event EXECUTE FUNCTION rejoin()`)
			w, id := f.node(Config{}), uint64(0)
			for i, form := range []string{
				`{"insert": "doc", "row": {"id": 3, "title": "%s"}}`,
				`{"insert": "doc", "row": {"id": 4, "title": "1"}}, {"insert": "event", "row": {"n": 1}},
				 {"insert": "doc", "row": {"id": 5, "title": "%s"}}`,
				`{"upsert": "doc", "row": {"id": 6, "title": "%s"}}`,
				`{"upsert": "doc", "row": {"id": 6, "team": 2, "title": "%s"}}`,
				`{"update": "doc", "row": {"id": 1, "team": 2, "title": "%s"}}`,
			} {
				for _, team := range []int{2, 1} {
					f.exec("INSERT INTO member VALUES (1, 1) ON CONFLICT DO NOTHING")
					title := fmt.Sprint(team, i)
					id++
					if got := f.outcomeOf(w, id, fmt.Sprintf(form, title)); (got.Code == "") != (team == 1) {
						t.Errorf("%s in team %d: got %v", form, team, got)
					}
					f.want("SELECT count(*) FROM doc WHERE title = '"+title+"'", fmt.Sprint(2-team))
				}
			}
		})
	}
}

func TestAGeneratedValueIsJudgedWhereNoReturningCan(t *testing.T) {
	for name, ddl := range withoutReturning {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "ALTER TABLE doc DROP team CASCADE, ADD team int8 GENERATED ALWAYS AS (length(title)) STORED", ddl)
			w, schema := f.node(Config{}), teamGenerated()
			for i, title := range []string{"ab", "a"} {
				f.send(w, schema, ops(uint64(i+1), `{"insert": "doc", "row": {"id": 3, "title": "`+title+`"}}`))
			}
			f.want("SELECT string_agg(title, '') FROM doc WHERE id = 3", "a")
		})
	}
}

func teamGenerated() *row.Schema {
	tables := slices.Clone(testSchema.Tables)
	at := slices.Index(tables, testSchema.Table("doc"))
	doc := *tables[at]
	doc.Columns, tables[at] = slices.Clone(doc.Columns), &doc
	team := &doc.Columns[doc.Column("team")]
	team.Generated, team.Sources = true, []string{"title"}
	return testSchema.With(tables, testSchema.Rules)
}

func TestARowThatDiffersFromTheForeseenOneIsNotSaved(t *testing.T) {
	for name, ddl := range withoutReturning {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, ddl, teamBy(`NEW.team := CASE WHEN current_query() LIKE 'INSERT%' THEN 2 ELSE 1 END;`))
			if got := f.outcomeOf(f.node(Config{}), 1, `{"insert": "doc", "row": {"id": 3, "title": "new"}}`); got.Code == "" {
				t.Error("a row was saved in another's team")
			}
		})
	}
}
