package record

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// The table is kept within its bound in two ways. Once records fill a share of it the oldest are deleted, which leaves
// the rest for gaps in pages and for the dead rows that rewriting makes. If it outgrows the bound even so, as when a long
// transaction keeps Postgres from reusing those, it is emptied.
const (
	fullPercent = 40
	keptPercent = 32

	sampledPages = 256
	collectGap   = 20 * time.Second // at most

	collectTimeout = 2 * time.Minute
	collectBatch   = 20_000
)

const sizeSQL = `SELECT coalesce(pg_total_relation_size(to_regclass('levada.record')), 0)`

// surveySQL reads a fixed number of pages, however large the table is. It gives the time before which records should
// go, or NULL. An index on their age would give that exactly, but would be written with each record.
const surveySQL = `
WITH whole AS (
	SELECT least(1, $1::float8 * current_setting('block_size')::int / (pg_relation_size('levada.record') + 1)) AS share
), sampled AS (
	SELECT touched, sum(octet_length(value) + 100) OVER (ORDER BY touched DESC) / (SELECT share FROM whole) AS newer
	FROM levada.record TABLESAMPLE SYSTEM (100 * (SELECT share FROM whole))
)
SELECT CASE
	WHEN max(newer) > $2 THEN greatest(max(touched) FILTER (WHERE newer > $3), now() - $4::interval)
	WHEN min(touched) < now() - $4::interval THEN now() - $4::interval
END FROM sampled`

const collectSQL = `
DELETE FROM levada.record WHERE ctid = ANY(ARRAY(
	SELECT ctid FROM levada.record WHERE touched <= $1 LIMIT $2 FOR UPDATE SKIP LOCKED))`

// probeUntil only finds out whether the database works, until done, if there is one, is closed. It keeps no session,
// which its own node would take for that of another.
func (s *Store) probeUntil(ctx context.Context, done <-chan struct{}, gap time.Duration) {
	for done != nil {
		select {
		case <-done:
			return
		case <-ctx.Done():
			return
		case <-time.After(rand.N(gap)):
			_ = s.attempt(ctx, "write", &pg.Patience{Least: collectTimeout}, ping)
			s.logins.Forget()
		}
	}
}

// collect keeps the table small. Every node does so at random times, so none has to be chosen.
func (s *Store) collect(ctx context.Context, retention time.Duration, most int64) {
	var expired time.Time // when records were last deleted
	for pause(ctx, rand.N(min(retention, collectGap))) {
		// A few records expire every moment, and deleting them reads the whole table. So they may be late by a tenth.
		limit := retention
		if time.Since(expired) < retention/10 {
			limit += retention / 10
		}
		// The next round makes up for a failure.
		_ = s.attempt(ctx, "write", &pg.Patience{Least: collectTimeout}, func(ctx context.Context, conn *pgx.Conn) error {
			var size int64
			if err := conn.QueryRow(ctx, sizeSQL).Scan(&size); err != nil {
				return err
			}
			s.full.Store(size > most)
			if size > most {
				return s.empty(ctx, conn, size)
			} else if size == 0 {
				return nil
			}
			var before *time.Time
			survey := conn.QueryRow(ctx, surveySQL, sampledPages, most*fullPercent/100, most*keptPercent/100, limit)
			if err := survey.Scan(&before); err != nil || before == nil {
				return err
			}
			expired = time.Now()
			return s.deleteUpTo(ctx, conn, *before)
		})
	}
}

// empty lets records be written again, unless something such as a dump has locked the table.
func (s *Store) empty(ctx context.Context, conn *pgx.Conn, size int64) error {
	s.log.Warn("emptying the table of records, which has outgrown records_mib; is a long transaction open there?",
		"mib", size>>20)
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "SET LOCAL lock_timeout = '300ms'; TRUNCATE levada.record")
		return err
	})
	s.full.Store(err != nil)
	return err
}

func (s *Store) deleteUpTo(ctx context.Context, conn *pgx.Conn, touched time.Time) error {
	for deleted := int64(collectBatch); deleted == collectBatch; s.collected.Add(deleted) {
		tag, err := conn.Exec(ctx, collectSQL, touched, collectBatch)
		if err != nil {
			return err
		}
		deleted = tag.RowsAffected()
	}
	// Autovacuum may come minutes later, and new records need the room now.
	_, err := conn.Exec(ctx, "VACUUM (SKIP_LOCKED, TRUNCATE false) levada.record")
	return err
}

// pause waits, and reports whether ctx is still alive.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
