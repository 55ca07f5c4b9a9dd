package mapped

import "testing"

func TestBuffersShrinkWithMemoryOnlyBelowTwoGibibytes(t *testing.T) {
	for memory, want := range map[int64]int{0: 64 << 20, 64 << 30: 64 << 20, 2 << 30: 64 << 20, 512 << 20: 16 << 20, 1 << 20: 4 << 20} {
		if got := fit(64<<20, memory); got != want {
			t.Errorf("with %d MiB, 64 MiB become %d", memory>>20, got>>20)
		}
	}
}
