package access

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

func TestAnIndexIsNotAskedForALetterWhoseCapitalItDoesNotKnow(t *testing.T) {
	text := row.Type{Kind: row.Text, Lower: row.FoldSimple.With("\ua7cbɤ")}
	table := &row.Table{Columns: []row.Column{{Name: "word", Type: text}}}
	test := query.Cond{Op: query.ILike}.With(row.Cell("%abcɤdé\ua7cb%f"))
	if got := fmt.Sprintf("%s", alternatives(table, test, nil)); got != "[[abc dé f]]" {
		t.Errorf("the index is asked for %s", got)
	}
}
