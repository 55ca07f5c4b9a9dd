package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// policy is a schema as writes have it, and its rules. Writes run in Postgres, so they need not wait for a backfill.
type policy struct {
	of, schema *row.Schema
	rules      *query.Rules
	lookups    query.Lookups
	cascades   cascades
}

func (w *Writer) policyFor(schema *row.Schema) (*policy, error) {
	if schema == nil {
		return nil, errors.New("the node is replacing its copy")
	}
	if p := w.policy.Load(); p != nil && p.of == schema {
		return p, nil
	}
	p := &policy{of: schema, schema: schema.Backfilled()}
	p.rules, _ = query.RulesOf(p.schema) // the engine tells the operator of any that do not fit
	p.cascades, p.lookups = cascadesOf(p.schema, p.rules.Writes), p.rules.Writes.Lookups()
	w.policy.Store(p)
	return p, nil
}

// confirm returns nil if the policy is still the node's once that has passed every commit made so far. Until then, a
// write that does not fit the node's schema, or Postgres's, may only be on the other side of a migration.
func (w *Writer) confirm(ctx context.Context, p pending, used *policy) error {
	if w.config.Reached == nil {
		return nil
	}
	if err := w.awaitLog(ctx, p.user(), func() bool { return p.schema() != used.of }); err != nil {
		return err
	}
	if p.schema() != used.of {
		return errors.New("it met a migration")
	}
	return nil
}

// awaits returns why a write must wait for a later schema, if it must. A rejection would lose it for good.
func (p *policy) awaits(ops []protocol.Op) error {
	for _, op := range ops {
		name := cmp.Or(op.Insert, op.Update, op.Upsert, op.Delete)
		t := p.schema.Table(name)
		if t == nil {
			if absence := p.schema.Lacks[name]; absence.Passing {
				return absence.Explain(fmt.Errorf("no table %q is synced", name))
			}
			return nil // it is rejected in any case
		}
		for column := range op.Row {
			if absence := t.Lacks[column]; absence.Passing {
				return absence.Explain(fmt.Errorf("table %q has no synced column %q", name, column))
			}
		}
		if err := p.rules.Writes.Migrating(t); err != nil {
			return err
		}
	}
	return nil
}
