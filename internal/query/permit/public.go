package permit

import (
	"encoding/json"
	"fmt"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A signed-out client reads only the tables whose rules say "public": true, and there only the rows that the read rule
// grants to a token with no claims. The mark is needed because "read": true means "every signed-in user".

// signedOutClaim is the only claim of a signed-out client. A real token that had it would only be granted less.
const signedOutClaim = "levada:signed_out"

// SignedOutClaims returns the claims with which a signed-out client's queries are compiled.
func SignedOutClaims() query.Values { return query.Values{signedOutClaim: json.RawMessage("true")} }

func (r *Rules) parsePublic(t *row.Table, tree any) error {
	public, ok := tree.(bool)
	if !ok {
		return fmt.Errorf("rules.%s.public: give true or false; the read rule says which rows are public", t.Name)
	}
	if public {
		r.public = append(r.public, t.ID)
	}
	return nil
}

// HasPublicTables reports whether a signed-out client could read anything.
func (r *Rules) HasPublicTables() bool { return len(r.public) > 0 }
