package extsort

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// The keys share long starts, end in zeroes, and are the starts of one another, all of which their heads cannot tell.
func TestRangesGiveEveryPairOnceAndInOrder(t *testing.T) {
	for seed := range uint64(20) {
		random, sorter := rand.New(rand.NewPCG(seed, 0)), New(t.TempDir())
		var batch Batch
		var want, got [][]byte
		for range 1 << (seed % 15) {
			key := bytes.Repeat([]byte{0xff}, []int{0, 7, 16, 300}[random.IntN(4)])
			for range 1 + random.IntN(12) {
				key = append(key, []byte{0, 0, 0xff, byte(random.Int())}[random.IntN(4)])
			}
			batch.Add(key, key[len(key)/2:])
			if want = append(want, key); random.IntN(2000) == 0 {
				must(t, sorter.Spill(&batch))
			}
		}
		must(t, sorter.Spill(&batch))
		for _, r := range sorter.Ranges(1 + random.IntN(9)) {
			must(t, sorter.MergeRange(r, func(key, value []byte) error {
				if got = append(got, bytes.Clone(key)); !bytes.Equal(value, key[len(key)/2:]) {
					t.Fatalf("seed %d: the key %x has the value %x", seed, key, value)
				}
				return nil
			}))
		}
		sorter.Close()
		if slices.SortFunc(want, bytes.Compare); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("seed %d: %d of %d pairs came, or not in order", seed, len(got), len(want))
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
