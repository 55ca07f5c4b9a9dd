// Package backend is an app's server for named mutators, as docs/writes.md describes one. Its mutator Apply runs the
// row operations that it is given, so the checker knows what each should do. It is unreliable on purpose, so that
// nodes send writes again that have already been committed.
//
// Any goroutine may use a Backend.
package backend

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/protocol"
)

// The mutators. Each takes a list of ops.
const (
	Apply  = "apply"
	Refuse = "refuse" // runs them too, but rolls back
)

const lostOneIn = 5 // answers

var errRefused = errors.New("the mutator refused")

// Backend serves the nodes' requests.
type Backend struct{ Upstream, Secret string }

type request struct {
	Mutator, Ticket, Client string
	ID                      uint64
	Args                    []protocol.Op
}

func (b Backend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var write request
	if r.Header.Get("Authorization") != "Bearer "+b.Secret || json.NewDecoder(r.Body).Decode(&write) != nil {
		http.Error(w, "a wrong secret, or a malformed request", http.StatusBadRequest)
		return
	}
	switch err := b.run(r.Context(), write); {
	case rand.N(lostOneIn) == 0, err != nil && !isFinal(err):
		w.WriteHeader(http.StatusServiceUnavailable)
	case err != nil:
		fmt.Fprint(w, `{"outcome": "rejected", "message": "no"}`)
	default:
		fmt.Fprint(w, `{"outcome": "done"}`)
	}
}

// isFinal says that a write would fail again: for a value, a constraint, a name or a trigger.
func isFinal(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return errors.Is(err, errRefused) || ok && slices.Contains([]string{"22", "23", "42", "P0"}, failure.Code[:2])
}

func (b Backend) run(ctx context.Context, write request) error {
	conn, err := pgx.Connect(ctx, b.Upstream)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		var claimed bool
		err := tx.QueryRow(ctx, "SELECT levada.claim($1::text)", write.Ticket).Scan(&claimed)
		if err != nil || !claimed {
			return err
		}
		for _, op := range write.Args {
			if err := apply(ctx, tx, op); err != nil {
				return err
			}
		}
		if write.Mutator != Apply {
			return errRefused
		}
		_, err = tx.Exec(ctx, "SELECT pg_logical_emit_message(true, $1, $2::text)", capture.MarkPrefix,
			check.MutatorMark(write.Client, write.ID))
		return err
	})
}

func apply(ctx context.Context, tx pgx.Tx, op protocol.Op) error {
	table := pgx.Identifier(strings.SplitN(op.Insert+op.Update+op.Upsert+op.Delete, ".", 2)).Sanitize()
	var key string
	err := tx.QueryRow(ctx, `SELECT string_agg(quote_ident(attname), ', ') FROM pg_index JOIN pg_attribute
		ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indrelid = $1::text::regclass AND indisprimary`,
		table).Scan(&key)
	if err != nil {
		return err
	}
	var names []string
	for name := range maps.Keys(op.Row) {
		names = append(names, pgx.Identifier{name}.Sanitize())
	}
	row, _ := json.Marshal(op.Row) // it came out of JSON
	const (
		from   = "FROM json_populate_record(NULL::%[1]s, $1::text::json)"
		where  = " WHERE (%[3]s) = (SELECT %[3]s " + from + ")"
		insert = "INSERT INTO %[1]s (%[2]s) SELECT %[2]s " + from
		set    = " SET (%[2]s) = (SELECT %[2]s " + from + ")"
	)
	format := insert
	switch {
	case op.Upsert != "":
		format = insert + " ON CONFLICT (%[3]s) DO UPDATE" + set
	case op.Update != "":
		format = "UPDATE %[1]s" + set + where
	case op.Delete != "":
		format = "DELETE FROM %[1]s" + where
	}
	done, err := tx.Exec(ctx, fmt.Sprintf(format, table, strings.Join(names, ", "), key), string(row))
	if err == nil && done.RowsAffected() == 0 {
		return errRefused
	}
	return err
}
