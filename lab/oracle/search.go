package oracle

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
)

// This file has the search by words: how one is drawn, what the reference makes of it, and its SQL.

// searchSQL is the meaning of a search, as docs/search.md gives it.
//
//go:embed search.sql
var searchSQL string

var searches = []any{"a", "a", "A", "ab", "b", "é", "E", "a b", "b a", "a, a", "ab a", "a ab", "e A", "abc", "😀", "", nil}

// FirstSearchSeed is the first seed whose tables have several text columns, and whose queries mostly search them. With the
// few searches of earlier seeds, a node that routed no change to any search passed.
const FirstSearchSeed = 3 << 32

func (g *generator) hasSearches() bool {
	return g.c.Seed >= FirstSearchSeed && g.c.Seed < FirstNestedSeed
}

// searchesOften reports whether the author is writing a query, and not a rule, for such a case.
func (a *author) searchesOften() bool { return a.hasSearches() && a.drawn != nil }

// searchedColumns returns the one or several columns that a search names.
func searchedColumns(test []any) []any {
	if list := items(test[0]); list != nil {
		return list
	}
	return test[:1]
}

// search draws a search in a column, and mostly in others too.
func (a *author) search(t *Table, first *Column) any {
	columns := []any{first.Name}
	for _, c := range t.Columns {
		if c.Name != first.Name && c.isText() && a.chance(70) {
			columns = append(columns, c.Name)
		}
	}
	return []any{columns, "search", a.vary(func() any { return pick(a.generator, searches...) })}
}

func (c *Column) isText() bool { return c.palette() == texts || c.Type == "citext" }

// paletteWords needs to know only the characters that the palettes have.
func paletteWords(text any) []string {
	given, _ := text.(string)
	return strings.FieldsFunc(strings.ReplaceAll(strings.ToLower(given), "é", "e"), func(c rune) bool { return c < 'a' || c > 'z' })
}

func (r *reference) search(test []any, on *record) truth {
	if r.value(test[2]) == nil {
		return unknown
	}
	var has []string
	for _, name := range searchedColumns(test) {
		has = append(has, paletteWords(on.values[name.(string)])...)
	}
	wanted := paletteWords(r.value(test[2]))
	for i, word := range wanted {
		if !slices.ContainsFunc(has, func(own string) bool { return own == word || i == len(wanted)-1 && strings.HasPrefix(own, word) }) {
			return no
		}
	}
	return yes
}

func (t *translator) search(test []any, s scope) string {
	return fmt.Sprintf(`pg_temp.search_matches(pg_temp.search_words(concat_ws(' ', %s) COLLATE "C"), pg_temp.search_words(%s))`,
		joinMapped(searchedColumns(test), s.name), literalSQL(&Column{Type: "text"}, t.value(test[2])))
}
