package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Each table is partitioned, has a key of two columns, and skips an update that changes nothing. The database's
// settings are not those that Levada prints values in.
func TestEveryKindOfColumnGoesThroughEveryRowOperation(t *testing.T) {
	t.Parallel()
	cases := []struct{ kind, first, second string }{
		{"bool", "true", "false"}, {"int2", "1", "2"}, {"int8", "1", "9223372036854775807"}, {"oid", "1", "4000000000"},
		{"float4", "0.1", "NaN"}, {"float8", "0.1", "-Infinity"}, {"numeric(5,2)", "1.5", "NaN"}, {"money", "1.50", "-2"},
		{"text", "", "x"}, {"varchar(3)", "a", "b  "}, {"char(3)", "a", "b"}, {"bpchar", "a", "b"}, {"name", "a", "b"},
		{`"char"`, "a", "b"}, {"citext", "a", "A"}, {"bytea", `\x00`, ""}, {"bit(2)", "01", "10"}, {"varbit", "1", "101"},
		{"uuid", "00000000-0000-0000-0000-000000000001", "00000000-0000-0000-0000-000000000002"},
		{"date", "2020-01-02", "0044-03-15 BC"}, {"time", "01:02", "24:00"}, {"timetz", "01:02+03", "01:02-03"},
		{"timestamp", "2020-01-02 03:04", "infinity"}, {"timestamptz", "2020-01-02 03:04Z", "1800-01-02 03:04Z"},
		{"interval", "-1 day +2 hours", "-1 year -2 days"}, {"json", `{"a":1}`, "[]"}, {"jsonb", `{"a":1}`, "2"},
		{"jsonpath", "$.a", "$.b"}, {"xml", "<a/>", "<b/>"}, {"inet", "10.0.0.1", "::1/64"}, {"cidr", "10.0.0.0/8", "::/0"},
		{"macaddr", "00:00:00:00:00:01", "00:00:00:00:00:02"}, {"point", "(1,2)", "(0.1,3)"},
		{"polygon", "((0,0),(1,1),(1,0))", "((0,0),(2,2),(2,0))"}, {"tsvector", "a:1", "b"}, {"pg_lsn", "0/1", "1/0"},
		{"int4range", "[1,2)", "empty"}, {"daterange", "[2020-01-02,2020-03-04)", "(,)"},
		{"tstzrange", "[2020-01-02Z,)", "(,2020-01-02Z)"}, {"int4multirange", "{[1,2)}", "{}"}, {"xid8", "1", "2"},
		{"int2vector", "1 2", "3"}, {"mood", "good", "bad"}, {"temper", "good", "bad"}, {"positive", "1", "2"},
		{"list", "{1}", "{}"}, {"pair", `(1,2020-01-02)`, "(,)"}, {"hstore", "a=>1", ""}, {"ltree", "a.b", "c"},
		{"information_schema.sql_identifier", "a", "b"},
		{"int4[]", "{{1},{NULL}}", "{}"}, {"text[]", `{"NULL",NULL}`, `{""}`}, {"varchar(2)[]", "{a}", "{b}"},
		{"timestamptz[]", `{2020-01-02Z}`, "{infinity}"}, {"json[]", `{1}`, "{2}"}, {"jsonb[]", `{1}`, "{2}"},
		{"point[]", `{"(1,2)"}`, "{}"}, {"xml[]", "{<a/>}", "{}"}, {"mood[]", "{good}", "{bad}"}, {"temper[]", "{good}", "{bad}"},
		{"positive[]", "{1}", "{2}"}, {"pair[]", `{"(1,)"}`, "{}"}, {"citext[]", "{a}", "{A}"}, {"hstore[]", "{a=>1}", "{}"},
		{"list[]", `{"{1}"}`, "{}"}, {"spot[]", `{"(1,2)"}`, "{}"}, {"code[]", "{a}", "{b}"}, {"codes", "{a}", "{b}"},
		{"oid[]", "{1}", "{2}"}, {`"char"[]`, "{a}", "{b}"}, {"name[]", "{a}", "{b}"}, {"char(2)[]", "{a}", "{b}"},
		{"int2vector[]", `{"1 2"}`, "{}"}, {"information_schema.sql_identifier[]", "{a}", "{b}"}, {"money[]", "{1}", "{2}"},
		{"box[]", "{(1,1),(0,0);(2,2),(0,0)}", "{}"}, {"interval[]", `{"-1 day +2 hours"}`, "{}"},
	}
	ddl := `CREATE SCHEMA ext; SET search_path = public, ext;
		CREATE EXTENSION citext SCHEMA ext; CREATE EXTENSION hstore SCHEMA ext; CREATE EXTENSION ltree SCHEMA ext;
		CREATE TYPE mood AS ENUM ('good', 'bad'); CREATE DOMAIN temper AS mood NOT NULL; CREATE DOMAIN list AS int[];
		CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0); CREATE TYPE pair AS (a int, b date);
		CREATE DOMAIN spot AS point; CREATE DOMAIN code AS varchar(2); CREATE DOMAIN codes AS code[];
		DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = ''Asia/Kathmandu'';
			ALTER DATABASE %1$I SET datestyle = ''SQL, DMY''; ALTER DATABASE %1$I SET intervalstyle = sql_standard',
			current_database()); END $$;`
	var tables, rules []string
	for i, c := range cases {
		ddl += fmt.Sprintf(`CREATE TABLE t%d (owner int, id int, n %s, PRIMARY KEY (id, owner)) PARTITION BY LIST (owner);
			CREATE TABLE all%[1]d PARTITION OF t%[1]d DEFAULT; INSERT INTO t%[1]d VALUES (1, 1, '%[3]s'), (1, 2, '%[4]s');
			CREATE TRIGGER it BEFORE UPDATE ON t%[1]d FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();`,
			i, c.kind, c.first, c.second)
		tables = append(tables, fmt.Sprintf(`"t%d": {}`, i))
		rules = append(rules, fmt.Sprintf(`"t%d": %s`, i, anyColumn("id", "owner", "n")))
	}
	w := start(t, app{ddl, `{"tables": {` + strings.Join(tables, ", ") + `}, "rules": {` + strings.Join(rules, ", ") + `}}`},
		devcluster.Options{})
	u := w.connect(1, client.Options{})
	for i, c := range cases {
		table := fmt.Sprint("t", i)
		rows := u.complete(`{"from": "`+table+`"}`, nil).Result().Rows
		var values [2]struct{ N json.RawMessage }
		for i, r := range rows {
			text, err := json.Marshal(r)
			w.must(errors.Join(err, json.Unmarshal(text, &values[i])))
		}
		for _, step := range []struct {
			op       func(string, client.Values) client.Op
			id, like int
		}{
			{client.Insert, 3, 1}, {client.Update, 3, 1}, {client.Update, 3, 2}, {client.Upsert, 3, 2}, {client.Upsert, 3, 1},
			{client.Upsert, 4, 2},
		} {
			op := step.op(table, client.Values{"owner": 1, "id": step.id, "n": values[step.like-1].N})
			err := u.write(op).Wait(w.ctx())
			u.untilVisible()
			printed := "SELECT coalesce(min(n::text), 'no row') FROM " + table + " WHERE id = "
			if got, want := w.value(fmt.Sprint(printed, step.id)), w.value(fmt.Sprint(printed, step.like)); err != nil || got != want {
				t.Errorf("%s: %s gave %v and left %s, want %s", c.kind, values[step.like-1].N, err, got, want)
			}
		}
		u.save(client.Upsert(table, client.Values{"owner": 1, "id": 3}), client.Delete(table, client.Values{"owner": 1, "id": 3}))
	}
}
