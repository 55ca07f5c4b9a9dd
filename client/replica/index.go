package replica

import (
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// index groups a table's rows by their values in some columns. With no columns, it has one group of all rows.
type index struct {
	columns []int
	groups  map[string][]row.Row
}

func (t *table) groups(of *row.Table, columns []int) map[string][]row.Row {
	for _, x := range t.indexes {
		if slices.Equal(x.columns, columns) {
			return x.groups
		}
	}
	groups, rows := map[string][]row.Row{}, t.visible(of)
	if len(columns) == 0 {
		groups[""] = slices.AppendSeq(make([]row.Row, 0, len(rows)), maps.Values(rows))
	} else {
		var key []byte
		for _, data := range rows {
			key = appendGroupKey(key[:0], of, columns, data)
			groups[string(key)] = append(groups[string(key)], data)
		}
	}
	t.indexes = append(t.indexes, index{slices.Clone(columns), groups})
	return groups
}

// reindex keeps the indexes current when one row replaces another. Either may be nil. The list of all rows is dropped
// instead, since finding a row in it costs as much as making it anew.
func (t *table) reindex(of *row.Table, was, now row.Row) {
	t.indexes = slices.DeleteFunc(t.indexes, func(x index) bool { return len(x.columns) == 0 })
	for _, x := range t.sorted {
		if was != nil {
			x.rows.Delete(was)
		}
		if now != nil {
			x.rows.Set(now)
		}
	}
	for _, x := range t.indexes {
		if was != nil {
			key := string(appendGroupKey(nil, of, x.columns, was))
			x.groups[key] = slices.DeleteFunc(x.groups[key], func(data row.Row) bool { return &data[0] == &was[0] })
			if len(x.groups[key]) == 0 {
				delete(x.groups, key)
			}
		}
		if now != nil {
			key := string(appendGroupKey(nil, of, x.columns, now))
			x.groups[key] = append(x.groups[key], now)
		}
	}
}

// appendGroupKey uses sort keys because they are equal for equal values, such as 1.0 and 1.00, and cells are not.
func appendGroupKey(dst []byte, t *row.Table, columns []int, data row.Row) []byte {
	for _, column := range columns {
		dst = t.Type(column).AppendSortKey(dst, data.Cell(column), false)
	}
	return dst
}
