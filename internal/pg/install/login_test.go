package install_test

import (
	"net/url"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// twoLogins follows a database as the role that has installed Levada. The second login is a member of that role.
func twoLogins(t *testing.T) (admin, first *harness.Fixture, second *url.URL) {
	admin = harness.New(t, pgtest.Database(t), nil)
	address := harness.AsRole(t, admin.URL, harness.GrantEnough, "create role ROLE_second login replication in role ROLE")
	pgtest.Exec(t, address, harness.SimpleTable)
	second, _ = url.Parse(address)
	second.User = url.User(second.User.Username() + "_second")
	return admin, harness.Follow(t, address, harness.Tables("t")), second
}

func TestLoginsMayTakeTurnsToMint(t *testing.T) {
	t.Parallel()
	_, f, second := twoLogins(t)
	for _, login := range []string{second.String(), f.URL} {
		f.Tail.Close()
		f.Use(harness.New(t, login, harness.Tables("t")).DB)
		_, err := f.Installation.Install(f.Ctx)
		f.Must(err)
		f.Exec("insert into levada.ended (reason) values ('a test')")
		f.WantNewEpoch(tail.Options{})
		f.Exec("alter table t add c" + f.Tail.Epoch().ID + " int")
		f.Verify()
	}
}

func TestAPublicationOfAnotherRoleIsReportedWithItsFix(t *testing.T) {
	t.Parallel()
	admin, f, second := twoLogins(t)
	f.Tail.Close()
	admin.Exec("alter publication levada owner to " + second.User.Username())
	fix := "ALTER PUBLICATION levada OWNER TO " + harness.Ask[string](f, "select current_user::text")
	_, err := inspect.Examine(f.Ctx, f.Installation)
	f.WantError(err, pg.ErrSetup, fix)
	_, err = f.Installation.Install(f.Ctx)
	f.WantError(err, pg.ErrSetup, fix)
	admin.Exec(fix)
	f.Install()
}

func TestAnUpgradeByAnotherLoginLeavesEverythingToTheOwner(t *testing.T) {
	t.Parallel()
	admin, f, second := twoLogins(t)
	for _, login := range []string{second.String(), admin.URL} {
		f.Tail.Close()
		f.Exec("update levada.meta set version = version - 1; drop sequence levada.confirmed cascade")
		_, err := harness.New(t, login, harness.Tables("t")).Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
		f.Must(err)
		if others := harness.Ask[string](f, `select concat_ws(' ',
			(select string_agg(relname, ' ') from pg_class
				where relnamespace = 'levada'::regnamespace and pg_get_userbyid(relowner) <> current_user),
			(select string_agg(proname, ' ') from pg_proc
				where pronamespace = 'levada'::regnamespace and pg_get_userbyid(proowner) <> current_user))`); others != "" {
			t.Fatalf("another login owns %s", others)
		}
		_, err = f.Installation.Install(f.Ctx)
		f.Must(err)
		f.Exec("insert into levada.ended (reason) values ('the owner must be able to mint')")
		f.WantNewEpoch(tail.Options{})
	}
}
