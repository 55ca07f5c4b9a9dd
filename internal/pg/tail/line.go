package tail

import (
	"fmt"
	"time"

	"github.com/levada-sync/levada/internal/pg"
)

const (
	// lineAge is for how long one line carries changes of rows. Each line leaves a row in levada.fence for good.
	lineAge = time.Minute
	// clockStep is by how much the wall clock may part from the monotonic one before it counts as having been set.
	clockStep = time.Second
)

// line names a stretch of the commits that one Tail delivers, as "GENERATION.TIMELINE.RANDOM".
//
// No two histories of Postgres may extend one line with different rows. A new Tail draws a new line, so that leaves a machine
// which is put back with its memory, and with a running Tail. Its clock then shows that time has passed, and the line ends.
type line struct {
	name  string
	drawn time.Time
	idle  bool   // it carries no change of rows, so any history may extend it, for any time
	upto  uint64 // its row in levada.fence, or 0
}

func drawLine(generation string, timeline int32, idle bool, now time.Time) line {
	return line{name: fmt.Sprintf("%s.%d.%s", generation, timeline, pg.NewID()[:13]), drawn: now, idle: idle}
}

// carries reports whether the line may go on with some commits.
func (l line) carries(changes bool, now time.Time) bool {
	if l.name == "" || l.idle {
		return l.idle && !changes
	}
	return isYoung(now.Sub(l.drawn), now.Round(0).Sub(l.drawn.Round(0)))
}

// isYoung takes a line's age by both clocks, since a restored machine has its monotonic one back and may set only the other.
func isYoung(monotonic, wall time.Duration) bool {
	return monotonic < lineAge && (wall-monotonic).Abs() < clockStep
}
