package write

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

const crewDDL = `
CREATE TABLE crew (name text, rank numeric(3, 1), team int8, n int8, PRIMARY KEY (name, rank));
INSERT INTO crew VALUES ('me', 1, 1, 0);
CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  NEW.name := CASE WHEN NEW.name = 'me' OR NEW.n = 7 THEN NEW.name || '-2' ELSE lower(NEW.name) END;
  RETURN NEW; END $$;
CREATE TRIGGER tidy BEFORE INSERT OR UPDATE ON crew FOR EACH ROW EXECUTE FUNCTION tidy()`

func crewSchema(rule string) *row.Schema {
	s := row.NewSchema([]*row.Table{row.Ledger(), table("crew", 2, "name text", "rank numeric", "team int8", "n int8")})
	s.Rules = []byte(`{"crew": {` + allColumns + `, "write": ` + rule + `}}`)
	return s
}

func TestARowIsFoundByItsKeyAsItIsStored(t *testing.T) {
	f := newFixture(t, crewDDL, "ALTER TABLE crew ALTER team SET DEFAULT 1")
	w, schema := f.node(Config{}), crewSchema(`{"exists": {"from": "crew", "on": {"team": "team"}, "where": ["name", "=", "me"]}}`)
	for _, op := range []string{
		`{"insert": "crew", "row": {"name": "Ann", "rank": "1", "team": 1}}`,
		`{"insert": "crew", "row": {"name": "bob", "rank": "1.04", "team": 1}}`,
		`{"upsert": "crew", "row": {"name": "Cy", "rank": "1", "team": 1}}`,
		`{"upsert": "crew", "row": {"name": "Cy", "rank": "1", "team": 1, "n": 2}}`,
		`{"upsert": "crew", "row": {"name": "Cy", "rank": "1"}}`,
		`{"update": "crew", "row": {"name": "ann", "rank": "1", "n": 7}}`,
	} {
		f.exec("DELETE FROM levada.ledger")
		if _, ledger := f.send(w, schema, ops(1, op)); len(ledger.Rejected) > 0 {
			t.Errorf("%s was told %s", op, ledger.Rejected[0].Code)
		}
	}
	f.want("SELECT string_agg(crew::text, ' ' ORDER BY name) FROM crew", "(ann-2,1.0,1,7) (bob,1.0,1,) (cy,1.0,1,2) (me,1.0,1,0)")
}

func TestAKeyThatIsStoredAsGivenNeedNotPrintExactly(t *testing.T) {
	f := newFixture(t, "CREATE TABLE crew (rank float8 PRIMARY KEY)")
	w, schema := f.node(Config{}), row.NewSchema([]*row.Table{row.Ledger(), table("crew", 1, "rank float8")})
	w.pool.config.RuntimeParams["extra_float_digits"] = "0"
	schema.Rules = []byte(`{"crew": {` + allColumns + `, "write": {"not": {"exists": {"from": "crew", "where": ["rank", "=", 1]}}}}}`)
	f.send(w, schema, ops(1, `{"insert": "crew", "row": {"rank": 0.30000000000000004}}`))
	f.want("SELECT count(*) FROM crew", "1")
}

// The new row breaks its rule by being there. The row that has the given key meets it.
func TestAnotherRowIsNotJudgedInPlaceOfTheWrittenOne(t *testing.T) {
	f := newFixture(t, crewDDL)
	schema := crewSchema(`{"not": {"exists": {"from": "crew", "on": {"team": "team"}, "where": ["n", "=", 1]}}}`)
	f.send(f.node(Config{}), schema, ops(1, `{"insert": "crew", "row": {"name": "me", "rank": "1", "team": 2, "n": 1}}`))
	f.want("SELECT rejected->0->>'code' FROM levada.ledger", "forbidden")
	f.want("SELECT count(*) FROM crew", "1")
}
