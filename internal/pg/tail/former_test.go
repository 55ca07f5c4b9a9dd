package tail_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestAFormerPrimaryThatComesBackIsNotFollowed(t *testing.T) {
	t.Parallel()
	old := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, old.URL("postgres"), harness.SimpleTable)
	next := pgtest.Standby(t, old, "next", localpg.Options{})
	processes := 0
	start := func() *harness.Fixture { // a process keeps what it knows by the list of hosts, so another list stands for another process
		processes++
		hosts := fmt.Sprintf(":%d,127.0.0.1:%d%s/", old.Port(), next.Port(), strings.Repeat(",127.0.0.1:1", processes))
		return harness.New(t, strings.Replace(old.URL("postgres"), fmt.Sprintf(":%d/", old.Port()), hosts, 1), harness.Tables("t"))
	}
	reaches := func(f *harness.Fixture, want *localpg.Server) bool {
		conn, err := f.DB.Connect(f.Ctx, "control", nil)
		f.Must(err)
		defer pg.HangUp(conn)
		return strings.HasSuffix(conn.PgConn().Conn().RemoteAddr().String(), fmt.Sprint(":", want.Port()))
	}
	f := start()
	if f.Must(next.Promote(f.Ctx)); !reaches(f, old) {
		t.Fatal("went over to a standby that has only been split off")
	}
	old.Kill()
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	f.Retail(tail.Options{})
	if f.Must(old.Restart(f.Ctx)); !reaches(f, next) {
		t.Fatal("went back to the former primary")
	}
	f.Await("a new process passes over it too", func() bool { return reaches(start(), next) }) // one may time out as it asks
}

// On that word, a node that has missed the failover would take a client of the new primary back.
func TestAFormerPrimaryConfirmsNoEpoch(t *testing.T) {
	t.Parallel()
	f, old := harness.FollowServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "next", localpg.Options{})
	f.AwaitSQL(harness.StandbyFollows)
	epoch := f.Tail.Epoch().ID
	_, err := epochs.Confirm(f.Ctx, f.DB, epoch)
	f.Must(err)
	wantNoWord := func(when string) {
		ctx, cancel := context.WithTimeout(f.Ctx, time.Second)
		defer cancel()
		if _, err := epochs.Confirm(ctx, f.DB, epoch); err == nil {
			s, _ := install.Standbys(f.Ctx, f.DB, nil)
			t.Errorf("it confirmed the epoch %s: %v", when, s)
		}
	}
	f.Must(next.Promote(f.Ctx))
	wantNoWord("while it ran on")
	old.Kill()
	f.Must(old.Restart(f.Ctx))
	wantNoWord("after it came back")
	f.Retail(tail.Options{})
	wantNoWord("once a tailer had taken its slot")
}

func TestTheSynchronousStandbysAreNamedOnceTooFewAreLeft(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	a, b := pgtest.Standby(t, primary, "a", localpg.Options{}), pgtest.Standby(t, primary, "b", localpg.Options{})
	f.Set("synchronous_standby_names", "ANY 1 (a, b)")
	f.AwaitSQL("count(*) = 2 from levada.replica where servers > 0")
	obstacleWithout := func(standby *localpg.Server, name string) string {
		standby.Kill()
		f.AwaitSQL("count(*) = 0 from pg_stat_replication where application_name = '" + name + "'")
		standbys, err := install.Standbys(f.Ctx, f.DB, nil)
		f.Must(err)
		return standbys.Obstacle()
	}
	if why := obstacleWithout(a, "a"); why != "" {
		t.Error(why)
	}
	if why := obstacleWithout(b, "b"); !strings.Contains(why, "a is away, b is away") {
		t.Errorf("the obstacle is %q", why)
	}
}
