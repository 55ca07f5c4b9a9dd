package write

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// The ledger keeps a row for ever for each run of the app that has sent a queued write. What bounds a user's rows is the
// rate at which new runs are admitted. Postgres counts them, so the bound holds for all nodes together.
const (
	runBurst             = 16_384
	defaultRunsPerMinute = 6
	leastRunReview       = 100 * time.Millisecond
)

// awaitRun waits until the run that made a write is admitted. It asks Postgres only when a socket's writes change runs.
func (w *Writer) awaitRun(ctx context.Context, t ticket, p pending) error {
	run, _, _ := strings.Cut(t.origin, ".")
	if run == "" || p.admittedRun == nil || *p.admittedRun == run {
		return nil
	}
	gap := time.Minute / time.Duration(cmp.Or(w.config.RunsPerMinute, defaultRunsPerMinute))
	for {
		r := w.pool.run(ctx, attempt{user: p.user(), statements: []statement{w.expectLedger(), {
			sql:  "SELECT levada.admit_run($1, $2, $3, $4)",
			args: [][]byte{[]byte(t.owner), []byte(run), strconv.AppendInt(nil, runBurst, 10), interval(gap)},
		}}})
		if r.err != nil {
			return r.err
		}
		if r.verdict == "t" {
			*p.admittedRun = run
			return nil
		}
		w.paced.Add(1)
		w.warn.Do(func() {
			w.log.Warn("a user's queued writes come from new runs of the app too fast, and wait; "+
				"if many devices share that account, raise limits.runs_per_minute", "write", describe(t, p))
		})
		select {
		case <-time.After(leastRunReview + rand.N(gap+1)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
