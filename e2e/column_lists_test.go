package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

const onlyName = `"insert": {"columns": ["name"]}, "update": {"columns": ["name"]}`

// Suspended profiles and muted members may not read the reports. Only the app's own backend looks at credits.
var listedProfiles = app{
	ddl: `
CREATE TABLE profile (id int PRIMARY KEY, name text, credits int NOT NULL DEFAULT 100, suspended bool NOT NULL DEFAULT false);
CREATE TABLE wallet (id int PRIMARY KEY, name text, credits int NOT NULL DEFAULT 100);
CREATE TABLE seat (id int PRIMARY KEY, person int, muted bool NOT NULL DEFAULT false);
CREATE TABLE star (report int, person int, at timestamptz DEFAULT now(), PRIMARY KEY (report, person));
CREATE TABLE report (id int PRIMARY KEY);
INSERT INTO profile VALUES (1, 'mallory', 0, true); INSERT INTO wallet VALUES (1, 'empty', 0);
INSERT INTO seat VALUES (7, 1, true); INSERT INTO star VALUES (1, 1);`,
	config: `{
"tables": {"profile": {}, "wallet": {}, "seat": {}, "star": {}, "report": {}},
"rules": {
  "profile": {"write": ` + ownRow + `, ` + onlyName + `},
  "wallet": {"write": ` + ownRow + `, "insert": {"columns": ["name"]}, "update": false},
  "seat": {"write": ["person", "=", {"auth": "sub"}], "insert": {"columns": ["person"]}, "update": false},
  "star": {"write": ["person", "=", {"auth": "sub"}], "insert": {"columns": []}, "update": false},
  "report": {"read": {"and": [
    {"exists": {"from": "profile", "where": {"and": [` + ownRow + `, ["suspended", "=", false]]}}},
    {"exists": {"from": "seat", "where": {"and": [["person", "=", {"auth": "sub"}], ["muted", "=", false]]}}}]}}}}`,
}

func TestARuleThatDoesNotNameItsColumnsIsRefused(t *testing.T) {
	t.Parallel()
	w := start(t, listedProfiles, devcluster.Options{})
	for verb, rest := range map[string]string{
		"insert": `"update": {"columns": ["name"]}`, "update": `"insert": {"columns": ["name"]}`,
	} {
		for _, own := range []string{"", `, "` + verb + `": true`, `, "` + verb + `": {"after": true}`} {
			file := filepath.Join(t.TempDir(), "levada.json")
			w.must(os.WriteFile(file, listedProfiles.but(onlyName, rest+own).configText(), 0o600))
			w.levada("apply", "--upstream", w.Upstream, "--config", file).want(1, "rules.profile."+verb+": say which columns")
		}
	}
	u, rich := w.connect(1, client.Options{}), client.Update("profile", client.Values{"id": 1, "credits": 1_000_000})
	u.refuse(protocol.Forbidden, `"credits" unless rules.profile.update.columns`, rich)
	w.apply(listedProfiles.but(onlyName, allColumns))
	u.save(rich)
}

func TestADeleteResetsNothingThatItsUserGainsBy(t *testing.T) {
	t.Parallel()
	w := start(t, listedProfiles, devcluster.Options{})
	u, mine, seat := w.connect(1, client.Options{}), client.Values{"id": 1}, client.Values{"id": 7, "person": 1}
	u.refuse(protocol.Forbidden, "reset its credits, suspended", client.Delete("profile", mine), client.Insert("profile", mine))
	u.refuse(protocol.Forbidden, "reset its credits", client.Delete("wallet", mine))
	u.refuse(protocol.Forbidden, "reset its muted", client.Delete("seat", client.Values{"id": 7}), client.Insert("seat", seat))
	u.save(client.Delete("star", client.Values{"report": 1, "person": 1}))

	w.apply(listedProfiles.but(onlyName, onlyName+`, "delete": `+ownRow))
	u.save(client.Delete("profile", mine))
}

// The user may delete the row that its row of credits refers to, and insert both again.
func TestACascadeResetsNothingThatItsUserGainsBy(t *testing.T) {
	t.Parallel()
	ddl, tables, rules := "", "", ""
	for name, child := range map[string]struct{ table, rule string }{
		"listed":   {`{}`, `"insert": {"columns": []}`},
		"ruled":    {`{}`, `"insert": {"columns": []}, "delete": ["credits", ">", 0]`},
		"unsynced": {`{"columns": ["id"]}`, `"insert": {"columns": []}`},
		"harmless": {`{}`, `"insert": {"columns": "all"}`},
	} {
		ddl += strings.ReplaceAll(`CREATE TABLE of_X (id int PRIMARY KEY); INSERT INTO of_X VALUES (1);
			CREATE TABLE X (id int PRIMARY KEY REFERENCES of_X ON DELETE CASCADE, credits int DEFAULT 100);
			INSERT INTO X VALUES (1, 0);`, "X", name)
		tables += `, "of_` + name + `": {}, "` + name + `": ` + child.table
		rules += `, "of_` + name + `": {"write": ` + ownRow + `, ` + allColumns + `},
			"` + name + `": {"write": ` + ownRow + `, "update": false, ` + child.rule + `}`
	}
	w := start(t, app{ddl, `{"tables": {` + tables[1:] + `}, "rules": {` + rules[1:] + `}}`}, devcluster.Options{})
	u, mine := w.connect(1, client.Options{}), client.Values{"id": 1}
	for _, name := range []string{"listed", "ruled", "unsynced"} {
		u.refuse(protocol.Forbidden, "cascades", client.Delete("of_"+name, mine), client.Insert("of_"+name, mine), client.Insert(name, mine))
	}
	u.save(client.Delete("of_harmless", mine))
	w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir()).want(0,
		"also deletes rows of listed", "also deletes rows of ruled", "also deletes rows of unsynced")
}

// Promise 72. Levada need not know what depends on a column, since a client changes none that is not listed.
func TestAClientChangesNoColumnThatAnyKindOfKeyDependsOn(t *testing.T) {
	t.Parallel()
	const (
		plain       = "CREATE TABLE t (id int PRIMARY KEY, n int, other int);"
		partitioned = `CREATE TABLE t (id int PRIMARY KEY, n int, other int) PARTITION BY RANGE (id);
			CREATE TABLE part PARTITION OF t DEFAULT;`
	)
	for name, ddl := range map[string]string{
		"a partition's own keys": partitioned + `CREATE UNIQUE INDEX ON part (n); CREATE TABLE u (id int PRIMARY KEY);
			INSERT INTO u VALUES (1), (2); ALTER TABLE part ADD FOREIGN KEY (n) REFERENCES u`,
		"a predicate and an exclusion": plain + "CREATE UNIQUE INDEX ON t (other) WHERE n = 1; ALTER TABLE t ADD EXCLUDE (n WITH =)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, app{
				ddl: ddl + "; INSERT INTO t VALUES (1, 1, 1)",
				config: `{"tables": {"t": {}},
					"rules": {"t": {"read": true, "update": {"before": true, "columns": ["other"]}}}}`,
			}, devcluster.Options{})
			w.connect(1, client.Options{}).refuse(protocol.Forbidden, `"n"`, client.Update("t", client.Values{"id": 1, "n": 2}))
		})
	}
}
