package schema

import (
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/row"
)

// The copy does not know which partition a row is in. But a partition's bounds say so, and then a partition that is
// dropped, detached or truncated can be pruned from the copy at that very commit. Otherwise its table is backfilled.

// boundShape is the bound of a partition within its parent, as Postgres prints it. It is empty unless the parent is divided
// by ranges or lists of one column, whose values Levada compares as Postgres does.
type boundShape struct{ Column, Text string }

// addition is an empty partition that a table has gained since a note. The same transaction brings a note that has it.
type addition struct {
	Table string
	Note  uint64 // its number
	Leaf  LeafShape
}

// Add passes over an addition that a late note has overtaken.
func (s *State) Add(a *addition) {
	if e := s.Entries[a.Table]; e == nil || e.Note.Number != a.Note {
		return
	}
	shape := &s.Edit(a.Table).Note.Shape
	place, _ := shape.placeOf(a.Leaf.OID)
	shape.Leaves = slices.Insert(slices.Clip(shape.Leaves), place, a.Leaf)
}

// pruning is the rows that a served table has lost in a draft.
type pruning struct {
	name  string
	birth uint32
	row.Portion
}

// Portion returns the rows of some leaves of an entry's served table, or nil if their bounds do not say which those are.
func (e *Entry) Portion(leaves []LeafShape) (portion row.Portion) {
	for _, leaf := range leaves {
		if e.Served == nil || len(leaf.Bounds) == 0 {
			return nil
		}
		var bounds []row.Restriction
		for _, bound := range leaf.Bounds {
			place := slices.Index(e.Note.Shape.Key, bound.Column)
			if place < 0 {
				return nil
			}
			ranges := boundRanges(e.Served.Type(e.Served.Key[place]), bound.Text)
			if ranges == nil {
				return nil
			}
			bounds = append(bounds, row.Restriction{Column: place, Ranges: ranges})
		}
		portion = append(portion, bounds)
	}
	return portion
}

// boundRanges reads "FOR VALUES FROM (a) TO (b)" or "FOR VALUES IN (a, b)". It returns nil for anything else.
func boundRanges(t *row.Type, text string) (ranges []row.Range) {
	words := token.FindAllString(text, -1)
	read := true
	cell := func(word string) row.Cell {
		cells, err := cell.AppendText(nil, t, []byte(unquote(word, "'")))
		if read = read && err == nil && isConstant(word); !read {
			return nil
		}
		return cells.Cell(0)
	}
	switch {
	case strings.HasPrefix(text, "FOR VALUES FROM (") && len(words) == 10:
		r := row.Range{NoLow: words[4] == "MINVALUE", SkipHigh: true} // no key is NULL, which is the largest value
		if !r.NoLow {
			r.Low = cell(words[4])
		}
		if words[8] != "MAXVALUE" {
			r.High = cell(words[8])
		}
		ranges = append(ranges, r)
	case strings.HasPrefix(text, "FOR VALUES IN ("):
		for i := 4; i < len(words); i += 2 {
			if words[i] != "NULL" {
				ranges = row.AppendRanges(ranges, "=", cell(words[i]))
			}
		}
	}
	if !read {
		return nil
	}
	return ranges
}

// prune takes some leaves' rows out of a draft's table, and reports whether it could. A backfill of the table begins again,
// since a chunk that was read before a concurrent DETACH can commit after it.
func (s *State) prune(name string, leaves []LeafShape) bool {
	e := s.Edit(name)
	portion := e.Portion(leaves)
	if portion != nil {
		s.pruned, e.Shadow = append(s.pruned, pruning{name, e.Served.Birth, portion}), nil
	}
	return portion != nil
}

// PruneOps returns the ops for what a draft has pruned, once it is sealed.
func (s *State) PruneOps() (ops []row.Op) {
	for _, p := range s.pruned {
		if t := s.Entries[p.name].Served; t != nil && t.Birth == p.birth {
			ops = append(ops, row.Op{Kind: row.Prune, Table: t.ID, Row: p.Text()})
		}
	}
	return ops
}
