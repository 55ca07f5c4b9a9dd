package upstream

import (
	"regexp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// locale is what the SQL function levada.locale says of a collation. It is zero for a type that has none.
type locale struct {
	Provider string // as in pg_collation
	Order    string // the name of the locale that orders text
	Letters  string // and of the one that lowercases it
	Rules    string // that change ICU's order
	Encoding string // the database's
	capitals

	QuotesApart bool `json:",omitempty"` // as in row.Type; it is the same for all collations of a database
}

const providerLibc, providerICU, providerBuiltin = "c", "i", "b"

var (
	// rootOrder matches the ICU locales that change nothing in the root order: some languages, in any country, with no
	// keywords. French is one of them, except in Canada.
	rootOrder = regexp.MustCompile(
		`(?i)^(|root|und|(ca|de|en|fr|ga|id|it|lb|ms|nl|pt|sw|xh|zu)([-_]latn)?([-_]([a-z]{2}|\d{3}))?)(\.utf-?8|-x-icu)?$`)
	canadianFrench = regexp.MustCompile(`(?i)^fr([-_]latn)?[-_]ca`)
	// libcBytes matches the C library's locales that order text by its bytes.
	libcBytes = regexp.MustCompile(`(?i)^(C|POSIX)([.]|$)`)

	// These match the locales that lowercase I in a way of their own.
	icuOwnLetters  = regexp.MustCompile(`(?i)^(tr|tur|az|aze|lt|lit)([^a-z]|$)`)
	libcOwnLetters = regexp.MustCompile(`(?i)^(tr|az|crh|ku)([^a-z]|$)|^(turkish|azer)|@iqtelif`)
)

// inUnicodeOrder lists the encodings whose bytes sort as those of the same text do in UTF-8.
var inUnicodeOrder = []string{"UTF8", "LATIN1", "SQL_ASCII"}

// unmatched returns a name for the locale's order, or "" if that order is Levada's for the column. A column that is
// collated is in ICU's root order there, and any other in the order of its bytes in UTF-8.
func (l locale) unmatched(collated bool) string {
	switch {
	case l.Provider == providerICU && l.Rules != "":
		return l.Order + " with rules"
	case l.Provider == providerICU:
		if !collated || !rootOrder.MatchString(l.Order) || canadianFrench.MatchString(l.Order) {
			return l.Order
		}
	case l.Provider == providerLibc && !libcBytes.MatchString(l.Order):
		return l.Order
	case l.Provider != "" && !slices.Contains(inUnicodeOrder, l.Encoding):
		return l.Order + "." + l.Encoding
	}
	return ""
}

// lower returns how the locale lowercases text, as row.Type.Lower has it.
func (l locale) lower() row.Fold {
	switch {
	case l.Provider == providerICU && icuOwnLetters.MatchString(l.Letters),
		l.Provider == providerLibc && libcOwnLetters.MatchString(l.Letters):
		return row.FoldOther
	case l.Provider == providerICU, l.Provider == providerBuiltin && l.Letters == "PG_UNICODE_FAST":
		return row.FoldFull
	case l.Encoding == "SQL_ASCII":
		return row.FoldBytes
	case l.Letters == "C" || l.Letters == "POSIX":
		return row.FoldASCII
	}
	return ""
}
