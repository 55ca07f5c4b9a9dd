package upstream

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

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

// On that word, a node that has missed the failover would take a client of the new primary back.
func TestAFormerPrimaryConfirmsNoEpoch(t *testing.T) {
	t.Parallel()
	f, old := followServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "next", localpg.Options{})
	f.awaitSQL(standbyFollows)
	epoch := f.tail.Epoch().ID
	_, err := f.db.ConfirmEpoch(f.ctx, epoch)
	f.must(err)
	wantNoWord := func(when string) {
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		if _, err := f.db.ConfirmEpoch(ctx, epoch); err == nil {
			s, _ := f.db.Standbys(f.ctx, nil)
			t.Errorf("it confirmed the epoch %s: %v", when, s)
		}
	}
	f.must(next.Promote(f.ctx))
	wantNoWord("while it ran on")
	old.Kill()
	f.must(old.Restart(f.ctx))
	wantNoWord("after it came back")
	f.retail(TailOptions{})
	wantNoWord("once a tailer had taken its slot")
}

func TestTheSynchronousStandbysAreNamedOnceTooFewAreLeft(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	a, b := pgtest.Standby(t, primary, "a", localpg.Options{}), pgtest.Standby(t, primary, "b", localpg.Options{})
	f.set("synchronous_standby_names", "ANY 1 (a, b)")
	f.awaitSQL("count(*) = 2 from levada.replica where servers > 0")
	obstacleWithout := func(standby *localpg.Server, name string) string {
		standby.Kill()
		f.awaitSQL("count(*) = 0 from pg_stat_replication where application_name = '" + name + "'")
		standbys, err := f.db.Standbys(f.ctx, nil)
		f.must(err)
		return standbys.Obstacle()
	}
	if why := obstacleWithout(a, "a"); why != "" {
		t.Error(why)
	}
	if why := obstacleWithout(b, "b"); !strings.Contains(why, "a is away, b is away") {
		t.Errorf("the obstacle is %q", why)
	}
}
