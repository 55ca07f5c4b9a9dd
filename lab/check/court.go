package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/verdict"
)

// court is the second database: the replay that moves it, and the judges that read it. One goroutine drives it.
type court struct {
	*checker
	replay *capture.Replay
	era    *era
	stage  *pgx.Conn // for rehearsals
	judges []*judge
	idle   chan *judge

	busy  sync.WaitGroup
	mu    sync.Mutex
	first error
}

func (k *checker) openCourt(ctx context.Context) (*court, error) {
	c := &court{checker: k}
	if err := c.sit(ctx, k.eras[0]); err != nil {
		c.close(ctx)
		return nil, err
	}
	return c, nil
}

// sit connects the replay and the judges, for one era.
func (c *court) sit(ctx context.Context, e *era) (err error) {
	c.era, c.judges, c.idle = e, nil, make(chan *judge, c.config.Workers)
	if c.stage, err = pgdata.Connect(ctx, c.config.Replay); err != nil {
		return err
	}
	if c.replay, err = capture.StartReplay(ctx, c.config.Replay, e.catalog, c.changes); err != nil {
		return err
	}
	err = c.replay.Lanes[0].Conn.QueryRow(ctx, `SELECT datlocprovider = 'c' AND datcollate IN ('C', 'POSIX')
		FROM pg_database WHERE datname = current_database()`).Scan(&c.byteOrder)
	for err == nil && len(c.judges) < c.config.Workers {
		var j *judge
		if j, err = c.newJudge(ctx, e); err == nil {
			c.judges = append(c.judges, j)
			c.idle <- j
		}
	}
	return err
}

// pass takes the next commit, and hears what it raises about writes.
func (c *court) pass(ctx context.Context, tx *capture.Transaction, effects *effects, appeals *appeals) error {
	hearAll := func(due []*appeal) (err error) {
		for _, a := range due {
			if isRehearsed(a.write.code) {
				err = cmp.Or(err, c.replay.Flush(ctx), a.rehearse(ctx, c.stage, c.era))
			} else {
				err = cmp.Or(err, c.hear(ctx, func(j *judge) ([]verdict.Violation, error) { return a.hear(ctx, j) }))
			}
		}
		return err
	}
	if err := hearAll(appeals.begin(tx.End)); err != nil {
		return err
	}
	spans, unplaced := effects.place(tx)
	rest, due := *tx, appeals.within(tx, spans)
	for _, state := range slices.Sorted(maps.Keys(due)) {
		part := capture.Transaction{Changes: tx.Changes[len(tx.Changes)-len(rest.Changes) : state]}
		rest.Changes = tx.Changes[state:]
		if err := cmp.Or(c.replay.Add(ctx, &part), c.wait()); err != nil { // after which most of them have been dismissed
			return err
		}
		if err := hearAll(slices.DeleteFunc(due[state], func(a *appeal) bool { return a.dismissed.Load() })); err != nil {
			return err
		}
	}
	if err := c.add(ctx, &rest); err != nil {
		return err
	}
	for _, idle := range effects.audit(tx, spans, unplaced) {
		if err := c.hear(ctx, func(j *judge) ([]verdict.Violation, error) { return idle.checkIdle(ctx, j.conn) }); err != nil {
			return err
		}
	}
	return hearAll(appeals.touchedBy(tx))
}

// add replays a commit. A new era waits for every judge, since no snapshot hides DDL.
func (c *court) add(ctx context.Context, tx *capture.Transaction) error {
	if e := c.eraAt(tx.End); e.from == tx.End {
		if err := cmp.Or(c.replay.Flush(ctx), c.wait()); err != nil {
			return err
		}
		if tx.Migration != nil {
			if _, err := c.replay.Lanes[0].Conn.Exec(ctx, tx.Migration.Replay); err != nil {
				return fmt.Errorf("replaying %.200s: %w", tx.Migration.Replay, err)
			}
		}
		c.close(ctx)
		if err := c.sit(ctx, e); err != nil {
			return err
		}
	}
	return c.replay.Add(ctx, tx)
}

// hear gives a case to a judge, who sees the database with all that has been added to the replay and nothing later.
func (c *court) hear(ctx context.Context, decide func(*judge) ([]verdict.Violation, error)) error {
	if err := c.replay.Flush(ctx); err != nil {
		return err
	}
	j := <-c.idle
	if _, err := j.conn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"); err != nil {
		return err
	}
	c.busy.Go(func() {
		violations, err := decide(j)
		c.findings.Add(violations...)
		c.fail(err)
		_, err = j.conn.Exec(ctx, "COMMIT") // which empties the temporary tables
		c.fail(err)
		c.idle <- j
	})
	return c.fail(nil)
}

// fail keeps the first error, and returns it.
func (c *court) fail(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first == nil {
		c.first = err
	}
	return c.first
}

func (c *court) wait() error {
	c.busy.Wait()
	return c.fail(nil)
}

func (c *court) close(ctx context.Context) {
	c.busy.Wait()
	if c.stage != nil {
		c.stage.Close(ctx)
	}
	if c.replay != nil {
		c.replay.Close(ctx)
	}
	for _, j := range c.judges {
		j.conn.Close(ctx)
	}
}
