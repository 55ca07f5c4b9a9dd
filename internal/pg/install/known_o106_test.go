//go:build knownbugs

package install_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
)

// pg_dump -N levada has every trigger outside that schema, and none of the functions in it.
func TestADumpWithoutTheSchemaLevadaNeedsNothingOfIt(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, "create table t (id int primary key, twice int generated always as (id * 2) stored)"), harness.Tables("t"))
	dangling := harness.Ask[[]string](f, `select array(select name from (
			select tgname, tgfoid from pg_trigger where tgrelid = 't'::regclass union select evtname, evtfoid from pg_event_trigger
		) t(name, called) join pg_proc p on p.oid = called where pronamespace = 'levada'::regnamespace)`)
	if len(dangling) > 0 {
		t.Fatalf("the dump would lack the functions of %q", dangling)
	}
}
