package write

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

type ticket = ledger.Ticket

const (
	verdictOK     = ledger.VerdictOK
	verdictRepeat = ledger.VerdictRepeat
	verdictStale  = ledger.VerdictStale

	leastLaunchReview = 100 * time.Millisecond
)

// newKeeper returns the ledger's keeper, which shares the connections of writes.
func (w *Writer) newKeeper() ledger.Keeper {
	return ledger.Keeper{
		Retention: w.config.Retention, RunsPerMinute: w.config.RunsPerMinute,
		Ask: func(ctx context.Context, user string, s ledger.Statement) (string, error) {
			r := w.pool.run(ctx, attempt{user: user, statements: []statement{w.history.expectUnbroken(), ofLedger(s)}})
			return r.verdict, r.err
		},
		Tidy: func(ctx context.Context, s ledger.Statement) (string, error) {
			r := w.pool.run(ctx, attempt{patient: true, statements: []statement{ofLedger(s)}})
			return r.verdict, r.err
		},
	}
}

func ofLedger(s ledger.Statement) statement { return statement{sql: s.SQL, args: s.Args} }

func claimOf(t ticket) sqlgen.Statement { return opening(t.Claim()) }

func opening(claim ledger.Statement) sqlgen.Statement {
	return sqlgen.Statement{SQL: claim.SQL, Args: claim.Args}
}

// awaitLaunch waits until the launch that made a write is admitted. It asks Postgres only when a socket's writes change launches.
func (w *Writer) awaitLaunch(ctx context.Context, t ticket, p pending) error {
	launch, _ := ledger.SplitOrigin(t.Origin)
	if launch == "" || p.admittedLaunch == nil || *p.admittedLaunch == launch {
		return nil
	}
	for {
		admitted, err := w.Keeper.AdmitLaunch(ctx, p.user(), t.Owner, launch)
		if err != nil {
			return err
		}
		if admitted {
			*p.admittedLaunch = launch
			return nil
		}
		w.paced.Add(1)
		w.warn.Do(func() {
			w.log.Warn("a user's queued writes come from new runs of the app too fast, and wait; "+
				"if many devices share that account, raise limits.runs_per_minute", "write", describe(t, p))
		})
		select {
		case <-time.After(leastLaunchReview + rand.N(w.Keeper.LaunchGap()+1)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
