package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestGenerateWritesTheProjectsTypesWhereverTheURLComesFrom(t *testing.T) {
	a, url := newCheckout(t), pgtest.Server(t, localpg.Options{}).URL("postgres")
	pgtest.Exec(t, url, "CREATE TABLE job (id int PRIMARY KEY, due date)")
	a.write("levada.json", `{"auth": {"secret": "${UNSET}"}, "tables": {"job": {"columns": ["id", "due"]}}, "project": {"types": "schema.ts"}}`)
	a.write("schema.ts", "")
	a.env = append(a.env, "LEVADA_UPSTREAM="+url)
	a.run("levada generate --check").want(1, "schema.ts does not match")
	a.run(`levada generate --upstream "$LEVADA_UPSTREAM"`).want(0, "due")
	a.run(`levada generate --upstream "$LEVADA_UPSTREAM" --check`).want(1, "schema.ts does not match")
	a.run("levada generate").want(0)
	a.read("schema.ts").want(0, "due")
	a.run("levada generate --check").want(0)
}
