package write

import (
	"context"
	"encoding/json"
	"strconv"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

// ResendFrom is for a client whose id the node's secret has not signed. If levada resume has expired that id, the ledger
// still knows which of its writes were never applied, and none can be any more. It returns the first of those, or 0 if
// nothing is known. Issued returns when the id was issued, if a secret has signed it.
func (w *Writer) ResendFrom(
	ctx context.Context, user, client string, issued func(secret []byte) (time.Time, error),
) (uint64, *protocol.Error) {
	unsure := protocol.Errorf(protocol.Unavailable, "this node cannot confirm that the client's id has expired")
	r := w.pool.run(ctx, attempt{user: user, statements: []statement{{
		sql: `SELECT json_agg(encode(s, 'base64') ORDER BY age)
			FROM levada.meta, levada.seal, unnest(secret || former) WITH ORDINALITY secrets (s, age)`,
	}}})
	var secrets [][]byte
	if r.err != nil || json.Unmarshal([]byte(r.verdict), &secrets) != nil {
		return 0, unsure
	}
	for i, secret := range secrets {
		at, err := issued(secret)
		if err != nil {
			continue
		} else if i == 0 { // it is the node's secret that is out of date
			return 0, unsure
		}
		r = w.pool.run(ctx, attempt{user: user, statements: []statement{{
			sql: `SELECT coalesce((SELECT last + 1 FROM levada.ledger WHERE client = $1 AND NOT retired), CASE
				WHEN levada.forgotten($2, $3) OR EXISTS (SELECT FROM levada.ledger WHERE client = $1) THEN 0 ELSE 1 END)`,
			args: [][]byte{[]byte(client), strconv.AppendInt(nil, at.Unix(), 10), []byte(ledger.OwnerOf(user))},
		}}})
		from, err := strconv.ParseUint(r.verdict, 10, 64)
		if r.err != nil || err != nil {
			return 0, unsure
		}
		return from, nil
	}
	return 0, nil
}
