package write

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

func (w *Writer) policyFor(schema *row.Schema) (*sqlgen.Policy, error) {
	if schema == nil {
		return nil, errors.New("the node is replacing its copy")
	}
	if p := w.policy.Load(); p != nil && p.Of == schema {
		return p, nil
	}
	p := sqlgen.NewPolicy(schema)
	w.policy.Store(p)
	return p, nil
}

// confirm returns nil if the policy is still the node's once that has passed every commit made so far. Until then, a
// write that does not fit the node's schema, or Postgres's, may only be on the other side of a migration.
func (h *historyGuard) confirm(ctx context.Context, p pending, used *sqlgen.Policy) error {
	if h.reached == nil {
		return nil
	}
	if err := h.awaitLog(ctx, p.user(), func() bool { return p.schema() != used.Of }); err != nil {
		return err
	}
	if p.schema() != used.Of {
		return errors.New("it met a migration")
	}
	return nil
}

// mayOverwrite reports whether a trigger may have changed what the rule reads of the row that a statement failed to make.
func (w *Writer) mayOverwrite(ctx context.Context, failed sqlgen.Statement, a attempt) (bool, error) {
	test, ok := failed.OverwriteTest()
	if !ok {
		return false, nil
	}
	a.statements = runnable(test)
	r := w.pool.run(ctx, a)
	return r.verdict == "t", r.err
}

// blamePartitionsRoot has a failed CHECK or NOT NULL name a partition's table, if that decides whether its constraint is named.
func (w *Writer) blamePartitionsRoot(ctx context.Context, r result, a attempt) error {
	failure, ok := errors.AsType[*pgconn.PgError](r.err)
	if !ok || r.verdict != sqlgen.VerdictLikely || failure.Routine != "ExecConstraints" {
		return nil
	}
	a.statements = []statement{{
		sql: `SELECT coalesce((SELECT json_build_object('SchemaName', nspname, 'TableName', relname)
			FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
			WHERE c.oid = pg_partition_root(to_regclass(format('%I.%I', $1::text, $2::text)))), '{}')`,
		args: [][]byte{[]byte(failure.SchemaName), []byte(failure.TableName)},
	}}
	root := w.pool.run(ctx, a)
	return cmp.Or(root.err, json.Unmarshal([]byte(root.verdict), failure))
}

// runnable returns what the pool needs of some statements, with room for one more.
func runnable(compiled ...sqlgen.Statement) []statement {
	statements := make([]statement, len(compiled), len(compiled)+1)
	for i, s := range compiled {
		statements[i] = statement{sql: s.SQL, args: s.Args, partial: s.Partial}
	}
	return statements
}
