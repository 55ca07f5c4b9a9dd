package tail

import (
	"fmt"
	"slices"
	"strconv"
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
	// repeated is the version of an earlier Tail's last change, if Postgres has that very commit. The changes up to it
	// are only decoded again, and a standby may have their first line and not this one.
	repeated uint64
}

// quietFences spares a busy app's sockets two messages for each heartbeat, since they are told each name.
const quietFences = 2

// goOn takes over the last change of an earlier Tail, which has delivered a commit that this one does not start after.
// Has says that Postgres has that change.
func (q *quiet) goOn(earlier seal.Delivery, has bool, generation string, timeline int32) {
	own, ok := strings.CutPrefix(earlier.Line, fmt.Sprintf("%s.%d.", generation, timeline))
	if !ok {
		return
	}
	q.change, q.fences = fmt.Sprintf(".%s.%x", own, earlier.Version), quietFences
	if strings.Contains(own, ".") {
		q.change = own[strings.Index(own, "."):]
	}
	if version, err := strconv.ParseUint(q.change[strings.LastIndex(q.change, ".")+1:], 16, 64); has && err == nil {
		q.repeated = version
	}
}

// pass takes the commits that one fence has let pass.
func (q *quiet) pass(l line, commits []decodedCommit) {
	q.fences++
	for i, c := range slices.Backward(commits) {
		if c.changes && c.version > q.repeated || i == 0 && q.change == "" {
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
