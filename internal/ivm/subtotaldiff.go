package ivm

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/ivm/tally"
)

// subtotalDiff is how one feed of subtotals has changed. It is found once, for all the sums that add those up. A commit may change
// thousands of subtotals, of which each of a thousand users may read only a few.
type subtotalDiff struct {
	feed          int
	before, after rows.Set
	gained        []subtotalChange
	changed       []subtotalChange // or gone; sorted by their prints
}

// subtotalChange is two versions of one subtotal, of which either may be zero.
type subtotalChange struct {
	old, new rows.Row
	print    uint16
}

func (d *subtotalDiff) add(c subtotalChange) {
	if c.old.IsZero() {
		d.gained = append(d.gained, c)
	} else {
		d.changed = append(d.changed, c)
	}
}

func (d *subtotalDiff) sort() {
	slices.SortStableFunc(d.changed, func(a, b subtotalChange) int { return cmp.Compare(a.print, b.print) })
}

// takeSteps takes in those of the pass's diffs that follow each other from the view's feed on, and returns where they have led.
func (k *counter) takeSteps(t *tally.Total) rows.Set {
	reached := k.stage.feeds[k.node.Query.Feed]
	for _, step := range k.stage.in.Steps {
		for i := range step.diffs {
			if d := &step.diffs[i]; d.feed == k.node.Query.Feed && d.before == reached {
				k.takeDiff(t, d)
				reached = d.after
			}
		}
	}
	return reached
}

// takeDiff walks the changes and the user's filter side by side. So it reads only the subtotals that the user may read, and new ones.
func (k *counter) takeDiff(t *tally.Total, d *subtotalDiff) {
	may := &k.totals.admitted
	for changed, next := d.changed, 0; len(changed) > 0; {
		if !may.overflowed {
			skipped, _ := slices.BinarySearch(may.prints[next:], changed[0].print)
			if next += skipped; next == len(may.prints) {
				break
			} else if wanted := may.prints[next]; wanted != changed[0].print {
				skipped, _ = slices.BinarySearchFunc(changed, wanted, func(c subtotalChange, print uint16) int { return cmp.Compare(c.print, print) })
				changed = changed[skipped:]
				k.passOver()
				continue
			}
		}
		k.takeSubtotal(t, changed[0]) // which adds no print
		changed = changed[1:]
	}
	for _, c := range d.gained {
		k.takeSubtotal(t, c)
	}
}
