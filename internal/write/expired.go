package write

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"slices"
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

// spared says what a write must leave alone, since the tables that a restore has left may have it already.
type spared struct {
	doubt string // as Ticket.Spares
	named bool   // the write may have named such a table itself, and not only reached it through a trigger
}

// mayBeApplied reports whether errMayBeApplied stands in for a rejection. A trigger causes neither a lost id nor a malformed write.
func (s spared) mayBeApplied(why *protocol.Error) bool {
	return s.doubt != "" && why != nil && why != unclaimed && (s.named || why.Code != protocol.MissingID && why.Code != protocol.BadWrite)
}

// toSpare returns nothing for a write that no such table can have.
func (w *Writer) toSpare(ctx context.Context, p pending, patient bool) (spared, outcome) {
	if p.write.Doubt == "" {
		return spared{}, outcome{}
	} else if _, err := hex.DecodeString(p.write.Doubt); err != nil {
		return spared{}, outcome{rejection: errMayBeApplied}
	}
	mutates := p.write.Mutator != "" || p.write.Unresolved != nil && p.write.Unresolved.Mutator != ""
	r := w.pool.run(ctx, attempt{user: p.user(), patient: patient, statements: []statement{w.history.expectLedger(), {
		sql: `SELECT json_build_object('known', tables IS NOT NULL, 'reaches', tables <> '{}', 'names', levada.stayed_tables($1, $2) <> '{}',
				'synced', array(SELECT name FROM levada.sealed WHERE relation IN (SELECT unnest(levada.stayed_tables($1, true)))))
			FROM levada.doubted_tables($1, $2) tables`,
		args: [][]byte{[]byte(p.write.Doubt), strconv.AppendBool(nil, mutates)},
	}}})
	var stayed struct {
		Known, Reaches, Names bool
		Synced                []string // the rules may have let clients write these until the restore
	}
	if err := cmp.Or(r.err, json.Unmarshal([]byte(r.verdict), &stayed)); err != nil {
		return spared{p.write.Doubt, true}, outcome{retry: err}
	}
	named := stayed.Names || slices.ContainsFunc(p.write.Ops, func(op protocol.Op) bool {
		return slices.Contains(stayed.Synced, cmp.Or(op.Insert, op.Update, op.Upsert, op.Delete))
	})
	switch {
	case !stayed.Known:
		return spared{}, outcome{rejection: errMayBeApplied}
	case !stayed.Reaches && !named:
		return spared{}, outcome{}
	}
	return spared{p.write.Doubt, named}, outcome{}
}
