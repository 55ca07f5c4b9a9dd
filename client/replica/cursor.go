package replica

import (
	"bytes"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// rank is what decides the place of a row in a root list that has a Ranking. The relations that the row shows need not
// have those values: a relation may be empty for want of a column that the order does not read.
type rank struct {
	by    *query.Ranking
	found []row.Row // the rows that it reads, for each part of the order
}

// noteRanks gives the rows of an answer their ranks.
func (r *Replica) noteRanks(q *Query, rows []Row) {
	by := q.root.Ranking
	if a := q.root.Aggregate; a != nil && a.Top != nil {
		by = &a.Top.Ranking
	}
	if by == nil {
		return
	}
	ranks, found := make([]rank, len(rows)), make([]row.Row, 0, len(rows)*len(by.Order))
	for i := range rows {
		for _, part := range by.Order {
			read := rows[i].data
			if source := by.Sources[part.Column]; source.Subquery > 0 {
				read = r.rankSource(q, q.root, source, read)
			}
			found = append(found, read)
		}
		ranks[i] = rank{by, found[i*len(by.Order):]}
		rows[i].rank = &ranks[i]
	}
}

// order returns that of the row's list, and the table whose columns it names.
func (r Row) order() (*row.Table, []row.Sort) {
	if r.rank != nil {
		return r.rank.by.Table, r.rank.by.Order
	}
	return r.query.Table, r.query.Order
}

// sortValue returns the row's value in a part of that order.
func (r Row) sortValue(part int) row.Cell {
	if r.rank != nil {
		return r.rank.by.Sources[r.rank.by.Order[part].Column].Value(r.rank.found[part])
	}
	return r.query.Table.Cell(r.data, r.query.Order[part].Column)
}

// sameRank takes a row of an answer to the same query.
func (r Row) sameRank(other Row) bool {
	if r.rank == nil || other.rank == nil {
		return r.rank == other.rank
	} else if len(r.rank.by.Order) != len(other.rank.by.Order) {
		return false
	}
	for part := range r.rank.by.Order {
		if addressOf(r.rank.found[part]) != addressOf(other.rank.found[part]) &&
			!r.sortValue(part).Same(other.sortValue(part)) {
			return false
		}
	}
	return true
}

// mostCursorBytes lets a cursor fit in a URL that a node takes.
const mostCursorBytes = 20 << 10

// Cursor returns the place of a row of an answer, as "after" and "through" take it.
//
// If a value is too long for a query, it is not exact, but a place soon after the row. Further rows may lie before that
// place, so the page that ends there must be read "through" it. It is nil if not even the first value can be shortened,
// or if Postgres has yet to make one of them.
func (r Row) Cursor() (cursor Values, exact bool) {
	t, order := r.order()
	isAbsent := func(column int) bool { return slices.Contains(r.absent, column) }
	for _, by := range r.query.Order {
		if len(r.absent) > 0 && slices.ContainsFunc(r.query.Table.Stored(by.Column), isAbsent) {
			return nil, false
		}
	}
	cursor = Values{}
	room := mostCursorBytes
	for part, by := range order {
		c, value := t.ColumnAt(by.Column), r.sortValue(part)
		most := min(query.MostValueBytes(&c.Type), room)
		var literal []byte
		if len(value) <= most {
			literal = c.Type.AppendJSON(nil, value)
		}
		if exact = literal != nil && len(literal) <= most; !exact {
			literal = soonAfter(t, by, value, most)
		}
		if literal != nil {
			cursor[c.Name], room = literal, room-len(literal)
		} else if part == 0 {
			return nil, false
		}
		if !exact {
			break
		}
	}
	return cursor, exact
}

// soonAfter returns a literal of at most so many bytes that is not before a long value in an order, or nil.
func soonAfter(t *row.Table, by row.Sort, value row.Cell, most int) (nearest []byte) {
	of, place := t.Type(by.Column), by.AppendKey(nil, t, value)
	var nearestPlace []byte
	for _, near := range neighbours(of, value) {
		cell, err := of.ParseJSON(near)
		if err != nil || len(near) > most {
			continue
		}
		at := by.AppendKey(nil, t, cell)
		if bytes.Compare(at, place) >= 0 && (nearest == nil || bytes.Compare(at, nearestPlace) < 0) {
			nearest, nearestPlace = near, at
		}
	}
	return nearest
}

// neighbours returns short literals on either side of a long value.
func neighbours(t *row.Type, value row.Cell) [][]byte {
	const keptBytes, keptDigits = 1300, 900 // a byte may take six in JSON
	start := bytes.Clone(value[:min(len(value), keptBytes)])
	switch t.Kind {
	case row.Text:
		start = bytes.ToValidUTF8(start, nil)
		return [][]byte{t.AppendJSON(nil, start), t.AppendJSON(nil, utf8.AppendRune(start, utf8.MaxRune))}
	case row.Bytes:
		above, lesser := []byte("null"), -1 // no short value is above one that has only the greatest byte
		for i, b := range value[:min(len(value), keptBytes+1)] {
			if b != 0xff {
				lesser = i
			}
		}
		if lesser >= 0 {
			above = t.AppendJSON(nil, append(bytes.Clone(value[:lesser]), 0xff))
		}
		return [][]byte{t.AppendJSON(nil, start), above}
	case row.Numeric:
		unsigned, negative := strings.CutPrefix(string(value), "-")
		whole, fraction, _ := strings.Cut(unsigned, ".")
		digits := strings.TrimLeft(whole+fraction, "0")
		kept := digits[:min(len(digits), keptDigits)]
		below, isNumber := new(big.Int).SetString("0"+kept, 10)
		if !isNumber {
			return nil
		}
		literal := func(n *big.Int) []byte {
			if negative {
				n = new(big.Int).Neg(n)
			}
			return []byte(`"` + n.String() + "e" + strconv.Itoa(len(digits)-len(kept)-len(fraction)) + `"`)
		}
		// The others are for a value whose exponent no literal may have.
		return append(bytes.Fields([]byte(`"-Infinity" "-1e899" "-1e-899" 0 "1e-899" "1e899" "Infinity"`)),
			literal(below), literal(new(big.Int).Add(below, big.NewInt(1))))
	}
	return nil
}
