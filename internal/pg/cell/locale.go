package cell

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Locale is what the SQL function levada.locale says of a collation. It is zero for a type that has none.
type Locale struct {
	Provider string // as in pg_collation
	Order    string // the name of the locale that orders text
	Letters  string // and of the one that lowercases it
	Encoding string // the database's
	capitals
}

const providerLibc, ProviderICU, providerBuiltin = "c", "i", "b"

var (
	// These match the locales that lowercase I in a way of their own.
	icuOwnLetters  = regexp.MustCompile(`(?i)^(tr|tur|az|aze|lt|lit)([^a-z]|$)`)
	libcOwnLetters = regexp.MustCompile(`(?i)^(tr|az|crh|ku)([^a-z]|$)|^(turkish|azer)|@iqtelif`)
)

// inUnicodeOrder lists the encodings whose bytes sort as those of the same text do in UTF-8.
var inUnicodeOrder = []string{"UTF8", "LATIN1", "SQL_ASCII"}

// unmatched returns a name for the locale's order, or "" if that is the order of the text's bytes in UTF-8, which is
// the only order of Postgres's that Levada has.
func (l Locale) unmatched(collated bool) string {
	switch {
	case collated:
		return cmp.Or(l.Order, "und")
	case l.Provider != "" && !slices.Contains(inUnicodeOrder, l.Encoding):
		return l.Order + "." + l.Encoding
	}
	return ""
}

// lower returns how the locale lowercases text, as row.Type.Lower has it.
func (l Locale) lower() row.Fold {
	switch {
	case l.Provider == ProviderICU && icuOwnLetters.MatchString(l.Letters),
		l.Provider == providerLibc && libcOwnLetters.MatchString(l.Letters):
		return row.FoldOther
	case l.Provider == ProviderICU, l.Provider == providerBuiltin && l.Letters == "PG_UNICODE_FAST":
		return row.FoldFull
	case l.Encoding == "SQL_ASCII":
		return row.FoldBytes
	case l.Letters == "C" || l.Letters == "POSIX":
		return row.FoldASCII
	}
	return ""
}
