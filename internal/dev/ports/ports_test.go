package ports

import (
	"net"
	"testing"
)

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

func TestPortsLieOutsideTheKernelsRange(t *testing.T) {
	for kernels, want := range map[string][2]int{
		"32768\t60999\n": {11_000, 32_000},
		"16384\t32767\n": {11_000, 16_384},
		"1024\t40000\n":  {40_001, 65_536},
		"1024\t65535\n":  {11_000, 32_000},
		"":               {11_000, 32_000},
	} {
		if from, to := outside(kernels); [2]int{from, to} != want {
			t.Errorf("beside %q, they are drawn from %d to %d", kernels, from, to)
		}
	}
}

func TestAPortThatAStrangerListensOnIsPassedOver(t *testing.T) {
	stranger, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	if bindable(stranger.Addr().(*net.TCPAddr).Port) {
		t.Error("it seems free")
	}
}
