package install_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
)

func TestEachFunctionThatAHostRefusesIsNamed(t *testing.T) {
	t.Parallel()
	admin := harness.New(t, pgtest.Database(t), nil)
	url := harness.AsRole(t, admin.URL, harness.GrantEnough)
	pgtest.Exec(t, url, harness.SimpleTable)
	f := harness.New(t, url, harness.Tables("t"))
	complaints := func() string {
		e, err := inspect.Examine(f.Ctx, f.Installation)
		if err != nil {
			f.WantError(err, pg.ErrSetup, "")
			return err.Error()
		}
		return strings.Join(e.Refused, "\n")
	}
	for _, function := range install.HostFunctions {
		if function.Name() == "pg_is_in_recovery" { // the driver needs it to log in, and names it
			continue
		}
		admin.Exec("revoke execute on function " + harness.Ask[string](admin, fmt.Sprintf(
			"select string_agg(oid::regprocedure::text, ', ') from pg_proc where proname = '%s'", function.Name())) + " from public")
		said := complaints()
		fix := regexp.MustCompile(`run (GRANT EXECUTE .*), or ask`).FindStringSubmatch(said)
		if !strings.Contains(said, "refuses "+function.Name()) || fix == nil {
			t.Fatalf("without %s, the complaints are %q", function.Name(), said)
		}
		admin.Exec(fix[1])
	}
	if said := complaints(); said != "" {
		t.Fatalf("after every fix: %s", said)
	}

	admin.Exec(`alter function pg_walfile_name rename to set_aside;
		create function pg_catalog.pg_walfile_name(pg_lsn) returns text language plpgsql as 'begin raise feature_not_supported; end'`)
	_, err := f.Installation.Install(f.Ctx)
	f.WantError(err, pg.ErrSetup, "refuses pg_walfile_name")
}
