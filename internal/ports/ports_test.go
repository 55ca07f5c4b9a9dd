package ports

import "testing"

// Among so many random draws, about 24 would be repeats.
func TestClustersNeverShareAPort(t *testing.T) {
	taken := map[int]bool{}
	for range 1000 {
		var r Reservation
		defer r.Release()
		port, err := r.Port()
		if err != nil || taken[port] {
			t.Fatalf("got port %d after %d others: %v", port, len(taken), err)
		}
		taken[port] = true
	}
}
