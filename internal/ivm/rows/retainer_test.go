package rows

import (
	"fmt"
	"strings"
	"testing"
)

type counted struct{ releases int }

func (c *counted) Release() { c.releases++ }

func TestARetainerEndsEachOfItsReferencesOnce(t *testing.T) {
	table := newTable(t, Hasher{})
	shared, given, other := setOf(table, 2), setOf(table, 3), new(counted)
	defer shared.Release()
	var r Retainer
	r.Retain(shared, Set{}, shared)
	r.TakeOver(given)
	r.TakeOverOther(other)
	if got := shared.refs().Load(); got != 3 {
		t.Errorf("the shared set has %d references", got)
	}
	r.Release()
	r.Release()
	if got := fmt.Sprint(shared.refs().Load(), given.refs().Load(), other.releases); got != "1 0 1" {
		t.Errorf("the sets' references and the other's releases are %s", got)
	}
}

// The late names here are those of a set and a row that were freed, with the blocks that their successors have.
func TestALateUseOfABlockThatIsAnothersPanicsInAnyBuild(t *testing.T) {
	table := newTable(t, Hasher{})
	lateSet, set := setOf(table, 2), setOf(table, 2)
	lateRow, row := table.Tuple(nil, []byte("old")), table.Tuple(nil, []byte("new"))
	lateSet.Release()
	table.release(lateRow)
	defer set.Release()
	defer table.release(row)
	lateSet.block, lateRow.block = set.block, row.block

	for name, use := range map[string]func(){
		"retaining a set": func() { lateSet.Retain() },
		"releasing a set": lateSet.Release,
		"retaining a row": func() { lateRow.Retain() },
		"releasing a row": func() { table.release(lateRow) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, "retained or released after") {
					t.Errorf("the panic is %q", got)
				}
			}()
			use()
		})
	}
}
