package sqlgen

import (
	"encoding/json"
	"fmt"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/levada-sync/levada/internal/query"
)

// ClaimsSetting has the claims of a write's token until its transaction ends. PostgREST and Supabase use the same name, so
// defaults, triggers and policies that were written for those find their user.
const ClaimsSetting = "request.jwt.claims"

// ClaimsText returns the value of ClaimsSetting. It is JSON in ASCII, since the database's encoding may lack a claim's letters.
func ClaimsText(claims query.Values) []byte {
	text, _ := json.Marshal(claims) // they came out of JSON
	ascii := make([]byte, 0, len(text))
	for _, r := range string(text) {
		if r < utf8.RuneSelf {
			ascii = append(ascii, byte(r))
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			ascii = fmt.Appendf(ascii, `\u%04x`, unit)
		}
	}
	return ascii
}

// showClaims comes before a write's own statements. The next write of the transaction may replace the setting: only inert
// tables are shared, and those leave no work to the commit.
//
// It has another text in the app's search path, as in entry.
func showClaims(claims query.Values, entered bool) Statement {
	alias := ""
	if entered {
		alias = " AS again"
	}
	return Statement{
		SQL:  "SELECT" + mark + "pg_catalog.set_config('" + ClaimsSetting + "', $1, true) IS NULL" + alias,
		Args: [][]byte{ClaimsText(claims)}, Guards: true,
	}
}
