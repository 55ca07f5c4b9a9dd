package run

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestBranchesTellApartKeysWithLongTextsInFront(t *testing.T) {
	f := fences{ends: []uint64{0, 0}}
	for _, start := range []string{"auth0|", "urn:oid:2.16.840.1.113883/patient/", strings.Repeat("z", 2*mostSkipped)} {
		for i := range 3000 {
			f.text = fmt.Appendf(f.text, "%s%05d", start, 2*i)
			f.ends = append(f.ends, uint64(len(f.text)))
		}
	}
	const top, withinReach = 3, 6000
	tied := 0
	for leaf := 1; leaf < len(f.ends)-1; leaf++ {
		fence := f.fence(leaf)
		for want, key := range map[int][]byte{leaf: fence, leaf - 1: justBefore(fence)} {
			at := 0
			for level := top; level >= 0; level-- {
				h := f.headsOf(at, level)
				if level == 0 && leaf < withinReach && want != leaf && slices.Contains(h[1:], h.of(key)) {
					tied++
				}
				at = f.descend(&h, at, level, key)
			}
			if at != want {
				t.Fatalf("%q is sought in leaf %d, not %d", key, at, want)
			}
		}
	}
	if tied > 3*fanOut {
		t.Errorf("%d searches had to read fences, and only those where a start changes should", tied)
	}
}

func justBefore(fence []byte) []byte {
	key := bytes.Clone(fence)
	key[len(key)-1]--
	return key
}
