package reference

import (
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// paletteWords needs to know only the characters that the palettes have.
func paletteWords(text any) []string {
	given, _ := text.(string)
	return strings.FieldsFunc(strings.ReplaceAll(strings.ToLower(given), "é", "e"), func(c rune) bool { return c < 'a' || c > 'z' })
}

func (r *Evaluator) search(test []any, on *cases.Record) truth {
	if r.Value(test[2]) == nil {
		return unknown
	}
	var has []string
	for _, name := range cases.SearchedColumns(test) {
		has = append(has, paletteWords(on.Values[name.(string)])...)
	}
	wanted := paletteWords(r.Value(test[2]))
	for i, word := range wanted {
		if !slices.ContainsFunc(has, func(own string) bool { return own == word || i == len(wanted)-1 && strings.HasPrefix(own, word) }) {
			return no
		}
	}
	return yes
}
