package ivm

import (
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// A view reads whole rows from the copy, and judges those. But of a table that is divided into column families, it keeps only
// the families that the node's query uses (permit/family.go). So no set that a view publishes has a cell that the user may
// not read, and no budget counts one.

// sendsEntries reports whether the entries of a list are what its clients are sent. A list that uses several families keeps
// those together, to sort and join by, and has a relation for each piece.
func (n *Node) sendsEntries() bool { return !n.Hidden && !n.Query.Families.Several() && !n.isRanked() }

// planColumns completes a node's sets of columns.
func (n *Node) planColumns() {
	if n.heeds = n.reads; !n.Hidden {
		n.heeds = n.heeds.Union(columnsIn(n.Query.Table, n.Query.Families))
	}
}

func columnsIn(t *row.Table, families row.Families) (columns store.Columns) {
	for column := range t.Columns {
		if t.FamilyOf(column)&families != 0 {
			columns = columns.With(column)
		}
	}
	return columns
}

// ignoresSome reports whether the node keeps less than whole rows.
func (n *Node) ignoresSome() bool { return n.Hidden || n.Query.Families != 0 }

// ignores reports whether a change alters only columns that the node neither reads nor keeps. A piece may therefore have an
// older version than its row, but has had the same cells ever since, which is all that a resume asks of a version.
func (n *Node) ignores(c *store.Change) bool { return n.ignoresSome() && !c.Alters(n.heeds) }

// keep returns a copy of a stored row, with only some of its families unless those are none.
func (p *pass) keep(t *row.Table, found store.Stored, families row.Families) rows.Row {
	if families == 0 {
		return p.copyOf(t, found)
	}
	p.piece = t.AppendPiece(p.piece[:0], found.Row, families)
	return p.copyOf(t.Sent(), store.Stored{Row: p.piece, Version: found.Version})
}

// entryOf returns what the list keeps of a stored row.
func (s *stage) entryOf(found store.Stored) rows.Row {
	return s.keep(s.node.Query.Table, found, s.node.Query.Families)
}

// appendWitness adds what a client needs of a row that satisfies a subquery: the row, or each piece that the subquery uses.
func (p *pass) appendWitness(evidence []rows.Row, n *Node, found store.Stored) []rows.Row {
	if n.Query.Families == 0 {
		return append(evidence, p.keep(n.Query.Table, found, 0))
	}
	for family := range n.Query.Families.Each() {
		evidence = append(evidence, p.keep(n.Query.Table, found, family))
	}
	return evidence
}
