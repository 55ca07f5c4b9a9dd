package store

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestAChangeAltersOnlyTheColumnsThatDiffer(t *testing.T) {
	const width = 70
	rowWith := func(column int, cell row.Cell) (r Stored) {
		for i := range width {
			r.Row = r.Row.Append(map[bool]row.Cell{true: cell}[i == column])
		}
		return r
	}
	for altered := range width {
		c := &Change{Old: rowWith(altered, nil), New: rowWith(altered, row.Cell{})}
		for asked := range width {
			other := (asked + 3) % width
			if got := c.Alters(Columns{}.With(other, asked)); got != (asked == altered || other == altered) {
				t.Errorf("with column %d altered, Alters of %d and %d is %v", altered, asked, other, got)
			}
		}
	}
	if c := (&Change{New: rowWith(0, nil)}); !c.Alters(Columns{}) {
		t.Error("an insert alters nothing")
	}
}
