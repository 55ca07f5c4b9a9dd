// Package idskip moves the app's sequences on after a restore, so that a link to a lost row finds no row, rather than a new one.
//
// No write's safety rests on this. So it moves a sequence only if the catalog shows that a larger value fits, never uses more
// than a hundredth of what is left, and never puts one back. It has no state, and any goroutine may call it.
package idskip

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// The margins, in values of a sequence.
const (
	Default = 1_000_000
	Most    = 1_000_000_000
)

// Report says what Skip has done.
type Report struct {
	Moved      int // sequences, by the whole margin
	Exceptions []Exception
}

// Exception is a sequence that was moved by less than the margin, or not at all.
type Exception struct {
	Sequence string // as SQL names it
	Skipped  int64
	Why      string
}

//go:embed sequences.sql
var sequencesSQL string

type sequence struct {
	Name     string
	Step     int64
	Furthest int64
	Obstacle string
}

// Skip has each sequence pass over so many values. It needs the schema levada, and a connection that is in no transaction.
func Skip(ctx context.Context, conn *pgx.Conn, margin int64) (r Report, _ error) {
	if margin == 0 {
		return r, nil
	}
	rows, _ := conn.Query(ctx, sequencesSQL) // the rows have its error
	sequences, err := pgx.CollectRows(rows, pgx.RowToStructByPos[sequence])
	if err != nil {
		return r, fmt.Errorf("listing the sequences: %w", err)
	}
	for _, s := range sequences {
		e := Exception{Sequence: s.Name, Why: s.Obstacle}
		if e.Why == "" {
			e.Why = "it has few values left"
			e.Skipped, err = s.skip(ctx, conn, margin)
			if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && !conn.IsClosed() { // as when a job has locked it
				e.Skipped, e.Why = 0, "Postgres says: "+refusal.Message
			} else if err != nil {
				return r, fmt.Errorf("moving the sequence %s: %w", s.Name, err)
			}
		}
		if e.Skipped == margin {
			r.Moved++
		} else {
			r.Exceptions = append(r.Exceptions, e)
		}
	}
	return r, nil
}

const (
	// clientIDs is where the ids begin that clients may choose, so a sequence that is below it ends there.
	clientIDs = 1 << 40
	// shortestJump is more than the app can draw within one statement of ours. A shorter setval could put the sequence back.
	shortestJump = 100_000
)

func (s sequence) skip(ctx context.Context, conn *pgx.Conn, margin int64) (values int64, err error) {
	err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "set local lock_timeout = '2s'; set local synchronous_commit = off"); err != nil {
			return err
		}
		err := tx.QueryRow(ctx, `select greatest(0, least($1::bigint, div(
			case when last_value < $4 then least($2::bigint, $4) else $2 end::numeric - last_value, $3::bigint::numeric * 100))) from `+s.Name,
			margin, s.Furthest, s.Step, clientIDs).Scan(&values)
		if err != nil {
			return err
		} else if values < shortestJump {
			_, err = tx.Exec(ctx, "select count(nextval($1::text)) from generate_series(1, $2::bigint)", s.Name, values)
		} else {
			_, err = tx.Exec(ctx, "select setval($1::text, nextval($1::text) + $2)", s.Name, (values-1)*s.Step)
		}
		return err
	})
	return values, err
}
