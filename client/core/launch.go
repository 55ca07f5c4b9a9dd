package core

import (
	"fmt"
	"strconv"
	"time"
)

// launchName names a launch of the app, so that Postgres knows its writes again if they come from a backup. Nothing depends on the
// order of names. The time only keeps apart launches whose random numbers were seeded alike, and the prefix tells the ledger that
// this is not among the launches that it once forgot.
func launchName(random uint64, now time.Time) string {
	return fmt.Sprintf("zz_%013s", strconv.FormatUint(random+uint64(now.UnixMicro()), 36))
}
