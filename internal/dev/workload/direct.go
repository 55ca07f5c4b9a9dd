package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// Traffic says how to make a workload's direct writes.
type Traffic struct {
	PerS        map[string]float64 // by script, as DirectRates gives them; one with every_s runs if it is present
	Connections int                // at most this many writes with per_s are under way at once
	Seed        uint64

	// Mark, if set, is a statement that joins each transaction of a script with every_s.
	Mark string

	// Done, if set, hears of every write that came due, from any goroutine.
	Done func(Outcome)
}

// Outcome is what became of one direct write.
type Outcome struct {
	Write *DirectWrite
	Due   time.Time
	Err   error
}

// ErrBacklog is the outcome of a write that was never tried, because too many were waiting for a connection.
var ErrBacklog = errors.New("too many direct writes are waiting for Postgres")

const (
	maxBacklog = 1 << 16
	maxTries   = 5
)

// DirectRates gives each script's writes a second at a scale.
func (w *Workload) DirectRates(scale float64) map[string]float64 {
	rates := map[string]float64{}
	for _, d := range w.DirectWrites {
		rates[d.Script] += d.PerS * scale
	}
	return rates
}

// RunDirect makes direct writes until ctx ends. It is open loop: a write comes due whether or not earlier ones have
// finished. It outlives a restart of Postgres.
func (w *Workload) RunDirect(ctx context.Context, url string, traffic Traffic) {
	if traffic.Done == nil {
		traffic.Done = func(Outcome) {}
	}
	var running sync.WaitGroup
	streams := uint64(0)
	newRandom := func() *rand.Rand { streams++; return rand.New(rand.NewPCG(traffic.Seed, streams)) }
	serve := func(queue chan Outcome, mark string) {
		b := &backend{url: url, mark: mark, random: newRandom(), vars: pgbenchVariables(int(streams))}
		running.Go(func() { b.serve(ctx, queue, traffic.Done) })
	}
	shared := make(chan Outcome, maxBacklog)
	for range max(1, traffic.Connections) {
		serve(shared, "")
	}
	started := map[string]bool{}
	for _, d := range w.DirectWrites {
		rate, present := traffic.PerS[d.Script]
		queue, random := shared, newRandom()
		gap := func() float64 { return random.ExpFloat64() / rate }
		switch {
		case present && d.EveryS > 0 && rate == 0:
			queue, gap = make(chan Outcome, 1), func() float64 { return d.EveryS }
			serve(queue, traffic.Mark)
		case rate <= 0 || started[d.Script]:
			continue
		}
		started[d.Script] = true
		running.Go(func() {
			Arrivals(ctx, gap, func(due time.Time) {
				select {
				case queue <- Outcome{Write: d, Due: due}:
				default:
					traffic.Done(Outcome{Write: d, Due: due, Err: ErrBacklog})
				}
			})
		})
	}
	running.Wait()
}

// Arrivals calls arrive after each gap, in seconds, until ctx ends. A late call does not delay those after it.
func Arrivals(ctx context.Context, gap func() float64, arrive func(due time.Time)) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for due := time.Now(); ctx.Err() == nil; {
		due = due.Add(time.Duration(min(gap(), 1e6) * float64(time.Second)))
		timer.Reset(time.Until(due))
		select {
		case <-timer.C:
			arrive(due)
		case <-ctx.Done():
		}
	}
}

// pgbenchVariables are those that pgbench sets by itself.
func pgbenchVariables(client int) variables {
	return variables{"scale": "1", "client_id": strconv.Itoa(client)}
}

// backend is one connection that makes direct writes, one after another.
type backend struct {
	url, mark string
	random    *rand.Rand
	vars      variables
	conn      *pgconn.PgConn
}

func (b *backend) serve(ctx context.Context, queue <-chan Outcome, done func(Outcome)) {
	for {
		select {
		case write := <-queue:
			write.Err = b.run(ctx, write.Write.script)
			for try := 1; try < maxTries && isConflict(write.Err); try++ {
				write.Err = b.run(ctx, write.Write.script)
			}
			if ctx.Err() == nil {
				done(write)
			}
		case <-ctx.Done():
			if b.conn != nil {
				_ = b.conn.Close(ctx) // Postgres rolls back whatever was open
			}
			return
		}
	}
}

var changesRows = []string{"insert", "update", "delete", "merge", "truncate", "with", "select", "call", "do"}

func (b *backend) run(ctx context.Context, s *script) (err error) {
	if b.conn == nil || b.conn.IsClosed() {
		if b.conn, err = connect(ctx, b.url); err != nil {
			return err
		}
	}
	err = s.each(b.vars, b.random, func(step *step, sql string) error {
		if b.mark != "" && slices.Contains(changesRows, step.verb) {
			sql += ";" + b.mark // statements in one message share a transaction
		}
		return exec(ctx, b.conn, sql)
	})
	if !b.conn.IsClosed() && b.conn.TxStatus() != 'I' {
		err = errors.Join(err, exec(ctx, b.conn, "ROLLBACK"))
	}
	return err
}

// isConflict reports a deadlock or a serialization failure.
func isConflict(err error) bool {
	var failure *pgconn.PgError
	return errors.As(err, &failure) && (failure.Code == "40001" || failure.Code == "40P01")
}
