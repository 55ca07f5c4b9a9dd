package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Cut splits transactions into those for the next Apply and the rest. A migration's commit is kept apart from earlier
// ones, so that the version before it is whole in some tick.
func Cut(all []row.Transaction) (next, rest []row.Transaction) {
	for i, t := range all {
		for j := range t.Ops {
			switch {
			case t.Ops[j].Kind != row.Migrate || i+j == 0:
			case i > 0:
				return all[:i], all[i:]
			default:
				return cutBefore(all, 0, j)
			}
		}
	}
	return all, nil
}

// cutBefore splits transactions before one op of one of them.
func cutBefore(all []row.Transaction, number, op int) (head, rest []row.Transaction) {
	if op == 0 {
		return all[:number], all[number:]
	}
	head, rest = slices.Clone(all[:number+1]), slices.Clone(all[number:])
	head[number].Ops, head[number].More, rest[0].Ops = all[number].Ops[:op], true, all[number].Ops[op:]
	return head, rest
}

// migrate takes a Migrate off the front of the transactions and makes it, or else brings built indexes into use. It
// returns the schema if that changed. No stored row is touched, so it takes as long for any size of table.
func (e *engine) migrate(transactions []row.Transaction) ([]row.Transaction, *row.Schema, error) {
	if len(transactions) > 0 && len(transactions[0].Ops) > 0 && transactions[0].Ops[0].Kind == row.Migrate {
		if err := e.enterSchema(transactions[0].Ops[0].Row); err != nil {
			e.fail(err)
			return nil, nil, err
		}
		transactions = slices.Clone(transactions)
		transactions[0].Ops = transactions[0].Ops[1:]
		return transactions, e.current.layout.schema, nil
	}
	if !e.building {
		return transactions, nil, nil
	}
	schema, building := e.current.layout.markUnbuilt()
	if schema == e.current.layout.schema {
		return transactions, nil, nil
	}
	schema.Inherit(e.current.layout.schema)
	l := e.current.layout.clone()
	l.schema, e.building = schema, building
	l.carryLocals()
	e.publish(l, e.current.tick)
	return transactions, schema, nil
}

// enterSchema moves the copy to the next schema. A memtable has one set of columns and indexes, so the active ones are
// frozen first. Nothing more may be saved until the migration's transaction ends, or a manifest would have the new
// schema at the old version.
func (e *engine) enterSchema(text []byte) error {
	schema, err := row.ParseSchema(text)
	if err != nil {
		return damaged("%v", err)
	}
	if was := e.current.layout.schema; schema.Number != was.Number+1 {
		return damaged("schema %d does not follow its own, %d", schema.Number, was.Number)
	}
	for e.flush != nil && e.failed() == nil {
		e.changed.Wait()
	}
	if err := e.failed(); err != nil {
		return err
	}
	if err := e.startFlush(0); err != nil {
		return err
	}
	e.midTransaction = true
	old := e.current.layout
	l := &layout{schema: schema, tables: make([]layers, len(schema.Tables)), frozen: old.frozen}
	for id, t := range old.tables {
		if heir := schema.Heir(old.schema.Tables[id]); heir != nil {
			l.tables[heir.ID] = layers{frozen: t.frozen, runs: slices.Clone(t.runs), locals: t.locals}
		} else {
			e.retire(t.runs...)
		}
	}
	l.schema, e.building = l.markUnbuilt()
	l.schema.Inherit(old.schema)
	l.carryLocals()
	if err := e.renewArena(l, 0); err != nil {
		return err
	}
	e.publish(l, e.current.tick)
	return nil
}

// markUnbuilt returns a schema in which exactly those indexes are marked Unbuilt that some layer lacks, and whether
// there are any. That is the layout's own schema if its marks are already right, and otherwise a clone.
func (l *layout) markUnbuilt() (schema *row.Schema, some bool) {
	schema = l.schema
	for id, t := range l.schema.Tables {
		for _, x := range t.Indexes {
			unbuilt := l.tables[id].lack(x)
			if unbuilt != x.Unbuilt && schema == l.schema {
				schema = l.schema.Clone()
			}
			some = some || unbuilt
		}
	}
	if schema != l.schema {
		for id, t := range schema.Tables {
			for _, x := range t.Indexes {
				x.Unbuilt = l.tables[id].lack(x)
			}
		}
	}
	return schema, some
}

func (t *layers) lack(x *row.Index) bool {
	lacks := func(source *row.Table) bool { return x.Table.From(source).Indexes[x.Number] < 0 }
	return t.frozen != nil && lacks(t.frozen.Table()) ||
		slices.ContainsFunc(t.runs, func(r *runFile) bool { return lacks(r.Table) })
}

func hidden(t *row.Table) bool { return t.Hidden }

// addHidden changes a table that is being backfilled, and so may lack any row. An update that does not carry all of such a
// row is passed over: the fill has yet to bring it.
func (c *coalescer) addHidden(t *row.Table, op *row.Op, version uint64) {
	next := op.Row
	if op.Kind == row.Update || op.Kind == row.Delete {
		edit := c.find(t, op.Key, op.Row)
		if len(op.Kept) > 0 && op.Kind == row.Update {
			if edit.New.Row == nil {
				return
			}
			next = fillKept(next, edit.New.Row, op.Kept)
		}
		edit.New = Stored{}
	}
	if op.Kind != row.Delete {
		c.find(t, nil, next).New = Stored{next, version}
	}
}
