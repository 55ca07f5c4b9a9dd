package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
)

// prune takes a Prune off the front of the transactions and makes it, under a tick's number of its own. It returns the
// table, or nil if there was no such op. It reads only the table's memtables, so it takes as long for any size of partition.
func (e *engine) prune(transactions []row.Transaction) ([]row.Transaction, *row.Table, error) {
	op, rest := cutFirst(transactions, row.Prune)
	if op == nil {
		return transactions, nil, nil
	}
	l, tick := e.current.layout, e.current.tick+1
	if int(op.Table) >= len(l.tables) {
		return nil, nil, run.Damaged("a change names table %d, which its schema lacks", op.Table)
	}
	table := l.schema.Tables[op.Table]
	portion, err := row.ParsePortion(table, op.Row)
	if err != nil {
		return nil, nil, run.Damaged("%v", err)
	}
	e.midTransaction = true
	for _, layer := range l.tables[table.ID].all {
		if r, isRun := layer.(*run.Run); isRun {
			r.Prunes.Add(portion, tick)
		} else {
			e.pruneMemtable(layer.(*memtable.Table), portion, tick)
		}
	}
	e.publish(l, tick)
	e.changed.Broadcast() // the runs are now worth merging
	return rest, table, nil
}

func (e *engine) pruneMemtable(rows *memtable.Table, portion row.Portion, tick uint64) {
	var scan memtable.Scan
	for more := scan.Start(rows, 0, nil, pastAll, filter.Any, false, tick); more; more = scan.Next() {
		if cells, _ := scan.Row(); portion.Has(rows.Table(), cells) {
			rows.MarkDead(scan.Ref(), tick)
			if died := e.beingCopied[rows]; died != nil {
				*died = append(*died, scan.Ref())
			}
		}
	}
}

// notePruned tells the tick's receiver that anything in a table may have changed. The table may be nil.
func (t *Tick) notePruned(table *row.Table) {
	if table != nil && !table.Hidden && !slices.Contains(t.Truncated, table) {
		t.Truncated = append(t.Truncated, table)
		t.Changes = slices.DeleteFunc(t.Changes, func(c Change) bool { return c.Table == table })
	}
}
