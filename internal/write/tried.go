package write

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

// A client connects without Postgres too, and asks again in its next hello.
const triedPatience = 2 * time.Second

// Tried answers a hello's HeldRuns. It returns nil if there are none, or if Postgres does not answer soon.
func (w *Writer) Tried(ctx context.Context, user string, runs []string) (tried protocol.Tried) {
	runs = slices.Clone(runs[:min(len(runs), protocol.MaxHeldRuns)])
	if runs = slices.DeleteFunc(runs, func(run string) bool { return !protocol.IsName(run + ".1") }); len(runs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, triedPatience)
	defer cancel()
	list, _ := json.Marshal(runs) // cannot fail
	answer, err := w.Keeper.Ask(ctx, user, ledger.Statement{
		SQL: "SELECT levada.tried($1, $2)", Args: [][]byte{[]byte(ledger.OwnerOf(user)), list},
	})
	if err != nil || json.Unmarshal([]byte(answer), &tried) != nil {
		return nil
	}
	return tried
}
