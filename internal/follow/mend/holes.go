package mend

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
)

// Commits waits for the log's next transactions.
type Commits func(context.Context) ([]row.Transaction, error)

// holes are the tables and partitions that a scan could not read as of its snapshot, because they had been emptied since.
// A job can do that without a break, so another snapshot would fare no better. Instead the difference takes in the commits
// after the snapshot, as far as the last of those that emptied them. Nobody is shown the versions in between.
type holes struct {
	schema *row.Schema
	open   []snapshot.Vanished // with the tables of that schema
}

func (h *holes) outlast(ctx context.Context, next Commits, d *Difference) error {
	for {
		transactions, err := next(ctx)
		if err != nil {
			return err
		}
		for _, tx := range transactions {
			ops, err := h.pass(tx.Ops)
			if d.Version = tx.Version; err == nil {
				err = d.add(ops, true)
			}
			overdue := slices.IndexFunc(h.open, func(v snapshot.Vanished) bool { return v.Before <= tx.Version })
			switch {
			case err != nil:
				return err
			case tx.More:
			case len(h.open) == 0:
				return nil
			case overdue >= 0:
				return fmt.Errorf("%s was rewritten or renamed during the scan: try again", h.open[overdue].Table.Name)
			}
		}
	}
}

// pass returns the ops that are outside the holes, and closes the holes that they empty.
func (h *holes) pass(ops []row.Op) (outside []row.Op, err error) {
	for _, op := range ops {
		of := func(v snapshot.Vanished) bool { return v.Table.ID == op.Table }
		switch op.Kind {
		case row.Migrate:
			if h.schema, err = h.schema.Amended(op.Row); err != nil {
				return nil, err
			}
			for i, v := range h.open {
				h.open[i].Table = h.schema.Heir(v.Table)
			}
			h.open = slices.DeleteFunc(h.open, func(v snapshot.Vanished) bool { return v.Table == nil })
		case row.Truncate:
			h.open = slices.DeleteFunc(h.open, of)
		case row.Prune:
			h.open = slices.DeleteFunc(h.open, func(v snapshot.Vanished) bool { return of(v) && prunes(op, v) })
		default:
			if slices.ContainsFunc(h.open, func(v snapshot.Vanished) bool { return of(v) && within(op, v) }) {
				continue
			}
		}
		outside = append(outside, op)
	}
	return outside, nil
}

func prunes(op row.Op, v snapshot.Vanished) bool {
	pruned, _ := row.ParsePortion(v.Table, op.Row) // the store refuses one that is malformed
	return slices.ContainsFunc(pruned, func(partition []row.Restriction) bool {
		return bytes.Equal(row.Portion{partition}.Text(), v.Portion.Text())
	})
}

// within goes by either of an update's keys, since a row that moves to another partition is deleted and inserted.
func within(op row.Op, v snapshot.Vanished) bool {
	cells := op.Row
	if op.Kind == row.Delete {
		cells = nil
		for column := range v.Table.Columns {
			var cell row.Cell
			if place := slices.Index(v.Table.Key, column); place >= 0 {
				cell = op.Key.Cell(place)
			}
			cells = cells.Append(cell)
		}
	}
	return v.Portion == nil || v.Portion.Has(v.Table, cells)
}
