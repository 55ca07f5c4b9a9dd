package pgsql

import (
	_ "embed"
	"fmt"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// This file has the search by words: how one is drawn, what the reference makes of it, and its SQL.

// SearchSQL is the meaning of a search, as docs/search.md gives it.
//
//go:embed search.sql
var SearchSQL string

func (t *Translator) search(test []any, s scope) string {
	return fmt.Sprintf(`pg_temp.search_matches(pg_temp.search_words(concat_ws(' ', %s) COLLATE "C"), pg_temp.search_words(%s))`,
		cases.JoinMapped(cases.SearchedColumns(test), s.name), literalSQL(&cases.Column{Type: "text"}, t.Value(test[2])))
}
