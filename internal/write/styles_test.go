package write

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// Jakarta's abbreviation cannot be read back, and the float prints as 0.3.
const (
	slotDDL = `
CREATE TABLE slot (id int8 PRIMARY KEY, at timestamptz DEFAULT '2030-01-02 00:00Z', x float8 DEFAULT 0.30000000000000004,
  n int8 UNIQUE, printed text);
CREATE TABLE closed (id int8 PRIMARY KEY, at timestamptz, x float8);`
	slotValues = `"at": "2030-01-02T00:00:00Z", "x": 0.30000000000000004`
	slotClosed = `{"exists": {"from": "closed", "on": {"at": "at", "x": "x"}}}`
)

// tryInOddStyles sends an operation on the slots in a session that prints times and floats inexactly.
func (f *fixture) tryInOddStyles(rule, op, want string) {
	f.Helper()
	w := f.node(Config{})
	defer w.Close()
	for name, value := range map[string]string{"timezone": "Asia/Jakarta", "datestyle": "SQL, DMY", "extra_float_digits": "0"} {
		w.pool.config.RuntimeParams[name] = value
	}
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("closed", 1, "id int8", "at timestamptz", "x float8"),
		table("slot", 1, "id int8", "at timestamptz", "x float8", "n int8")})
	schema.Rules = []byte(`{"slot": {"write": ` + rule + `, "insert": {"columns": ["id", "n"]}, "update": {"before": true, "after": ` + rule + `, "columns": "all"}}}`)
	f.exec("DELETE FROM levada.ledger")
	f.send(w, schema, ops(1, op))
	f.want("SELECT coalesce(rejected->0->>'code', 'saved') FROM levada.ledger", want)
}

func TestARuleIsJudgedAgainByExactValuesWhateverTheStyles(t *testing.T) {
	f := newFixture(t, slotDDL+`
		CREATE FUNCTION close() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  DELETE FROM closed; INSERT INTO closed VALUES (1, NEW.at, 0.3); UPDATE slot SET printed = NEW.at || ' ' || NEW.x; RETURN NULL; END $$;
		CREATE TRIGGER close AFTER INSERT ON slot FOR EACH ROW EXECUTE FUNCTION close()`)
	f.tryInOddStyles(`{"not": `+slotClosed+`}`, `{"insert": "slot", "row": {"id": 1}}`, "saved")
	f.want("SELECT printed FROM slot", "02/01/2030 07:00:00 WIB 0.3") // the app's trigger keeps the styles
	f.tryInOddStyles(`{"not": `+slotClosed+`}`, `{"update": "slot", "row": {"id": 1, `+slotValues+`}}`, "saved")
}

func TestDefaultsAndTriggersAreTriedOnExactValuesWhateverTheStyles(t *testing.T) {
	f := newFixture(t, slotDDL+`INSERT INTO closed SELECT 1, '2030-01-02 00:00Z', 0.30000000000000004;
		INSERT INTO slot (id, n) VALUES (1, 1), (2, 2)`)
	f.tryInOddStyles(slotClosed, `{"insert": "slot", "row": {"id": 3, "n": 1}}`, "constraint")
	f.exec(`CREATE FUNCTION place() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.x := 0.30000000000000004; RETURN NEW; END $$;
		CREATE TRIGGER place BEFORE INSERT OR UPDATE ON slot FOR EACH ROW WHEN (NEW.at > '2030-01-01 00:00Z') EXECUTE FUNCTION place()`)
	f.tryInOddStyles(slotClosed, `{"insert": "slot", "row": {"id": 3, "n": 1}}`, "constraint")
	f.tryInOddStyles(slotClosed, `{"update": "slot", "row": {"id": 2, "n": 1, "x": 5}}`, "constraint")
}

func TestAnArrayWithBoundsIsUpdatedThoughItPrintsAsTheNewValue(t *testing.T) {
	f := newFixture(t, `CREATE TABLE series (id int8 PRIMARY KEY, xs float8[]); INSERT INTO series VALUES (1, '[0:0]={0.30000000000000004}')`)
	series := table("series", 1, "id int8", "xs float8")
	element := series.Columns[1].Type
	series.Columns[1].Type = row.Type{Kind: row.Array, Name: "_float8", Elem: &element}
	w, schema := f.node(Config{}), row.NewSchema([]*row.Table{row.Ledger(), series})
	w.pool.config.RuntimeParams["extra_float_digits"] = "0"
	schema.Rules = []byte(`{"series": {` + allColumns + `, "write": true}}`)
	f.send(w, schema, ops(1, `{"update": "series", "row": {"id": 1, "xs": [0.3]}}`))
	f.want("SELECT xs::text FROM series", "{0.3}")
}
