package write

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/mutator"
)

const (
	ofOwnTeam = `{"exists": {"from": "member", "on": {"team": "author"}, "where": ["person", "=", {"auth": "sub"}]}}`
	banTeam   = "INSERT INTO notice (id, author) VALUES (9, 1)"
	leaveTeam = "DELETE FROM member WHERE person = 1"

	mustRunAgain = "must run again with that locked (SQLSTATE 55P03)"
	hasEnded     = "so the write waits on its device (SQLSTATE 55P03)"
	lockedTables = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareRowExclusiveLock' AND granted AND " +
		"database = (SELECT oid FROM pg_database WHERE datname = current_database())"
)

// another returns the same database on a connection of its own.
func (f *fixture) another() *fixture {
	return &fixture{T: f.T, url: f.url, conn: pgtest.Connect(f, f.url)}
}

func (f *fixture) wantFailure(sql, want string) {
	f.Helper()
	if _, err := f.conn.Exec(f.Context(), sql); !strings.Contains(fmt.Sprint(err), want) {
		f.Fatalf("%s gives %v, want %q", sql, err, want)
	}
	f.exec("ROLLBACK")
}

func forEachLevel(t *testing.T, test func(f, backend *fixture, claim string), ddl ...string) {
	t.Parallel()
	for _, isolation := range isolationLevels {
		t.Run(isolation, func(t *testing.T) {
			f := newFixture(t, ddl...)
			test(f, f.another(), claimUnless(t, f, ofOwnTeam, isolation, "a"))
		})
	}
}

func TestAMutatorCannotLeaveATeamThatHasBeenBannedMeanwhile(t *testing.T) {
	forEachLevel(t, func(f, backend *fixture, claim string) {
		for _, cover := range []string{
			leaveTeam, "DELETE FROM member_rest", "TRUNCATE member_rest", "SET CONSTRAINTS ALL IMMEDIATE; " + leaveTeam + "; RESET ALL",
		} {
			f.exec("DELETE FROM notice; ALTER SEQUENCE levada.covered RESTART")
			backend.exec(claim)
			f.exec(banTeam)
			backend.wantFailure(cover+"; COMMIT", "SQLSTATE 55P03")
			backend.wantFailure(claim, hasEnded)
		}
		f.want("SELECT count(*) FROM levada.ledger", "0")
	}, `DROP TABLE member; CREATE TABLE member (team int8, person int8, PRIMARY KEY (team, person)) PARTITION BY LIST (team);
		CREATE TABLE member_rest PARTITION OF member DEFAULT; INSERT INTO member VALUES (1, 1)`)
}

func TestAMutatorThatWritesTheTablesOfABanRunsAgainAndABanWaits(t *testing.T) {
	forEachLevel(t, func(f, backend *fixture, claim string) {
		backend.wantFailure(claim+leaveTeam+"; COMMIT", mustRunAgain)

		backend.exec(strings.Replace(claim, ":a~", ":other~", 1) + "INSERT INTO event (n) VALUES (1)")
		f.want(lockedTables, "0")
		backend.exec("COMMIT")

		backend.exec(claim)
		f.wantFailure("BEGIN; SET LOCAL lock_timeout = 1; "+banTeam, "SQLSTATE 55P03")
		backend.exec(leaveTeam + "; COMMIT")
		f.want("SELECT last FROM levada.ledger WHERE client = 'a'", "1")
	})
}

func TestABanThatCommitsWhileAClaimWaitsForItsLockIsSeen(t *testing.T) {
	forEachLevel(t, func(f, backend *fixture, claim string) {
		backend.wantFailure(claim+leaveTeam+"; COMMIT", mustRunAgain)
		commit, claimed := f.begin(banTeam), make(chan error)
		go func() {
			_, err := backend.conn.Exec(f.Context(), claim)
			claimed <- err
		}()
		f.until("the claim waits", func() bool {
			return f.value(fmt.Sprint("SELECT pg_blocking_pids(", backend.conn.PgConn().PID(), ")")) != "{}"
		})
		commit()
		if err := <-claimed; !strings.Contains(fmt.Sprint(err), hasEnded) {
			f.Errorf("the claim gives %v", err)
		}
	})
}

func TestAMutatorWhoseMarkIsAlwaysReplacedIsStillSaved(t *testing.T) {
	f := newFixture(t, "DELETE FROM notice")
	rival, requests := f.another(), new(atomic.Int64)
	w := f.backendOf(Config{}, http.StatusServiceUnavailable, func(http.ResponseWriter, mutator.Request) bool {
		requests.Add(1)
		_, _ = rival.conn.Exec(f.Context(), "SELECT levada.refuse_cover(7)") // it always fails
		return false
	})
	schema, write := banning(ofOwnTeam), sqlMutator("sql", leaveTeam)
	write.ID = 1
	p := pending{write: write, claims: personOne, schema: func() *row.Schema { return schema }}
	if refusal := w.settle(t.Context(), ticket{Client: "a", Issued: time.Now(), ID: 1}, p); refusal != nil || requests.Load() <= unprobedErrors {
		t.Errorf("after %d requests it gives %v", requests.Load(), refusal)
	}
	f.want(ledgered, "1 []")
}
