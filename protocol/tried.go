package protocol

import (
	"slices"
	"strconv"
	"strings"
)

// Tried has, by run, the first and the last number of each range of origins that Postgres has settled, and does not hold.
// A held write with such an origin may be saved: a copy of its device has retried it, or a restore has been undone.
type Tried map[string][][2]uint64

// Has takes an origin.
func (t Tried) Has(origin string) bool {
	run, digits, _ := strings.Cut(origin, ".")
	number, _ := strconv.ParseUint(digits, 10, 64) // no range has 0
	return slices.ContainsFunc(t[run], func(r [2]uint64) bool { return r[0] <= number && number <= r[1] })
}
