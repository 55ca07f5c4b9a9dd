package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
)

// Cut splits transactions into those for the next Apply and the rest. A commit that migrates or prunes is kept apart from earlier
// ones, so that the version before it is whole in some tick.
func Cut(all []row.Transaction) (next, rest []row.Transaction) {
	for i, t := range all {
		for j := range t.Ops {
			switch {
			case t.Ops[j].Kind != row.Migrate && t.Ops[j].Kind != row.Prune || i+j == 0:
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

// cutFirst returns the very first op if it is of a kind, and the transactions without it.
func cutFirst(transactions []row.Transaction, kind row.OpKind) (op *row.Op, rest []row.Transaction) {
	if len(transactions) == 0 || len(transactions[0].Ops) == 0 || transactions[0].Ops[0].Kind != kind {
		return nil, nil
	}
	rest = slices.Clone(transactions)
	op, rest[0].Ops = &rest[0].Ops[0], rest[0].Ops[1:]
	return op, rest
}

// migrate takes a Migrate off the front of the transactions and makes it, or else brings built indexes into use. It
// returns the schema if that changed. No stored row is touched, so it takes as long for any size of table.
func (e *engine) migrate(transactions []row.Transaction) ([]row.Transaction, *row.Schema, error) {
	if op, rest := cutFirst(transactions, row.Migrate); op != nil {
		if err := e.enterSchema(op.Row); err != nil {
			e.fail(err)
			return nil, nil, err
		}
		return rest, e.current.layout.schema, nil
	}
	if !e.building || e.midTransaction || len(transactions) > 0 && transactions[len(transactions)-1].More { // which may be undone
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

// enterSchema moves the copy to the next schema. A memtable has one set of columns and indexes, so each table that has
// changed gets a new one, with the rows of the old. If those are many, they are frozen instead. Nothing more may be saved
// until the migration's transaction ends, or a manifest would have the new schema at the old version.
func (e *engine) enterSchema(text []byte) error {
	was := e.current.layout.schema
	schema, err := was.Amended(text)
	if err != nil {
		return run.Damaged("%v", err)
	} else if schema.Number != was.Number+1 {
		return run.Damaged("schema %d does not follow its own, %d", schema.Number, was.Number)
	}
	l, carried, need := e.layoutFor(schema)
	if len(carried) > e.mostCarried || need > l.active.Room() {
		for e.flusher.underWay != nil && e.failed() == nil {
			e.changed.Wait()
		}
		if err := e.failed(); err != nil {
			return err
		}
		if err := e.flusher.start(need); err != nil {
			return err
		}
		l, carried, _ = e.layoutFor(schema)
	}
	e.midTransaction = true
	for id, t := range e.current.layout.tables {
		if schema.Heir(was.Tables[id]) == nil {
			e.flusher.retire(t.runs...)
		}
	}
	l.schema, e.building = l.markUnbuilt()
	l.schema.Inherit(was)
	l.carryLocals()
	for id, t := range l.schema.Tables {
		if l.tables[id].active == nil {
			l.tables[id].active = l.active.NewTable(t, l.tables[id].localSpecs())
		}
	}
	for _, c := range carried {
		l.tables[c.Table.ID].active.Insert(c.New.Row, c.New.Version, e.current.tick)
	}
	l.active.Finish()
	e.publish(l, e.current.tick)
	return nil
}

// layoutFor returns the present layers under the next schema, but no active memtable for a table that has changed. It also
// returns the rows for the new memtables, up to one more than mostCarried, and the room that those need in the arena.
func (e *engine) layoutFor(schema *row.Schema) (l *layout, carried []Change, need int) {
	old := e.current.layout
	l = &layout{schema: schema, tables: make([]layers, len(schema.Tables)), active: old.active, frozen: old.frozen}
	for id, t := range old.tables {
		heir := schema.Heir(old.schema.Tables[id])
		if heir == nil {
			continue
		}
		t.runs = slices.Clone(t.runs)
		if l.tables[heir.ID] = t; heir.Same(old.schema.Tables[id]) {
			continue
		}
		l.tables[heir.ID] = layers{frozen: t.frozen, runs: t.runs, locals: t.locals}
		var scan memtable.Scan
		cast := heir.From(t.active.Table())
		more := scan.Start(t.active, 0, nil, []byte{0xff}, filter.Any, false, e.current.tick)
		for ; more && len(carried) <= e.mostCarried; more = scan.Next() {
			cells, version := scan.Row()
			carried = append(carried, Change{Table: heir, New: Stored{cast.Row(cells), version}})
			need += t.active.Need(cells) + memtable.Need(heir, nil, cast.Row(cells)) // the first is for local indexes
		}
	}
	for id, t := range schema.Tables {
		if l.tables[id].active == nil {
			need += memtable.Need(t, l.tables[id].localSpecs(), nil)
		}
	}
	return l, carried, need
}

// markUnbuilt returns a schema in which exactly those indexes are marked Unbuilt that some layer lacks, and whether
// there are any. That is the layout's own schema if its marks are already right.
func (l *layout) markUnbuilt() (schema *row.Schema, some bool) {
	var tables []*row.Table
	for id, t := range l.schema.Tables {
		layers := &l.tables[id]
		if slices.ContainsFunc(t.Indexes, func(x *row.Index) bool { return x.Unbuilt != layers.lack(x) }) {
			if tables == nil {
				tables = slices.Clone(l.schema.Tables)
			}
			t = t.Clone()
			for _, x := range t.Indexes {
				x.Unbuilt = layers.lack(x)
			}
			tables[id] = t
		}
		some = some || slices.ContainsFunc(t.Indexes, func(x *row.Index) bool { return x.Unbuilt })
	}
	if tables == nil {
		return l.schema, some
	}
	return l.schema.Replacing(tables), some
}

func (t *layers) lack(x *row.Index) bool {
	lacks := func(source *row.Table) bool { return source != x.Table && x.Table.From(source).Indexes[x.Number] < 0 }
	return slices.ContainsFunc(t.frozen, func(rows *memtable.Table) bool { return lacks(rows.Table()) }) ||
		slices.ContainsFunc(t.runs, func(r *runFile) bool { return lacks(r.Table) })
}

func hidden(t *row.Table) bool { return t.Hidden }

// addHidden changes a table that is being backfilled, and so may lack any row. An update that does not carry all of such a
// row is passed over: the fill has yet to bring it.
func (c *coalescer) addHidden(t *row.Table, op *row.Op, l *lookup, version uint64) {
	next := op.Row
	if op.Kind == row.Update || op.Kind == row.Delete {
		edit := c.find(t, l)
		if len(op.Kept) > 0 && op.Kind == row.Update {
			if edit.New.Row == nil {
				return
			}
			if next = fillKept(next, edit.New.Row, op.Kept); !c.overgrown.admits(t, next) {
				return
			}
		}
		edit.New = Stored{}
	}
	if op.Kind != row.Delete {
		c.findNew(t, op, l, next).New = Stored{next, version}
	}
}
