package write

import (
	"slices"

	"github.com/levada-sync/levada/protocol"
)

// A write whose ledger.Premise fails is held: it uses up its id as a rejection does, and its client keeps it for the app to
// retry or discard. The verdict is Postgres's, at the claim and again at any rejection: see sql/12-held.sql.

// SafeWrites names the writes that the app has declared to have no id which a restore could give to another row.
type SafeWrites struct {
	All   bool
	Names []string // of tables and mutators
}

func (s SafeWrites) covers(write *protocol.Write) bool {
	if s.All {
		return true
	} else if write.Mutator != "" {
		return slices.Contains(s.Names, write.Mutator)
	}
	return len(s.Names) > 0 && !slices.ContainsFunc(write.Ops, func(op protocol.Op) bool {
		return !slices.Contains(s.Names, op.Table())
	})
}
