//go:build knownbugs

package write

import "testing"

func TestANamelessChainOutlastsARestart(t *testing.T) {
	j := newJobs(t, tidyJobs)
	offline := j.now()
	j.try(j.nameless("zz_a.1", offline, report, `"rev": 1`), "saved")
	j.try(j.nameless("zz_b.1", offline, `"report": "y"`, `"rev": 1`), "saved")
}

// The app raises the version itself. Its tick was made on a snapshot, and its form shows that tick on the device's older row.
func TestAFormOnAnOlderRowFailsUnderATickThatWasMadeOnALaterOne(t *testing.T) {
	j := newJobs(t, "UPDATE job SET report = 'theirs', rev = 2")
	j.try(j.edit("a.1", `"status": "done", "rev": 3`, `"rev": 2`), "saved")
	j.try(over(j.edit("a.2", report+`, "rev": 4`, `"rev": 3`, "a.1"), "rev", "1"), "changed")
}
