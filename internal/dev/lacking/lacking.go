// Package lacking ends a test that this machine cannot run. Any goroutine that may end a test may use it.
package lacking

import (
	"os"
	"testing"
)

// Skip skips the test for want of something. With CI=true it fails, since a pass would vouch for what was not tested.
func Skip(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("this test cannot run: "+format, args...)
	}
	t.Skipf("NOT TESTED: "+format, args...)
}
