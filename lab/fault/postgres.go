package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/check/capture"
)

const slotDropped, failover, epochEnded = "drop the slot", "fail over", "end the epoch"

// slotLosers names the injuries after which the epoch goes on with another slot.
var slotLosers = []string{slotDropped, failover}

// EndedEpoch says that an epoch has ended on purpose, or for a reason that excuseEpoch allows.
func (s *Script) EndedEpoch() bool {
	return s.rig.excusedEpoch.Load() || slices.ContainsFunc(s.ledger.injuries, func(i *injury) bool { return i.Name == epochEnded })
}

// query runs a statement on a connection of its own, and scans its row if it is given where to.
func query(ctx context.Context, url, sql string, into ...any) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if len(into) == 0 {
		_, err = conn.Exec(ctx, sql)
		return err
	}
	return conn.QueryRow(ctx, sql).Scan(into...)
}

// epoch waits until there is one that is not the given one.
func (s *Stage) epoch(ctx context.Context, not string) (id string, err error) {
	err = until(ctx, "there was a new epoch", func() bool {
		return query(ctx, s.url, "SELECT id FROM levada.epoch", &id) == nil && id != not
	})
	return id, err
}

// endEpoch does what an operator may. Every node must copy the tables again, and every client resume in the next epoch.
func endEpoch(ctx context.Context, s *Stage) error {
	before, err := s.epoch(ctx, "")
	if err != nil {
		return err
	}
	return s.Injure(ctx, 0.2, epochEnded, droppedClients, func() error {
		err := query(ctx, s.url, "INSERT INTO levada.ended (reason) VALUES ('a fault of the lab')")
		if err == nil {
			_, err = s.epoch(ctx, before)
		}
		return err
	})
}

// restartPostgres shuts Postgres down cleanly, and later crashes it. The epoch must outlast both.
func restartPostgres(ctx context.Context, s *Stage) error {
	before, err := s.epoch(ctx, "")
	for i, stop := range []func(){s.primary.Shutdown, s.primary.Kill} {
		if err != nil {
			return err
		}
		err = s.Injure(ctx, 0.1+0.4*float64(i), []string{"shut down", "crash"}[i]+" Postgres", nil, func() error {
			defer s.upset()()
			stop()
			if query(ctx, s.url, "SELECT") == nil {
				return errors.New("it still answers")
			}
			s.Hold(ctx, 0.05, 1)
			if err := s.primary.Restart(ctx); err != nil || !s.alone {
				return err
			}
			return query(ctx, s.url, "SELECT (checkpoint_lsn - '0/0')::int8 FROM pg_control_checkpoint()", &s.runBegan)
		})
	}
	if err := errors.Join(err, s.At(ctx, 1)); err != nil {
		return err
	}
	after, err := s.epoch(ctx, "")
	if err == nil && after != before && !s.excuseEpoch() {
		err = fmt.Errorf("a restart of Postgres ended epoch %s", before)
	}
	return err
}

// loseSlot drops Levada's slot, so that the commits of that moment never reach the log.
func loseSlot(ctx context.Context, s *Stage) error {
	const drop = `DO $$ DECLARE s record; BEGIN
		SELECT * INTO STRICT s FROM pg_replication_slots WHERE slot_name LIKE 'levada\_%' AND NOT temporary;
		PERFORM pg_terminate_backend(s.active_pid, 200), pg_drop_replication_slot(s.slot_name);
	END $$`
	return s.loseSlotBy(ctx, slotDropped, func() error {
		return until(ctx, "the slot was dropped", func() bool { return query(ctx, s.url, drop) == nil })
	})
}

// loseSlotBy does a harm after which the epoch must go on with another slot. Unless other faults overlap it, every node
// must repair its copy in place, and no client may lose its socket.
func (s *Stage) loseSlotBy(ctx context.Context, name string, harm func() error) error {
	const slotSQL = "SELECT id, (began - '0/0')::int8, began <= pg_current_wal_insert_lsn() FROM levada.epoch WHERE id IS NOT NULL"
	var epochs [2]string
	var starts [2]int64
	var made bool
	if err := until(ctx, "there was an epoch", func() bool {
		return query(ctx, s.url, slotSQL, &epochs[0], &starts[0], &made) == nil && made
	}); err != nil {
		return err
	}
	// A copy without a commit of this run of Postgres may not be repaired, since a restart looks like a restored disk.
	if err := errors.Join(s.At(ctx, 0.2), s.awaitVersion(ctx, s.runBegan)); err != nil {
		return err
	}
	repairs := stat(ctx, "copy_repairs", s.Nodes...)
	if err := s.Injure(ctx, 0.2, name, s.handedOver(), func() error { s.slotTurns.Add(1); return harm() }); err != nil {
		return err
	}
	err := until(ctx, "there was another slot", func() bool {
		return query(ctx, s.url, slotSQL, &epochs[1], &starts[1], &made) == nil && made && starts[1] != starts[0]
	})
	s.slotTurns.Add(1)
	switch {
	case err != nil:
		return err
	case epochs[1] != epochs[0] && !s.excuseEpoch():
		return fmt.Errorf("%s: it ended epoch %s", name, epochs[0])
	case !s.alone:
		return nil
	}
	err = s.awaitCurrent(ctx)
	if repairs = stat(ctx, "copy_repairs", s.Nodes...) - repairs; err == nil && repairs != int64(len(s.Nodes)) {
		return fmt.Errorf("%s: %d of %d nodes repaired their copies", name, repairs, len(s.Nodes))
	}
	return err
}

// failOverPostgres crashes a primary that has commits which its synchronous standby never got, and gives its address
// to the standby. Only the checker's slot is carried over, so Levada must make another. It can happen once.
func failOverPostgres(ctx context.Context, s *Stage) error {
	if s.failedOver.Swap(true) {
		return nil
	}
	return s.loseSlotBy(ctx, failover, func() error {
		defer s.upset()()
		s.standby.Kill()
		err := until(ctx, "a commit had waited a second for the standby", func() (waited bool) {
			return query(ctx, s.url, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'
				AND application_name NOT LIKE 'levada-%' AND query_start < now() - interval '1 s')`,
				&waited) == nil && waited
		})
		s.primary.Kill()
		s.primary, s.standby = s.standby, s.primary
		return errors.Join(err, s.primary.TakeOver(ctx, s.standby, capture.SlotPrefix+"*"))
	})
}
