package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func TestARestoreWithoutGrantsOpensNoneOfLevadasFunctions(t *testing.T) {
	bin := postgresWithPgDump(t)
	w := start(t, bank, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	const public = `SELECT array(SELECT proname::text FROM pg_proc WHERE pronamespace = 'levada'::regnamespace
		AND has_function_privilege('public', oid, 'execute'))`
	run, before := w.mustRunPrograms(bin), w.value(public)
	run(dumpWith)
	w.pause()
	run(inPlace + " --no-acl")
	w.resume("--whole")
	const added = "SELECT string_agg(name, ' ') FROM unnest((" + public + ")) name WHERE name <> ALL ($1::text::text[])"
	if opened := w.value(added, before); opened != "" {
		t.Errorf("every role may now run %s", opened)
	}
}
