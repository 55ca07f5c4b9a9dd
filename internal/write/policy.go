package write

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// policy is a schema as writes have it, and its rules. Writes run in Postgres, so they need not wait for a fill.
type policy struct {
	of, schema *row.Schema
	rules      *query.Rules
}

func (w *Writer) policyFor(schema *row.Schema) (*policy, error) {
	if schema == nil {
		return nil, errors.New("the node is replacing its copy")
	}
	if p := w.policy.Load(); p != nil && p.of == schema {
		return p, nil
	}
	p := &policy{of: schema, schema: schema.Filled()}
	p.rules, _ = query.RulesOf(p.schema) // the engine tells the operator of any that do not fit
	w.policy.Store(p)
	return p, nil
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
		if err := p.rules.Broken(t, "write"); err != nil {
			return err
		}
	}
	return nil
}
