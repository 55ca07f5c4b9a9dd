package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/lab/database"
)

const (
	busyPostgresName = "busy-postgres"
	writeOutageName  = "write-outage"

	busyConnections = 40
	busySQL         = "SELECT count(*) FROM generate_series(1, 30000)" // which takes a core about 3 ms
)

// onOneCore runs a step while all of Postgres's processes, and those that it forks meanwhile, share one core.
func (s *Stage) onOneCore(ctx context.Context, step func() error) error {
	pids := func() (all []int) {
		_ = query(ctx, s.url, "SELECT array_agg(pid) FROM pg_stat_activity", &all) // those that it misses end with the run
		return append([]int{s.primary.PID()}, all...)
	}
	unpin, err := devcluster.ShareOneCore(pids)
	if err != nil {
		return err
	}
	defer unpin()
	return step()
}

// fill keeps Postgres busy from open connections, as an app's pool does, until the returned function is called.
func fill(ctx context.Context, url string) (stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	var pool sync.WaitGroup
	opened := make(chan struct{})
	defer close(opened)
	for i := 0; i < busyConnections && err == nil; i++ {
		var conn *pgx.Conn
		if conn, err = pgx.Connect(ctx, url); err == nil {
			pool.Go(func() {
				defer conn.Close(context.WithoutCancel(ctx))
				for <-opened; ctx.Err() == nil && !conn.IsClosed(); {
					_, _ = conn.Exec(context.WithoutCancel(ctx), busySQL) // a cancel would cost a login
				}
			})
		}
	}
	return func() { cancel(); pool.Wait() }, err
}

// busyPostgres takes from Levada all its sessions and its slot, as a failover does, on a server that the app keeps full.
// Every node must be current again while that lasts.
func busyPostgres(ctx context.Context, s *Stage) error {
	const endSQL = `DO $$ BEGIN
		PERFORM pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '` + database.EngineRole + `';
		PERFORM pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE slot_name LIKE 'levada\_%' AND active;
		PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name LIKE 'levada\_%' AND NOT temporary;
	END $$`
	return s.loseSlotBy(ctx, slotDropped, func() error {
		return s.onOneCore(ctx, func() error {
			look, err := pgx.Connect(ctx, s.url) // while a login is still cheap
			if err != nil {
				return err
			}
			defer look.Close(ctx)
			stop, err := fill(ctx, s.url)
			defer stop()
			var version int64
			err = errors.Join(err, until(ctx, "the slot was dropped", func() bool {
				_, err := look.Exec(ctx, endSQL)
				return err == nil && look.QueryRow(ctx, "SELECT (pg_current_wal_lsn() - '0/0')::int8").Scan(&version) == nil
			}))
			if err != nil {
				return err
			}
			began := time.Now()
			err = s.awaitVersion(ctx, version)
			slog.Info("the nodes are current beside the busy app", "took", time.Since(began))
			return errors.Join(err, inTime("becoming current", began))
		})
	})
}

func inTime(what string, began time.Time) error {
	if took := time.Since(began); took > recovery {
		return fmt.Errorf("%s took %.0f s, and may take %v", what, took.Seconds(), recovery)
	}
	return nil
}

// writeOutage keeps the nodes from saving writes for long, and then gives them a Postgres of one core. The backlog must go
// in time, and updates must go on meanwhile.
func writeOutage(ctx context.Context, s *Stage) error {
	const mostBehindMS, settledMS = 2000, 3000
	allow := func(yes bool) error {
		return s.primary.Exec(ctx, "postgres", fmt.Sprint("ALTER DATABASE ", database.Name, " ALLOW_CONNECTIONS ", yes))
	}
	most := func(name string) (most int64) {
		for _, node := range s.Nodes {
			most = max(most, stat(ctx, name, node))
		}
		return most
	}
	return s.Injure(ctx, 0.1, "refuse the logins of writes", nil, func() error {
		return s.onOneCore(ctx, func() error {
			err := errors.Join(allow(false), s.primary.Exec(ctx, "postgres",
				"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'levada-write'"))
			s.Hold(ctx, 0.5, 10)
			if most("write_wait_ms") < settledMS {
				err = errors.Join(err, errors.New("no write has waited"))
			}
			if err = errors.Join(err, allow(true)); err != nil {
				return err
			}
			began, behind := time.Now(), int64(0)
			saved, trips := stat(ctx, "writes_saved", s.Nodes...), stat(ctx, "write_round_trips", s.Nodes...)
			err = until(ctx, "the backlog was gone", func() bool {
				behind = max(behind, most("behind_ms"))
				return most("write_wait_ms") < settledMS
			})
			slog.Info("the backlog is gone", "took", time.Since(began), "behind_ms", behind,
				"writes", stat(ctx, "writes_saved", s.Nodes...)-saved, "round_trips", stat(ctx, "write_round_trips", s.Nodes...)-trips)
			if behind > mostBehindMS {
				err = errors.Join(err, fmt.Errorf("a node fell %d ms behind meanwhile", behind))
			}
			return errors.Join(err, inTime("saving the backlog", began))
		})
	})
}
