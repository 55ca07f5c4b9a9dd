package core

import (
	"fmt"
	"strconv"
	"time"
)

// runName names a run of the app, so that Postgres knows its writes again if they come from a backup. Nothing depends on the
// order of names. The time only keeps apart runs whose random numbers were seeded alike, and the prefix tells the ledger that
// this is not among the runs that it once forgot.
func runName(random uint64, now time.Time) string {
	return fmt.Sprintf("zz_%013s", strconv.FormatUint(random+uint64(now.UnixMicro()), 36))
}
