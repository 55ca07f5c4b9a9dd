package upstream

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAFormerPrimaryThatComesBackIsNotFollowed(t *testing.T) {
	t.Parallel()
	old := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, old.URL("postgres"), simpleTable)
	next := pgtest.Standby(t, old, "next", localpg.Options{})
	processes := 0
	start := func() *fixture { // a process keeps what it knows by the list of hosts, so another list stands for another process
		processes++
		hosts := fmt.Sprintf(":%d,127.0.0.1:%d%s/", old.Port(), next.Port(), strings.Repeat(",127.0.0.1:1", processes))
		return newFixture(t, strings.Replace(old.URL("postgres"), fmt.Sprintf(":%d/", old.Port()), hosts, 1), tables("t"))
	}
	reaches := func(f *fixture, want *localpg.Server) bool {
		conn, err := f.db.connector.connect(f.ctx, "control", nil)
		f.must(err)
		defer hangUp(conn)
		return strings.HasSuffix(conn.PgConn().Conn().RemoteAddr().String(), fmt.Sprint(":", want.Port()))
	}
	f := start()
	if f.must(next.Promote(f.ctx)); !reaches(f, old) {
		t.Fatal("went over to a standby that has only been split off")
	}
	old.Kill()
	_, err := f.db.Installation.Install(f.ctx)
	f.must(err)
	f.retail(TailOptions{})
	if f.must(old.Restart(f.ctx)); !reaches(f, next) {
		t.Fatal("went back to the former primary")
	}
	f.await("a new process passes over it too", func() bool { return reaches(start(), next) }) // one may time out as it asks
}
