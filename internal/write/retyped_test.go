package write

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A rule's last look names its table only as a type. None of these changes the synced schema, and Postgres plans a
// prepared statement afresh for its first five runs, so it matters that few writes come before.
func TestAMigrationThatKeepsTheSyncedSchemaRejectsNoWriteWithASubquery(t *testing.T) {
	for name, c := range map[string]struct{ before, migration string }{
		"retyped":     {"SELECT", "ALTER TABLE doc ALTER secret TYPE varchar(60)"},
		"into domain": {"CREATE DOMAIN d AS int8", "ALTER TABLE doc ALTER team TYPE d"},
		"from domain": {"CREATE DOMAIN d AS int8; ALTER TABLE doc ALTER team TYPE d", "ALTER TABLE doc ALTER team TYPE int8; DROP DOMAIN d"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "DROP TRIGGER guard ON doc", c.before)
			w, id := f.node(Config{giveUpAfter: time.Second, giveUpAloneAfter: time.Second}), uint64(0)
			write := func() {
				for _, verb := range []string{"insert", "update", "upsert"} {
					id++
					f.settle(w, "a", time.Now(), ops(id,
						fmt.Sprintf(`{%q: "doc", "row": {"id": %d, "team": 1, "title": "%d"}}`, verb, 10+(id-1)/3, id)))
				}
			}
			write()
			f.exec(c.migration)
			write()
			f.want("SELECT rejected FROM levada.ledger", "[]")
			f.want("SELECT title FROM doc WHERE id = 11", "6")
		})
	}
}

func TestAValueThatWasMadeForAnotherTypeKeepsItsMeaningOrIsRejected(t *testing.T) {
	f := newFixture(t, `CREATE TABLE cell (id int8 PRIMARY KEY, text text, jsonb jsonb, bool bool, bytea bytea,
		"timestamp" timestamp, timestamptz timestamptz, texts text[], jsonbs jsonb[])`)
	cell := table("cell", 1, "id int8")
	text, jsonb := row.Type{Kind: row.Text, Name: "text"}, row.Type{Kind: row.JSON, Name: "jsonb"}
	for _, of := range []row.Type{
		text, jsonb, {Kind: row.Bool, Name: "bool"}, {Kind: row.Bytes, Name: "bytea"},
		{Kind: row.Timestamp, Name: "timestamp"}, {Kind: row.Timestamp, Name: "timestamptz"},
		{Kind: row.Array, Name: "texts", Elem: &text}, {Kind: row.Array, Name: "jsonbs", Elem: &jsonb},
	} {
		cell.Columns = append(cell.Columns, row.Column{Name: of.Name, Type: of, Nullable: true})
	}
	schema := row.NewSchema([]*row.Table{row.Ledger(), cell})
	schema.Rules = []byte(`{"cell": {` + allColumns + `, "write": true}}`)
	w := f.node(Config{})
	f.exec("SET timezone = 'UTC'")
	const rejected = "bad_write"
	for i, c := range []struct{ was, column, value, want string }{
		{"text", "jsonb", `"{\"a\":1}"`, `{"a": 1}`},
		{"text", "jsonb", `"null"`, "null"},
		{"text", "jsonb", `null`, "NULL"},
		{"text", "jsonb", `"words"`, rejected},
		{"int8", "jsonb", `"9007199254740993"`, "9007199254740993"},
		{"json", "jsonb", `"12"`, `"12"`},
		{"", "jsonb", `"12"`, `"12"`},
		{"int4", "text", `12`, "12"},
		{"bool", "text", `true`, "true"},
		{"mood", "text", `"glad"`, "glad"},
		{"jsonb", "text", `{"$json": "[1.0, 2]"}`, "[1.0, 2]"},
		{"jsonb", "text", `"quoted"`, rejected},
		{"int4", "bool", `1`, "true"},
		{"text", "bool", `"No"`, "false"},
		{"int4", "bool", `2`, rejected},
		{"bytea", "text", `"\\x41"`, rejected},
		{"text", "bytea", `"\\x41"`, rejected},
		{"date", "timestamp", `"2026-01-31"`, "2026-01-31 00:00:00"},
		{"date", "timestamptz", `"2026-01-31T00:00:00Z"`, rejected},
		{"timestamp", "timestamptz", `"2026-01-31T10:00:00Z"`, rejected},
		{"timestamp", "timestamptz", `"2026-01-31T10:00:00+02:00"`, "2026-01-31 08:00:00+00"},
		{"timestamptz", "timestamp", `"2026-01-31T10:00:00Z"`, rejected},
		{"text[]", "jsonbs", `["1", null, "true"]`, "{1,NULL,true}"},
		{"text[]", "jsonbs", `[["1"]]`, rejected},
		{"int4[]", "texts", `[1, 2]`, "{1,2}"},
		{"varchar[]", "texts", `{"$array": [["a"]], "lower": [0, 1]}`, "[0:0][1:1]={{a}}"},
		{"bytea[]", "texts", `[["\\x41"]]`, rejected},
		{"int8[]", "jsonb", `["1"]`, rejected},
	} {
		id := uint64(i + 1)
		write := ops(id, fmt.Sprintf(`{"insert": "cell", "row": {"id": %d, %q: null}, "types": {%[2]q: %q}},
			{"update": "cell", "row": {"id": %[1]d, %q: %[4]s}}`, id, c.column, c.was, c.value))
		write.Settled = id - 1
		_, ledger := f.send(w, schema, write)
		got := told(ledger, id)
		if got == "saved" {
			got = f.value(fmt.Sprintf("SELECT coalesce(%s::text, 'NULL') FROM cell WHERE id = %d", quote(c.column), id))
		}
		if got != c.want {
			t.Errorf("%s, made for %s, gave %s in %s, want %s", c.value, c.was, got, c.column, c.want)
		}
	}
}
