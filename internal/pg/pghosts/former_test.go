package pghosts

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestOnlyAResumeSinceTheMoveLeadsBackToAFormerPrimary(t *testing.T) {
	t.Parallel()
	const resume = "update levada.applied set resumed_at = extract(epoch from clock_timestamp()) * 1e6"
	old := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, old.URL("postgres"), "create schema levada; create table levada.applied as select 0::int8 resumed_at")
	next := pgtest.Standby(t, old, "next", localpg.Options{})
	if err := next.Promote(t.Context()); err != nil {
		t.Fatal(err)
	}
	var folder Branch
	startAt := func(server *localpg.Server, want error) {
		t.Helper()
		config, err := pgconn.ParseConfig(server.URL("postgres"))
		if err != nil {
			t.Fatal(err)
		}
		ChoosePrimary(config).Remember(folder, func(l Branch) { folder = l })
		conn, err := pgconn.ConnectConfig(t.Context(), config)
		if err == nil {
			defer conn.Close(t.Context())
		}
		if !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	startAt(old, nil)
	pgtest.Exec(t, old.URL("postgres"), resume) // which the next primary lacks, as a recovered backup would
	startAt(next, nil)
	startAt(old, ErrFormerPrimary)

	folder = Branch{System: folder.System, Timeline: folder.Timeline} // as an earlier release noted it
	startAt(next, nil)
	startAt(old, ErrFormerPrimary)

	pgtest.Exec(t, old.URL("postgres"), resume)
	startAt(next, nil) // a restart before the URL has been changed does not undo the choice
	startAt(old, nil)
}

// The move is at 1000, and the former primary is met at 2000.
func TestAFormerPrimarysWrongClockMakesNoEarlierResumeCount(t *testing.T) {
	latest := Branch{Timeline: 2, Reached: 1000, Seen: 1000}
	for clock, former := range map[string]Branch{
		"is ahead":    {Timeline: 1, Resumed: 900 + 500, Reached: 2000 + 500, Seen: 2000},
		"stood still": {Timeline: 1, Resumed: 900, Reached: 950, Seen: 2000},
	} {
		if !latest.supersedes(former) {
			t.Errorf("went back to a server whose clock %s", clock)
		}
	}
}
