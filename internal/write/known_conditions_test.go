//go:build knownbugs

package write

import "testing"

func TestANamelessChainOutlastsARestart(t *testing.T) {
	j := newJobs(t, tidyJobs)
	offline := j.now()
	j.try(j.nameless("zz_a.1", offline, report, `"rev": 1`), "saved")
	j.try(j.nameless("zz_b.1", offline, `"report": "y"`, `"rev": 1`), "saved")
}
