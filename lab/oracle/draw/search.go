package draw

import "github.com/levada-sync/levada/lab/oracle/cases"

var searches = []any{"a", "a", "A", "ab", "b", "é", "E", "a b", "b a", "a, a", "ab a", "a ab", "e A", "abc", "😀", "", nil}

// FirstSearchSeed is the first seed whose tables have several text columns, and whose queries mostly search them. With the
// few searches of earlier seeds, a node that routed no change to any search passed.
const FirstSearchSeed = 3 << 32

func (g *generator) hasSearches() bool {
	return g.c.Seed >= FirstSearchSeed && g.c.Seed < FirstNestedSeed
}

// searchesOften reports whether the author is writing a query, and not a rule, for such a case.
func (a *author) searchesOften() bool { return a.hasSearches() && a.drawn != nil }

// search draws a search in a column, and mostly in others too.
func (a *author) search(t *cases.Table, first *cases.Column) any {
	columns := []any{first.Name}
	for _, c := range t.Columns {
		if c.Name != first.Name && c.IsText() && a.chance(70) {
			columns = append(columns, c.Name)
		}
	}
	return []any{columns, "search", a.vary(func() any { return Pick(a.generator, searches...) })}
}
