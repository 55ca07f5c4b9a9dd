package ledger

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/protocol"
)

// Bounds of levada.saved. A condition that names a write beyond them is rejected.
const (
	MostSavedRuns   = 10_000 // of a user, give or take a few: as many as a device can have pending writes
	MostSavedRanges = 256    // of a run
)

// names are those of some consecutive writes, which their claim notes as saved.
type names struct {
	owner, run  string
	first, last uint64
}

func (n names) MarshalJSON() ([]byte, error) {
	return json.Marshal([]any{n.owner, n.run, n.first, n.last})
}

// Saving returns the premise of a write, with its name.
func (p Premise) Saving(owner string, write *protocol.Write) Premise {
	if name := write.Name(); name != "" {
		run, number := SplitOrigin(name)
		p.Saves = []names{{owner, run, number, number}}
	}
	return p
}

// precedes reports whether none of the premise's writes can name another's. One claim notes all its writes at the start,
// so a condition would take a later one for saved already.
func (p Premise) precedes(next Premise) bool {
	if len(p.Saves) == 0 || len(next.Saves) == 0 {
		return true
	}
	last := p.Saves[len(p.Saves)-1]
	return last.run == next.Saves[0].run && last.last < next.Saves[0].first
}

func joinNames(all, more []names) []names {
	all = slices.Clone(all)
	for _, n := range more {
		if i := len(all) - 1; i >= 0 && all[i].owner == n.owner && all[i].run == n.run && all[i].last+1 == n.first {
			all[i].last = n.last
		} else {
			all = append(all, n)
		}
	}
	return all
}

// collectNotes deletes the notes for conditions that are older than the horizon.
func (k Keeper) collectNotes(ctx context.Context) error {
	for _, table := range []string{"saved", "trail", "unsaved"} {
		err := k.inBatches(ctx, Statement{SQL: fmt.Sprintf(`WITH gone AS (DELETE FROM levada.%[1]s WHERE ctid = ANY(ARRAY(
			SELECT ctid FROM levada.%[1]s WHERE touched < (SELECT at FROM levada.horizon) LIMIT %[2]d FOR UPDATE SKIP LOCKED
		)) RETURNING 1) SELECT count(*) FROM gone`, table, collectBatch)})
		if err != nil {
			return err
		}
	}
	return nil
}
