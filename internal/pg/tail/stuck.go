package tail

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
)

// Every stream of a slot meets the same commits, so one that cannot be read would stop all sync for ever. Only a new slot
// starts past it. That costs each node a mending, and never a row.

const (
	// mostAttempts is how many streams may fail at one commit for a cause that is not known to last.
	mostAttempts      = 3
	reasonUndecodable = "a commit cannot be decoded"
)

// failureStreak counts the failures in a row at one place. Any goroutine may use it.
type failureStreak struct {
	mu    sync.Mutex
	place uint64
	count int
}

// repeats counts a failure, and reports whether it was the last of mostAttempts.
func (s *failureStreak) repeats(place uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.place != place {
		s.place, s.count = place, 0
	}
	s.count++
	return s.count%mostAttempts == 0
}

// failedToDecode reports whether Postgres ended a stream for another cause than its connection or an operator's act.
func failedToDecode(err error) bool {
	const connectionException, operatorIntervention = "08", "57"
	code := pg.SQLState(err)
	return code != "" && !strings.HasPrefix(code, connectionException) && !strings.HasPrefix(code, operatorIntervention)
}

// streamFailed keeps the next Tail from failing in the same way, if need be by giving up the slot.
func (t *Tail) streamFailed(ctx context.Context, err error) error {
	switch reason := cell.WhyUnreadable(err); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		t.source.silences.Add(1)
	case pg.SQLState(err) == pg.UndefinedFunction && !t.source.metText.Swap(true):
		// An array or a composite type has a binary form even if its parts have none, and Postgres encodes every column.
		return errors.Join(ErrNeedsText, err)
	case reason != "":
		return t.giveUpSlot(ctx, reason, err)
	case (failedToDecode(err) || errors.Is(err, cell.ErrMalformed)) && t.source.unsent.repeats(t.source.furthest.Load()) && !t.diskFull(ctx):
		return t.giveUpSlot(ctx, reasonUndecodable, err)
	}
	return err
}

// diskFull reports whether Postgres has no room even for a new slot. Then no commit is to blame, and no slot could take this one's
// place.
func (t *Tail) diskFull(ctx context.Context) bool {
	const noSpace = "53100"
	return noSpace == pg.SQLState(pg.WithConn(ctx, t.db, func(conn *pgx.Conn) error {
		// A failed stream leaves what it has spilled until its slot is next decoded. If this fails, a later attempt clears that.
		_, _ = conn.Exec(ctx, `select (select count(*) from pg_logical_slot_peek_binary_changes(slot_name, '0/1', null,
				'proto_version', '1', 'publication_names', 'levada'))
			from pg_replication_slots where not active and slot_name in (`+pg.SlotNameSQL+`, `+pg.SecondNameSQL+`)`)
		_, err := conn.Exec(ctx, `select pg_drop_replication_slot(slot_name)
			from pg_create_physical_replication_slot('levada_probe_' || pg_backend_pid(), temporary => true)`)
		return err
	}))
}

// giveUpSlot has the next Tail make another slot, and returns the error with which this one must end. The DDL poller may
// call it, so it has its own connection.
func (t *Tail) giveUpSlot(ctx context.Context, reason string, cause error) error {
	if t.second {
		return cause
	}
	t.db.Log.Warn("giving up the slot", "reason", reason, "error", cause)
	err := pg.WithConn(ctx, t.db, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "update levada.epoch set began = '"+noSlotYet+"' where id = $1", t.epoch.ID)
		return err
	})
	if err != nil {
		return errors.Join(cause, err)
	}
	return errors.Join(fmt.Errorf("%w, since %s", ErrRestart, reason), cause)
}
