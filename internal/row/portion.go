package row

import (
	"encoding/json"
	"errors"
	"slices"
)

// Portion is the rows that some partitions of a table had: those that meet all the restrictions of any one partition.
// A table is partitioned by columns of its key, so a restriction's Column is a place in Table.Key, which no migration moves.
type Portion [][]Restriction

// Has reports whether a row is in the portion. The table may be of any revision.
func (p Portion) Has(t *Table, r Row) bool {
	fails := func(bound Restriction) bool {
		c := r.Cell(t.Key[bound.Column])
		return !bound.Allows(t.Type(t.Key[bound.Column]), Range{Low: c, High: c})
	}
	return slices.ContainsFunc(p, func(bounds []Restriction) bool { return !slices.ContainsFunc(bounds, fails) })
}

// Text returns what ParsePortion reads.
func (p Portion) Text() []byte {
	text, _ := json.Marshal(p) // nothing in it can fail to marshal
	return text
}

// ParsePortion reads a portion of a table.
func ParsePortion(t *Table, text []byte) (p Portion, _ error) {
	unknown := func(bound Restriction) bool { return bound.Column < 0 || bound.Column >= len(t.Key) }
	if err := json.Unmarshal(text, &p); err != nil || slices.ContainsFunc(slices.Concat(p...), unknown) {
		return nil, errors.New("a partition's bounds are malformed")
	}
	return p, nil
}
