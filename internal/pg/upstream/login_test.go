package upstream

import (
	"net/url"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// twoLogins follows a database as the role that has installed Levada. The second login is a member of that role.
func twoLogins(t *testing.T) (admin, first *fixture, second *url.URL) {
	admin = newFixture(t, pgtest.Database(t), nil)
	address := asRole(t, admin.url, grantEnough, "create role ROLE_second login replication in role ROLE")
	pgtest.Exec(t, address, simpleTable)
	second, _ = url.Parse(address)
	second.User = url.User(second.User.Username() + "_second")
	return admin, follow(t, address, tables("t")), second
}

func TestLoginsMayTakeTurnsToMint(t *testing.T) {
	t.Parallel()
	_, f, second := twoLogins(t)
	for _, login := range []string{second.String(), f.url} {
		f.tail.Close()
		f.db = newFixture(t, login, tables("t")).db
		_, err := f.db.Installation.Install(f.ctx)
		f.must(err)
		f.exec("insert into levada.ended (reason) values ('a test')")
		f.wantNewEpoch(TailOptions{})
		f.exec("alter table t add c" + f.tail.Epoch().ID + " int")
		f.verify()
	}
}

func TestAPublicationOfAnotherRoleIsReportedWithItsFix(t *testing.T) {
	t.Parallel()
	admin, f, second := twoLogins(t)
	f.tail.Close()
	admin.exec("alter publication levada owner to " + second.User.Username())
	fix := "ALTER PUBLICATION levada OWNER TO " + ask[string](f, "select current_user::text")
	_, err := f.db.Examine(f.ctx)
	f.wantError(err, ErrSetup, fix)
	_, err = f.db.Installation.Install(f.ctx)
	f.wantError(err, ErrSetup, fix)
	admin.exec(fix)
	f.install()
}

func TestAnUpgradeByAnotherLoginLeavesEverythingToTheOwner(t *testing.T) {
	t.Parallel()
	admin, f, second := twoLogins(t)
	for _, login := range []string{second.String(), admin.url} {
		f.tail.Close()
		f.exec("update levada.meta set version = version - 1; drop sequence levada.confirmed cascade")
		_, err := newFixture(t, login, tables("t")).db.Installation.Apply(f.ctx, func(*row.Schema) error { return nil })
		f.must(err)
		if others := ask[string](f, `select concat_ws(' ',
			(select string_agg(relname, ' ') from pg_class
				where relnamespace = 'levada'::regnamespace and pg_get_userbyid(relowner) <> current_user),
			(select string_agg(proname, ' ') from pg_proc
				where pronamespace = 'levada'::regnamespace and pg_get_userbyid(proowner) <> current_user))`); others != "" {
			t.Fatalf("another login owns %s", others)
		}
		_, err = f.db.Installation.Install(f.ctx)
		f.must(err)
		f.wantNewEpoch(TailOptions{})
	}
}
