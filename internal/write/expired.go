package write

import (
	"context"
	"encoding/json"
	"strconv"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

// Expiry completes the answer to a hello whose client id the node's secret has not signed, or returns another. SignedBy tests
// that id against a secret.
//
// A client that cannot hold writes gives up those that it has sent, unless it is asked for them again. If its line is of another
// generation, so are their bases. They can then be asked for safely, and will wait.
func (w *Writer) Expiry(
	ctx context.Context, answer protocol.Error, user string, hello *protocol.Hello, signedBy func(secret []byte) bool,
) *protocol.Error {
	r := w.pool.run(ctx, attempt{user: user, statements: []statement{{
		sql: `SELECT json_build_object('secret', encode(secret, 'base64'), 'generation', generation,
				'last', (SELECT last FROM levada.ledger WHERE client = $1 AND owner = $2))
			FROM levada.meta, levada.seal`,
		args: [][]byte{[]byte(asciiID(hello.Client)), []byte(ledger.OwnerOf(user))},
	}}})
	var now struct {
		Secret     []byte
		Generation string
		Last       uint64
	}
	if r.err != nil || json.Unmarshal([]byte(r.verdict), &now) != nil || signedBy(now.Secret) { // the node's may be out of date
		return protocol.Errorf(protocol.Unavailable, "this node cannot confirm that the client's id has expired")
	}
	if !hello.Holds && hello.Line != "" && protocol.GenerationOf(hello.Line) != now.Generation {
		answer.ResendFrom = max(hello.Settled, now.Last) + 1
	}
	return &answer
}

// asciiID leaves an id that a node has issued as it is, and makes any other a text that Postgres accepts.
func asciiID(client string) string {
	quoted := strconv.QuoteToASCII(client)
	return quoted[1 : len(quoted)-1]
}
