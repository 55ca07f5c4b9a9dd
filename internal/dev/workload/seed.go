package workload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Data says which of a workload's databases is meant.
type Data struct {
	Scale float64
	Seed  int64
}

func (d Data) variables() variables {
	return variables{"scale": strconv.FormatFloat(d.Scale, 'f', -1, 64), "seed": strconv.FormatInt(d.Seed, 10)}
}

// Fingerprint is the same for two workloads and Data only if Seed would run the same SQL.
func (w *Workload) Fingerprint(data Data) string {
	sum := sha256.New()
	for _, s := range []*script{w.schema, w.seed, w.indexes} {
		for _, step := range s.steps {
			fmt.Fprintln(sum, step.render(nil))
		}
	}
	if w.HumanOrder {
		fmt.Fprintln(sum, "human order")
	}
	return fmt.Sprintf("scale-%v-seed-%d-%x", data.Scale, data.Seed, sum.Sum(nil)[:4])
}

// Seed fills an empty database. It checks the workload as soon as the tables exist, before the long steps.
func (w *Workload) Seed(ctx context.Context, url string, data Data, log *slog.Logger) error {
	if err := w.schema.runParts(ctx, url, data, 1, log); err != nil {
		return err
	}
	if err := w.Check(ctx, url); err != nil {
		return err
	}
	if err := w.seed.runParts(ctx, url, data, min(runtime.GOMAXPROCS(0), 16), log); err != nil {
		return err
	}
	return w.indexes.runParts(ctx, url, data, 1, log)
}

// runParts runs copies of a script at once, each in a session of its own.
func (s *script) runParts(ctx context.Context, url string, data Data, parts int, log *slog.Logger) error {
	var done atomic.Int64
	start := time.Now()
	stop := every(5*time.Second, func() {
		log.Info("seeding", "file", s.file, "statements", fmt.Sprintf("%d of %d", done.Load(), parts*len(s.steps)),
			"after", time.Since(start).Round(time.Second))
	})
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	for part := range parts {
		group.Go(func() error {
			conn, err := connect(ctx, url)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			vars := data.variables()
			vars["part"], vars["parts"] = strconv.Itoa(part), strconv.Itoa(parts)
			return s.each(vars, nil, func(_ *step, sql string) error {
				defer done.Add(1)
				return exec(ctx, conn, sql)
			})
		})
	}
	return group.Wait()
}

// every calls report at intervals, until stop is called.
func every(interval time.Duration, report func()) (stop func()) {
	ticker, done := time.NewTicker(interval), make(chan struct{})
	go func() {
		for {
			select {
			case <-ticker.C:
				report()
			case <-done:
				return
			}
		}
	}()
	return func() { ticker.Stop(); close(done) }
}
