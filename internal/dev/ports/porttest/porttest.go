// Package porttest reserves ports for the length of a test. Any goroutine of a test may use it.
package porttest

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/ports"
)

// Addr returns a loopback address on which nothing listens, and that no other test is given.
func Addr(t testing.TB) string {
	t.Helper()
	var reserved ports.Reservation
	addrs, err := reserved.Addrs(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reserved.Release)
	return addrs[0]
}
