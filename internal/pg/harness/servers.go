package harness

import (
	"fmt"
	"net"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/lacking"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// OutlastAnIdleOwner returns once Postgres has ended a new session with the timeout of one that has the slot's lock.
func (f *Fixture) OutlastAnIdleOwner() error {
	idle, err := f.DB.Connect(f.Ctx, "clock", pg.Settings{"idle_session_timeout": f.DB.LockTimeout()})
	if err == nil {
		defer pg.HangUp(idle)
		_, _ = idle.WaitForNotification(f.Ctx)
	}
	return err
}

func FollowServer(t testing.TB, options localpg.Options) (*Fixture, *localpg.Server) {
	server := pgtest.Server(t, options)
	pgtest.Exec(t, server.URL("postgres"), SimpleTable)
	return Follow(t, server.URL("postgres"), Tables("t")), server
}

func (f *Fixture) Set(name, value string) {
	f.Exec(fmt.Sprintf("alter system set %s = '%s'", name, value), "select pg_reload_conf()")
	f.AwaitSQL(fmt.Sprintf("current_setting('%s') = '%s'", name, value))
}

// AsRole makes a role that is no superuser, named as the database is, and returns its URL. ROLE in the statements,
// which the superuser runs, stands for that name.
func AsRole(t *testing.T, superuser string, statements ...string) string {
	u, _ := url.Parse(superuser)
	name := u.Path[1:]
	for _, sql := range append([]string{"create role ROLE login"}, statements...) {
		pgtest.Exec(t, superuser, strings.ReplaceAll(sql, "ROLE", name))
	}
	u.User = url.User(name)
	return u.String()
}

const GrantEnough = `alter role ROLE replication; grant create on database ROLE to ROLE;
	grant all on schema public to ROLE`

// SpillSoon has Postgres treat these tests' transactions as it does far larger ones.
const SpillSoon = "alter role all set logical_decoding_work_mem = '256kB'"

// These tests show what the event triggers get right, and polling cannot.

func EachMode(t *testing.T, test func(t *testing.T, triggered bool)) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			test(t, triggered)
		})
	}
}

// HookedConn is a connection whose writes a test makes for it.
type HookedConn struct {
	net.Conn
	OnWrite func(c *HookedConn, data []byte) (int, error)
	Marked  atomic.Bool
	Closed  chan struct{}
	once    sync.Once
}

func (c *HookedConn) Write(data []byte) (int, error) { return c.OnWrite(c, data) }

func (c *HookedConn) Close() error {
	c.once.Do(func() { close(c.Closed) })
	return c.Conn.Close()
}

// FollowEncoded follows a table whose column u is not synced, in a database of some encoding.
func FollowEncoded(t *testing.T, encoding, columns string) *Fixture {
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app template template0 locale_provider libc locale 'C' encoding "+encoding)
	synced := Tables("t")
	synced[0].Exclude = []string{"u"}
	return FollowAs(t, server.URL("app"), true, "create table t (id text primary key, u text"+columns+")", synced)
}

// These tests are about migrations that change a table's rows where the stream, or the event trigger, does not show it.

// FollowOwnServer is for a test whose open transactions would hold up the slots of others.
// OwnDatabase returns the URL of a database on a server of its own.
func OwnDatabase(t *testing.T) string {
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app")
	return server.URL("app")
}

func FollowOwnServer(t *testing.T, triggered bool, ddl string, tables []pg.Table) *Fixture {
	return FollowAs(t, OwnDatabase(t), triggered, ddl, tables)
}

func FollowAs(t *testing.T, url string, triggered bool, ddl string, tables []pg.Table) *Fixture {
	if !triggered {
		url = AsRole(t, url, GrantEnough)
	}
	pgtest.Exec(t, url, ddl)
	return Follow(t, url, tables)
}

// WantHidden fails if the next version still serves a column. No tailer may have run since the migration, or it could
// have been backfilled by now.
func (f *Fixture) WantHidden(table, column string) {
	f.Helper()
	end := f.Heartbeat()
	f.Retail(tail.Options{})
	for f.Version < end {
		_, err := f.Step()
		f.Must(err)
	}
	if t := f.Schema.Table(table); t != nil && t.Column(column) >= 0 {
		f.Fatalf("%s.%s is still served", table, column)
	}
}

// OnPostgres returns the URL of a server of a major version, whose binaries are installed in the checkout if need be.
func PostgresBin(t *testing.T, major string) string {
	bin, err := exec.Command("../../../scripts/postgres.sh", major).Output()
	if err != nil {
		lacking.Skip(t, "no Postgres %s: %v", major, err)
	}
	return strings.TrimSpace(string(bin))
}

func OnPostgres(t *testing.T, major string, statements ...string) string {
	url := pgtest.Server(t, localpg.Options{Bin: PostgresBin(t, major)}).URL("postgres")
	pgtest.Exec(t, url, statements...)
	return url
}
