package typescript

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
)

const junction = ` (team_id int REFERENCES team, account_id int REFERENCES account, PRIMARY KEY (team_id, account_id));`

var optionalTables = map[string]string{
	"membership":      junction,
	"join_request":    junction,
	"billing.invoice": ` (id int PRIMARY KEY, team_id int REFERENCES team);`,
	"archive.invoice": ` (id int PRIMARY KEY, team_id int REFERENCES team);`,
	"archive.account": ` (id int PRIMARY KEY, team_id int REFERENCES team);`,
}

func teamsWith(t *testing.T, migration string, names ...string) *inspect.Catalog {
	sql := `CREATE SCHEMA billing; CREATE SCHEMA archive;
		CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE team (id int PRIMARY KEY);`
	tables := []pg.Table{{Name: "account"}, {Name: "team"}}
	for _, name := range names {
		sql += "CREATE TABLE " + name + optionalTables[name]
		tables = append(tables, pg.Table{Name: name})
	}
	return must(inspect.Describe(t.Context(), must(pg.New(pgtest.Database(t, sql+migration), tables, nil))))
}

func reaches(m meanings, table string) bool { return strings.Contains(fmt.Sprint(m), Quote(table)) }

func TestARelationsNameNeverChangesItsMeaning(t *testing.T) {
	for _, c := range []struct{ name, first, second string }{
		{"accounts", "membership", "join_request"},
		{"accounts", "membership", "archive.account"},
		{"accounts", "archive.account", "membership"},
		{"invoices", "billing.invoice", "archive.invoice"},
	} {
		t.Run(c.first+" and "+c.second, func(t *testing.T) {
			before := must(Schema(teamsWith(t, "", c.first), nil, nil))
			meant := readMeanings(before)["team"][c.name]
			if !strings.Contains(meant, Quote(c.first)) {
				t.Fatalf("at first it is { %s }", meant)
			}
			both, second := teamsWith(t, "", c.first, c.second), teamsWith(t, "", c.second)

			after := must(Schema(both, nil, bytes.ReplaceAll(before, []byte("\n"), []byte("\r\n"))))
			if team := readMeanings(after)["team"]; team[c.name] != meant || !reaches(team, c.second) {
				t.Errorf("with the second table, the relations are %v", team)
			}
			team := readMeanings(must(Schema(both, nil, nil)))["team"]
			if team[c.name] != "" || !reaches(team, c.second) {
				t.Errorf("with no earlier module, the relations are %v", team)
			}
			team = readMeanings(must(Schema(second, nil, after)))["team"]
			if team[c.name] != "" || !reaches(team, c.second) {
				t.Errorf("once the first table has gone, the relations are %v", team)
			}
			if _, err := Schema(second, nil, before); err == nil || !strings.Contains(err.Error(), "team."+c.name) {
				t.Errorf("replacing one table by the other gives %v", err)
			}
		})
	}
}

func TestRelationsKeepTheirNamesThroughARenamedKeyAndADoubledConstraint(t *testing.T) {
	before := must(Schema(teamsWith(t, "", "membership"), nil, nil))
	migration := `ALTER TABLE account RENAME id TO number; ALTER TABLE membership ADD FOREIGN KEY (team_id) REFERENCES team`
	after := readMeanings(must(Schema(teamsWith(t, migration, "membership"), nil, before)))
	for _, r := range [][2]string{{"team", "accounts"}, {"account", "memberships"}, {"membership", "account"}} {
		if meaning := after[r[0]][r[1]]; !strings.Contains(meaning, "number") {
			t.Errorf("%s.%s is { %s }", r[0], r[1], meaning)
		}
	}
}
