package write

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"strconv"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

// Expiry completes the answer to a client whose id the node's secret has not signed, or returns another. If levada resume has
// expired that id, the ledger knows the first of its writes that it lacks, and none can be applied any more. Issued returns when
// the id was issued, if a secret has signed it.
func (w *Writer) Expiry(
	ctx context.Context, answer protocol.Error, user, client string, issued func(secret []byte) (time.Time, error),
) *protocol.Error {
	unsure := protocol.Errorf(protocol.Unavailable, "this node cannot confirm that the client's id has expired")
	r := w.pool.run(ctx, attempt{user: user, statements: []statement{{
		sql: `SELECT (SELECT jsonb_agg(jsonb_build_object('secret', encode(s, 'base64')) ORDER BY age)
				FROM unnest(secret || former) WITH ORDINALITY secrets (s, age)) || coalesce(doubt - 'tables', '[]')
			FROM levada.meta, levada.seal`,
	}}})
	var secrets []struct {
		Secret []byte
		Name   string // of its doubt, if it has one
		InStep bool   `json:"in_step"`
	}
	if r.err != nil || json.Unmarshal([]byte(r.verdict), &secrets) != nil {
		return unsure
	}
	for i, s := range secrets {
		at, err := issued(s.Secret)
		if err != nil {
			continue
		} else if i == 0 { // it is the node's secret that is out of date
			return unsure
		}
		r = w.pool.run(ctx, attempt{user: user, statements: []statement{{
			sql: `SELECT coalesce((SELECT last + 1 FROM levada.ledger WHERE client = $1 AND NOT retired), CASE
				WHEN levada.forgotten($2, $3) OR EXISTS (SELECT FROM levada.ledger WHERE client = $1) THEN 0 ELSE 1 END)`,
			args: [][]byte{[]byte(client), strconv.AppendInt(nil, at.Unix(), 10), []byte(ledger.OwnerOf(user))},
		}}})
		from, err := strconv.ParseUint(r.verdict, 10, 64)
		if r.err != nil || err != nil {
			return unsure
		}
		if s.Name == "" {
			answer.ResendFrom = from
		} else if from > 0 {
			answer.Doubt = &protocol.Doubt{From: from, Name: s.Name}
		}
		if s.InStep {
			answer.LostFrom = from
		}
		return &answer
	}
	return &answer
}

// errMayBeApplied settles a write that has a doubt and is not saved. Whatever stopped it may be its own earlier effect.
var errMayBeApplied = protocol.Errorf(protocol.ClientExpired, "it was sent before a restore, and a table that the backup lacks may have it")

// mayBeApplied reports whether that stands in for a rejection. Row operations with no table to spare can meet their own effect
// only through a trigger, which causes neither a lost id nor a malformed write.
func mayBeApplied(t ticket, write *protocol.Write, why *protocol.Error) bool {
	if write.Doubt == "" || why == nil || why == unclaimed {
		return false
	}
	return t.Spares != "" || why.Code != protocol.MissingID && why.Code != protocol.BadWrite
}

// toSpare returns what Ticket.Spares is to be.
func (w *Writer) toSpare(ctx context.Context, p pending, patient bool) (string, outcome) {
	if p.write.Doubt == "" {
		return "", outcome{}
	} else if _, err := hex.DecodeString(p.write.Doubt); err != nil {
		return "", outcome{rejection: errMayBeApplied}
	}
	mutates := p.write.Mutator != "" || p.write.Unresolved != nil && p.write.Unresolved.Mutator != ""
	r := w.pool.run(ctx, attempt{user: p.user(), patient: patient, statements: []statement{w.history.expectLedger(), {
		sql:  "SELECT coalesce(cardinality(levada.doubted_tables($1, $2))::text, 'all')",
		args: [][]byte{[]byte(p.write.Doubt), strconv.AppendBool(nil, mutates)},
	}}})
	switch {
	case r.err != nil || r.verdict == "0":
		return "", outcome{retry: r.err}
	case r.verdict == "all":
		return "", outcome{rejection: errMayBeApplied}
	}
	return p.write.Doubt, outcome{}
}
