//go:build knownbugs

package e2e

import "testing"

// The later table keeps the schema levada in place, as a later release's tables do.
func TestAWriteToAFunctionsTableThatTheDumpLacksIsNotAppliedAgain(t *testing.T) {
	restoreWithoutAWrittenTable(t, "report", `psql "$APP" -c "CREATE TABLE levada.later (); CREATE SCHEMA api;
		CREATE FUNCTION api.list() RETURNS SETOF report LANGUAGE sql AS 'TABLE public.report'"; `+inPlace+" || true")
}
