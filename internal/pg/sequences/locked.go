package sequences

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/upstream"
)

// A job or a migration can lock a sequence for hours, and to read one takes the lock that nextval does.
const (
	// lockedSQL lists the relations on which such a lock is held or awaited.
	lockedSQL = `locked as materialized (select relation from pg_locks
		where locktype = 'relation' and database = (select oid from pg_database where datname = current_database())
			and mode in ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock'))`
	// impatientSQL is for a lock that is taken after that look. It also keeps a migration from being a deadlock's victim.
	impatientSQL     = "set lock_timeout = '20ms'"
	lockNotAvailable = "55P03"

	// readSQL has for a locked sequence the highest id that tailers have recorded, or else the sequence's start.
	readSQL = `with ` + lockedSQL + `
		select name, attname, sequence::text, sequence::oid, way < 0, computed, (readable and sequence::oid in (table locked)) is true, case
			when readable is not true then 0
			when sequence::oid not in (table locked) then levada.drawn(sequence)
			else greatest((select way * seqstart::numeric - 1 from pg_sequence where seqrelid = sequence), -9223372036854775807,
				(select highest from levada.reached r where (r.name, r.attname) = (s.name, s.attname collate "default") and not computed))
			end::bigint
		from (` + sequencesSQL + `) s, has_sequence_privilege(sequence, 'select, usage') readable`
)

var errOtherLine = errors.New("the database is in another line than the node, and may have lost commits")

// readSequences returns a mark for where each sequence is now. One that is locked is Unsampled.
func readSequences(ctx context.Context, conn *pgx.Conn) ([]mark, error) {
	if _, err := conn.Exec(ctx, impatientSQL); err != nil {
		return nil, err
	}
	for {
		rows, _ := conn.Query(ctx, readSQL)
		marks, err := pgx.CollectRows(rows, func(r pgx.CollectableRow) (k mark, _ error) {
			err := r.Scan(&k.Table, &k.Column, &k.Sequence, &k.oid, &k.Falls, &k.Computed, &k.Unsampled, &k.Highest)
			return k, err
		})
		if refusal := new(pgconn.PgError); errors.As(err, &refusal) && refusal.Code == lockNotAvailable {
			continue // the next look finds that lock
		} else if err == nil {
			_, err = conn.Exec(ctx, "reset lock_timeout")
		}
		return marks, err
	}
}

// SampleLocked reads those sequences that Sample found locked and that are free now, if Postgres is still in a line.
// It reports whether any is still locked.
func (m *Marks) SampleLocked(ctx context.Context, conn *pgx.Conn, line Line) (locked bool, _ error) {
	sampled, err := readSequences(ctx, conn)
	var now Line
	if err == nil {
		err = conn.QueryRow(ctx, "select "+upstream.HistorySQL+", "+upstream.LedgerSQL).Scan(&now.History, &now.Ledger)
	}
	if err != nil {
		return true, err
	} else if now != line {
		return true, errOtherLine
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	changed := map[column]mark{}
	for _, k := range sampled {
		switch was := m.marks[k.column]; {
		case !was.Unsampled || was.oid != k.oid || was.Falls != k.Falls: // a dump's sequence is another object, which may have been set back
		case k.Unsampled:
			locked = true
		default:
			k.Highest = max(k.Highest, was.Highest)
			m.marks[k.column], changed[k.column] = k, k
		}
	}
	return locked, m.append(changed)
}

// Unsampled names the sequences whose marks may be too low, since they were locked.
func (m *Marks) Unsampled() (names []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, k := range m.marks {
		if k.Unsampled {
			names = append(names, k.Sequence)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// InLine reports whether MoveOn has nothing to do.
func (m *Marks) InLine(line Line) bool { return m.line == line || m.line == (Line{}) }
