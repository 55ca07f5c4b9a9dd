package access

import (
	"bytes"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

func TestOneLongTestOfOneRowPauses(t *testing.T) {
	const slice = 1250
	table := &row.Table{Columns: []row.Column{{Name: "title", Type: row.Type{Kind: row.Text, Name: "text"}}}}
	pattern := slices.Concat([]byte("%"), bytes.Repeat([]byte("a"), 250), []byte("b%"))
	tests := []*query.Cond{query.Cond{Op: query.Like}.With(pattern)}
	r, longest, paused := Reader{PauseAt: slice}, 0, 0
	r.Pause = func() { longest, paused, r.PauseAt = max(longest, r.Work-paused), r.Work, r.Work+slice }
	if !r.Passes(table, tests, row.Row{}.Append(append(bytes.Repeat([]byte("a"), 20_000), 'b'))) {
		t.Error("the pattern did not match")
	}
	if r.Work < 100*slice || longest > 2*slice || r.Work-paused > slice {
		t.Errorf("it took %d units of work, of which %d came without a pause", r.Work, max(longest, r.Work-paused))
	}
}
