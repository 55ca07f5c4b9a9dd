package groups

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm/rows"
)

// Under an old schema, rows keep the cells that they last had in the columns which are gone. A client may keep those that it
// has. It must get no others, since there may be no version at which its user could read them. So a group that would get one
// moves to the latest schema first.

// bringsLostCells reports whether a patch at a tick may give the client such a cell.
func (p *patcher) bringsLostCells(tick int64) (brings bool) {
	lost, registry := p.group.schema.Client.Lost, p.hub.registry
	if len(lost) == 0 {
		return false
	}
	compare := func(v *views.View, sent rows.Set) {
		if v != nil && !brings {
			set, _ := v.Rows(tick)
			brings = addsCells(sent, set, lost)
		}
	}
	for _, i := range p.slots.stale(registry, nil) {
		compare(registry.View(p.slots.ids[i]), p.slots.sent[i])
	}
	for _, s := range p.group.queries.all {
		if s.answerable(tick) {
			s.views(func(v *views.View) { compare(v, rows.Set{}) })
		}
	}
	return brings
}

// addsCells reports whether one set may have a value that another lacks, in some columns of each table. It runs under the
// lock, so it does not read a large set.
func addsCells(before, after rows.Set, columns map[uint32][]int) (adds bool) {
	const mostRead = 1024
	var tables uint64
	for table := range columns {
		tables |= rows.TableBit(table)
	}
	if after == before || after.Tables()&tables == 0 {
		return false
	} else if max(before.Len(), after.Len()) > mostRead {
		return true
	}
	rows.Diff(before, after, func(old, new rows.Row) {
		adds = adds || !new.IsZero() && slices.ContainsFunc(columns[new.Table()], func(column int) bool {
			cell := new.Cells().Cell(column)
			if cell == nil || old.IsZero() {
				return cell != nil
			}
			had := old.Cells().Cell(column)
			return had == nil || !bytes.Equal(had, cell)
		})
	})
	return adds
}
