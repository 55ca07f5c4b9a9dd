package record

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// The table is made for rewriting. Only the client is indexed and pages are left half empty, so a new value goes on the
// page of the old one, with no index entry and nothing for vacuum to do. Values stay inline, and are not compressed
// again. The schema is tested for first because CREATE SCHEMA IF NOT EXISTS needs a privilege even when it exists.
const installSQL = `
DO $$ BEGIN
	PERFORM pg_advisory_xact_lock(hashtext('levada.record'));
	IF to_regnamespace('levada') IS NULL THEN
		CREATE SCHEMA levada;
	END IF;
	IF to_regclass('levada.record') IS NULL THEN
		CREATE TABLE levada.record (
			client  text COLLATE "C" PRIMARY KEY,
			fence   bigint NOT NULL,
			step    bigint NOT NULL,
			touched timestamptz NOT NULL DEFAULT now(),
			value   bytea NOT NULL
		) WITH (fillfactor = 50, toast_tuple_target = 8160,
			autovacuum_vacuum_scale_factor = 0.05, toast.autovacuum_vacuum_scale_factor = 0.05);
		ALTER TABLE levada.record ALTER value SET STORAGE EXTERNAL;
	END IF;
END $$`

const collectSQL = `
DELETE FROM levada.record WHERE client IN (
	SELECT client FROM levada.record WHERE touched < now() - $1::interval LIMIT $2 FOR UPDATE SKIP LOCKED)`

const (
	statementTimeout = 5 * time.Second
	collectTimeout   = time.Minute
	collectBatch     = 5000
	collectGap       = 4 * time.Hour // at most

	undefinedTable        = "42P01"
	insufficientPrivilege = "42501"
)

// attempt runs a statement, first making the table if it turns out to be missing, and notes whether the database works.
func (s *Store) attempt(parent context.Context, timeout time.Duration, statement func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	err := statement(ctx)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == undefinedTable {
		if _, err = s.pool.Exec(ctx, installSQL); err == nil {
			err = statement(ctx)
		}
	}
	if parent.Err() != nil {
		return err
	}
	if err != nil {
		s.failures.Add(1)
	}
	switch failed := s.failing.Swap(err != nil); {
	case err != nil && !failed:
		s.log.Warn("the record database fails, so resuming clients must send their keys; check --records", "error", err)
	case err == nil && failed:
		s.log.Info("the record database works again")
	}
	return err
}

// collect deletes old records. Every node does so, seldom and at random times, so none has to be chosen.
func (s *Store) collect(ctx context.Context, retention time.Duration) {
	for pause(ctx, rand.N(min(retention, collectGap))) {
		for deleted := int64(collectBatch); deleted == collectBatch; s.collected.Add(deleted) {
			// The next round makes up for a failure.
			_ = s.attempt(ctx, collectTimeout, func(ctx context.Context) error {
				tag, err := s.pool.Exec(ctx, collectSQL, retention, collectBatch)
				deleted = tag.RowsAffected()
				return err
			})
		}
	}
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
