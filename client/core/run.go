package core

import (
	"fmt"
	"strconv"
	"time"
)

// renameAfter is how far a run's name may be from the present. Each name takes one of its user's rows in Postgres.
const renameAfter = 24 * time.Hour

// run names this run of the app. Postgres forgets the least names first, and then refuses all below them, so a name goes by
// the nodes' time and not by the device's. No name can make a write run twice: a write keeps the one that it was stored with.
type run struct {
	clock   nodeClock
	namedAt int64 // in milliseconds; 0 before the first write
}

// nodeClock is what the last welcome said of the time, in milliseconds. It is zero before the first.
type nodeClock struct {
	Heard int64 `json:"heard"`
	Ahead int64 `json:"ahead"` // of the device's clock
}

// earliest is the least that the nodes' time can be. The device's clock may still be wrong by as much as it was, or may
// have been put right, or reset.
func (c nodeClock) earliest(now time.Time) int64 {
	raw, corrected := now.UnixMilli(), now.UnixMilli()+c.Ahead
	if least := min(raw, corrected); least >= c.Heard {
		return least
	}
	return max(raw, corrected, c.Heard)
}

func (r *run) hear(nodeMS int64, now time.Time) {
	if nodeMS > 0 {
		r.clock = nodeClock{Heard: nodeMS, Ahead: nodeMS - now.UnixMilli()}
	}
}

// name is eight digits of the time and eight at random, in base 36.
func (r *run) name(now time.Time, random uint64) string {
	at := r.clock.earliest(now)
	if r.namedAt == 0 || max(at-r.namedAt, r.namedAt-at) > renameAfter.Milliseconds() {
		r.namedAt = at
	}
	const eightDigits = 36 * 36 * 36 * 36 * 36 * 36 * 36 * 36
	return fmt.Sprintf("%08s%08s",
		strconv.FormatUint(min(uint64(r.namedAt), eightDigits-1), 36), strconv.FormatUint(random%eightDigits, 36))
}
