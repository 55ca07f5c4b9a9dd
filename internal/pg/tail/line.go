package tail

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/seal"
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

// quiet follows a Tail's last change of rows. A device that connects later has a later version, and yet has seen nothing
// more. So while only heartbeats come, the name that a line goes by also has that change: see levada.has_changes.
type quiet struct {
	change string // as it follows a line's name. Before the first change it is the first commit, or see goOn.
	fences int    // since then
}

// quietFences spares a busy app's sockets two messages for each heartbeat, since they are told each name.
const quietFences = 2

// goOn takes over the last change of an earlier Tail, which has delivered a commit that this one does not start after.
func (q *quiet) goOn(earlier seal.Delivery, generation string, timeline int32) {
	switch own, ok := strings.CutPrefix(earlier.Line, fmt.Sprintf("%s.%d.", generation, timeline)); {
	case !ok:
	case strings.Contains(own, "."):
		q.change, q.fences = own[strings.Index(own, "."):], quietFences
	default:
		q.change, q.fences = fmt.Sprintf(".%s.%x", own, earlier.Version), quietFences
	}
}

// pass takes the commits that one fence has let pass.
func (q *quiet) pass(l line, commits []decodedCommit) {
	q.fences++
	for i, c := range slices.Backward(commits) {
		if c.changes || i == 0 && q.change == "" {
			q.change, q.fences = fmt.Sprintf("%s.%x", l.name[strings.LastIndex(l.name, "."):], c.version), 0
			return
		}
	}
}

func (q *quiet) name(l line) string {
	if q.fences < quietFences {
		return l.name
	}
	return l.name + q.change
}
