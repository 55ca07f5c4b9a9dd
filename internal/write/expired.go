package write

import (
	"context"
	"encoding/hex"

	"github.com/levada-sync/levada/protocol"
)

// Expiry confirms the answer to a hello whose client id the node's secret has not signed, since that secret may be out of date.
// SignedBy tests the id against a secret.
func (w *Writer) Expiry(ctx context.Context, answer protocol.Error, user string, signedBy func(secret []byte) bool) *protocol.Error {
	r := w.pool.run(ctx, attempt{user: user, statements: []statement{{sql: "SELECT encode(secret, 'hex') FROM levada.meta, levada.seal"}}})
	if secret, err := hex.DecodeString(r.verdict); r.err != nil || err != nil || len(secret) == 0 || signedBy(secret) {
		return protocol.Errorf(protocol.Unavailable, "this node cannot confirm that the client's id has expired")
	}
	return &answer
}
