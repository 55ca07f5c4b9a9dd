// Package trial switches on the other sides of the trade-offs about records and spare rows, to measure them.
package trial

import (
	"cmp"
	"os"
	"sync/atomic"
	"time"
)

var (
	// Records says when one is written: "" behind, "never", "leave" on disconnect alone, "before" each patch, or
	// before each patch that changes "keys".
	Records = os.Getenv("TRIAL_RECORDS")
	// Before is whether patches wait for records.
	Before = Records == "before" || Records == "keys"
	// RecordDelay stands in for the least wait between half the keys changing and their record.
	RecordDelay, _ = time.ParseDuration(cmp.Or(os.Getenv("TRIAL_RECORD_DELAY"), "5s"))
	// NoSpare leaves windows without spare rows.
	NoSpare = os.Getenv("TRIAL_NO_SPARE") != ""
	// Restore also fetches each opened view's rows by key, which is the least that restoring it from a record would do.
	Restore = os.Getenv("TRIAL_RESTORE") != ""
)

// What Restore measures, in nanoseconds and rows.
var Opening, FetchingAtOnce, FetchingLater, Fetched, Found atomic.Int64
