package record

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/pghosts"
)

// Pages are filled: a record takes a quarter of one, so room for rewriting it in place would triple the table. Values
// stay inline, and are not compressed again. The schema is tested for first because CREATE SCHEMA IF NOT EXISTS needs a
// privilege even when it exists.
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
		) WITH (toast_tuple_target = 8160, vacuum_truncate = false,
			autovacuum_vacuum_scale_factor = 0.05, toast.autovacuum_vacuum_scale_factor = 0.05);
		ALTER TABLE levada.record ALTER value SET STORAGE EXTERNAL;
	END IF;
END $$`

const (
	statementTimeout = 5 * time.Second

	undefinedTable        = "42P01"
	insufficientPrivilege = "42501"
)

type statement func(context.Context, *pgx.Conn) error

func ping(ctx context.Context, conn *pgx.Conn) error { return conn.Ping(ctx) }

// lend runs a statement on the connection that is kept for a job.
func (s *Store) lend(ctx context.Context, job string, run statement) error {
	kind := pghosts.Pgx(job, s.settings)
	kind.Lasting = true
	return pghosts.Lend(ctx, &s.logins, kind, func(conn *pgx.Conn) error { return run(ctx, conn) })
}

// attempt runs a statement, first making the table if it turns out to be missing, and notes whether the database works.
func (s *Store) attempt(parent context.Context, job string, patience *pg.Patience, run statement) error {
	installing := func(ctx context.Context, conn *pgx.Conn) error {
		err := run(ctx, conn)
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == undefinedTable {
			if err = s.install(ctx, conn); err == nil {
				err = run(ctx, conn)
			}
		}
		return err
	}
	err := patience.Try(parent, func(ctx context.Context) error { return s.lend(ctx, job, installing) })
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

func (s *Store) install(ctx context.Context, conn *pgx.Conn) error {
	if s.mayInstall != nil {
		if err := s.mayInstall(ctx); err != nil {
			return err
		}
	}
	_, err := conn.Exec(ctx, installSQL)
	return err
}
