package upstream

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestEachFunctionThatAHostRefusesIsNamed(t *testing.T) {
	t.Parallel()
	admin := newFixture(t, pgtest.Database(t), nil)
	url := asRole(t, admin.url, grantEnough)
	pgtest.Exec(t, url, simpleTable)
	f := newFixture(t, url, tables("t"))
	complaints := func() string {
		e, err := f.db.Examine(f.ctx)
		if err != nil {
			f.wantError(err, ErrSetup, "")
			return err.Error()
		}
		return strings.Join(e.Refused, "\n")
	}
	for _, function := range hostFunctions {
		if function.name == "pg_is_in_recovery" { // the driver needs it to log in, and names it
			continue
		}
		admin.exec("revoke execute on function " + ask[string](admin, fmt.Sprintf(
			"select string_agg(oid::regprocedure::text, ', ') from pg_proc where proname = '%s'", function.name)) + " from public")
		said := complaints()
		fix := regexp.MustCompile(`run (GRANT EXECUTE .*), or ask`).FindStringSubmatch(said)
		if !strings.Contains(said, "refuses "+function.name) || fix == nil {
			t.Fatalf("without %s, the complaints are %q", function.name, said)
		}
		admin.exec(fix[1])
	}
	if said := complaints(); said != "" {
		t.Fatalf("after every fix: %s", said)
	}

	admin.exec(`alter function pg_walfile_name rename to set_aside;
		create function pg_catalog.pg_walfile_name(pg_lsn) returns text language plpgsql as 'begin raise feature_not_supported; end'`)
	_, err := f.db.Installation.Install(f.ctx)
	f.wantError(err, ErrSetup, "refuses pg_walfile_name")
}

func TestEveryFunctionThatAHostMayRefuseIsTried(t *testing.T) {
	reachesOut := regexp.MustCompile(`\b(pg_\w*(?:wal|control|slot|logical|replicat|recovery|postmaster|_file|ls_|backup|xact_status|multixact|reload)\w*|pg_(?:cancel|terminate)_backend)\(`)
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == "../../dev" {
			return cmp.Or(err, fs.SkipDir)
		} else if extension := filepath.Ext(path); extension != ".go" && extension != ".sql" || strings.HasSuffix(path, "_test.go") {
			return nil
		}
		text, err := os.ReadFile(path)
		for _, call := range reachesOut.FindAllStringSubmatch(string(text), -1) {
			if !slices.ContainsFunc(hostFunctions, func(f hostFunction) bool { return f.name == call[1] }) {
				t.Errorf("%s calls %s: add it to hostFunctions", path, call[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
