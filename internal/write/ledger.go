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

	leastRunReview = 100 * time.Millisecond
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

// awaitRun waits until the run that made a write is admitted. It asks Postgres only when a socket's writes change runs.
func (w *Writer) awaitRun(ctx context.Context, t ticket, p pending) error {
	run, _ := ledger.SplitOrigin(t.Origin)
	if run == "" || p.admittedRun == nil || *p.admittedRun == run {
		return nil
	}
	for {
		admitted, err := w.Keeper.AdmitRun(ctx, p.user(), t.Owner, run)
		if err != nil {
			return err
		}
		if admitted {
			*p.admittedRun = run
			return nil
		}
		w.paced.Add(1)
		w.warn.Do(func() {
			w.log.Warn("a user's queued writes come from new runs of the app too fast, and wait; "+
				"if many devices share that account, raise limits.runs_per_minute", "write", describe(t, p))
		})
		select {
		case <-time.After(leastRunReview + rand.N(w.Keeper.RunGap()+1)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
