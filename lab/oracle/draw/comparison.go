package draw

import (
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// FirstComparisonSeed is the first seed whose queries and rules often compare two columns.
const FirstComparisonSeed = 8 << 32

// addPeers gives each table further columns that its own can be compared with.
func (g *generator) addPeers() {
	for _, t := range g.c.Tables {
		for _, c := range some(g, 2, (&author{generator: g}).orderedColumns(t)) {
			if c.Name, c.Nullable = c.Name+"2", g.chance(50); c.Palette() == cases.Integers && g.chance(40) {
				c.Type = "numeric"
			}
			t.Columns = append(t.Columns, c)
		}
	}
}

// comparison draws a test of one column against another, or against itself.
func (a *author) comparison(t *cases.Table) any {
	left := Pick(a.generator, a.orderedColumns(t)...)
	op := Pick(a.generator, "=", "!=", "<", "<", "<=", ">", ">=", "is", "is not")
	if !a.mayRange(&left) && strings.ContainsAny(op, "<>") {
		op = "!="
	}
	isExact := func(c *cases.Column) bool { return c.Palette() == cases.Integers || c.Type == "numeric" }
	peers := slices.DeleteFunc(a.orderedColumns(t), func(c cases.Column) bool {
		switch {
		case isExact(&left):
			return !isExact(&c)
		case strings.HasPrefix(c.Type, "timestamp"):
			return c.Type != left.Type
		}
		return c.Palette() != left.Palette() || strings.ContainsAny(op, "<>") && (c.Type == "prose") != (left.Type == "prose")
	})
	if len(peers) > 1 && a.chance(90) {
		peers = slices.DeleteFunc(peers, func(c cases.Column) bool { return c.Name == left.Name })
	}
	return []any{left.Name, op, object{"expr": []any{"col", Pick(a.generator, peers...).Name}}}
}
