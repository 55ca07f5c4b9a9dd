package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// sortRows goes by sort keys, since each comparison of two rows would have to find their cells anew.
func (r *Replica) sortRows(of *Query, q *query.Query, rows []Row) {
	type keyed struct {
		key  []byte
		data row.Row
	}
	var places [][]uint32
	if q.Ranking != nil {
		places = r.places(of, q, rows)
	}
	own := row.Index{Table: q.Table, Order: q.Order}
	sorted, keys := make([]keyed, len(rows)), make([]byte, 0, 24*len(rows))
	for i, shown := range rows {
		start := len(keys)
		if q.Ranking == nil {
			keys = own.AppendSortKey(keys, shown.data)
		}
		for part, found := range places {
			if by := q.Ranking.Order[part]; found == nil {
				keys = by.AppendKey(keys, q.Ranking.Table, q.Ranking.Sources[by.Column].Value(shown.data))
			} else {
				keys = binary.BigEndian.AppendUint32(keys, found[i])
			}
		}
		sorted[i] = keyed{keys[start:], shown.data}
	}
	r.spend(len(keys) / bytesPerStep)
	slices.SortFunc(sorted, func(a, b keyed) int { return bytes.Compare(a.key, b.key) })
	for i := range rows {
		rows[i].data = sorted[i].data
	}
}

// places has, for each part of a Ranking's order that is read from another row, a number for each row that sorts as its
// value does. Many rows may read one long value, and their keys would each have a copy.
func (r *Replica) places(of *Query, q *query.Query, rows []Row) [][]uint32 {
	type value struct {
		key   []byte
		place uint32
	}
	all := make([][]uint32, len(q.Ranking.Order))
	for part, by := range q.Ranking.Order {
		source := q.Ranking.Sources[by.Column]
		if source.Subquery == 0 {
			continue
		}
		var distinct []*value
		bySource, values := map[*byte]*value{}, make([]*value, len(rows))
		for i, shown := range rows {
			found := r.rankSource(of, q, source, shown.data)
			if values[i] = bySource[addressOf(found)]; values[i] == nil {
				values[i] = &value{key: by.AppendKey(nil, q.Ranking.Table, source.Value(found))}
				bySource[addressOf(found)], distinct = values[i], append(distinct, values[i])
				r.spend(len(values[i].key) / bytesPerStep)
			}
		}
		slices.SortFunc(distinct, func(a, b *value) int { return bytes.Compare(a.key, b.key) })
		for i := 1; i < len(distinct); i++ {
			distinct[i].place = distinct[i-1].place + uint32(bytes.Compare(distinct[i].key, distinct[i-1].key))
		}
		all[part] = make([]uint32, len(rows))
		for i, v := range values {
			all[part][i] = v.place
		}
	}
	return all
}

func addressOf(data row.Row) *byte {
	if len(data) == 0 {
		return nil
	}
	return &data[0]
}

// appendSortKey adds bytes that are in q's order.
func (r *Replica) appendSortKey(dst []byte, of *Query, q *query.Query, data row.Row) []byte {
	if q.Ranking != nil {
		return q.Ranking.AppendSortKey(dst, r.rankOf(of, q, data))
	}
	return (&row.Index{Table: q.Table, Order: q.Order}).AppendSortKey(dst, data)
}

// rankOf returns a row's values in an order that has columns of relations.
func (r *Replica) rankOf(of *Query, q *query.Query, data row.Row) row.Row {
	rank := q.Ranking.AppendRank(nil, func(source query.RankSource) row.Row { return r.rankSource(of, q, source, data) })
	r.spend(len(rank) / bytesPerStep)
	return rank
}

// rankSource returns the row from which one value of a row's rank is read, or nil.
func (r *Replica) rankSource(of *Query, q *query.Query, source query.RankSource, data row.Row) row.Row {
	if source.IsMeasure() {
		return r.measure(of, q, q.Measure(source), data).answer
	}
	for _, c := range filtersOf(q.Where) {
		if c.Op == query.Lookup && c.Column == source.Subquery {
			if found := r.joined(c.Query, data); len(found) > 0 && sees(c.Query, found[0]) {
				return found[0]
			}
			return nil
		}
	}
	return data
}
