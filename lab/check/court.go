package check

import (
	"context"
	"sync"
)

// court is the second database: the replay that moves it, and the judges that read it. One goroutine drives it.
type court struct {
	findings *findings
	replay   *replay
	judges   []*judge
	idle     chan *judge

	busy  sync.WaitGroup
	mu    sync.Mutex
	first error
}

func (k *checker) openCourt(ctx context.Context) (_ *court, err error) {
	c := &court{findings: &k.findings, idle: make(chan *judge, k.config.Workers)}
	if c.replay, err = startReplay(ctx, k.config.Replay, k.manifest.Catalog, k.changes); err != nil {
		return nil, err
	}
	err = c.replay.lanes[0].conn.QueryRow(ctx, `SELECT datlocprovider = 'c' AND datcollate IN ('C', 'POSIX')
		FROM pg_database WHERE datname = current_database()`).Scan(&k.byteOrder)
	for err == nil && len(c.judges) < k.config.Workers {
		var j *judge
		if j, err = k.newJudge(ctx); err == nil {
			c.judges = append(c.judges, j)
			c.idle <- j
		}
	}
	if err != nil {
		c.close(ctx)
		return nil, err
	}
	return c, nil
}

// hear gives a case to a judge, who sees the database with all that has been added to the replay and nothing later.
func (c *court) hear(ctx context.Context, decide func(*judge) ([]Violation, error)) error {
	if err := c.replay.flush(ctx); err != nil {
		return err
	}
	j := <-c.idle
	if _, err := j.conn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"); err != nil {
		return err
	}
	c.busy.Go(func() {
		violations, err := decide(j)
		c.findings.add(violations...)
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
	c.replay.close(ctx)
	for _, j := range c.judges {
		j.conn.Close(ctx)
	}
}
