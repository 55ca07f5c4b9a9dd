package cases

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"github.com/levada-sync/levada/internal/row"
)

func (c *Column) Lowered(text string) string {
	if c.lower() == row.FoldFull {
		return cases.Lower(language.Und).String(text)
	}
	return strings.Map(func(r rune) rune {
		if c.lower() == row.FoldASCII && r > unicode.MaxASCII {
			return r
		}
		return unicode.ToLower(r)
	}, text)
}

// SearchedColumns returns the one or several columns that a search names.
func SearchedColumns(test []any) []any {
	if list := Items(test[0]); list != nil {
		return list
	}
	return test[:1]
}

func (c *Column) IsText() bool { return c.Palette() == Texts || c.Type == "citext" }
