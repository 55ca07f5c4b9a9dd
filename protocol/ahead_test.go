package protocol

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func sortedItems(s Items) []Items {
	return slices.SortedFunc(s.Each(), func(a, b Items) int { return bytes.Compare(a, b) })
}

func TestRowsThatWaitedThroughACutMakeTheSamePatch(t *testing.T) {
	var puts Items
	for i, size := range []int{10, 100_000, 20, longestUnsliced, 300, bundleBytes} {
		puts = puts.Append(uint32(i), bytes.Repeat([]byte{byte(i)}, size))
	}
	sliced, _ := puts.Sliced()
	var w Waiting
	if patch, err := w.Add(AppendRows(nil, sliced.Append(1, []byte("has changed since")), 0, false)); patch != nil || err != nil {
		t.Fatal(patch, err)
	}
	const salt = Salt(7)
	index, _ := w.Offer(salt).Index()
	reused, count := NewBitmap(index.Len()), 0
	for bundle := range sliced.Bundles() {
		place, found := index.Find(salt.OfBundle(bundle))
		if !found || len(bundle) > 2*longestUnsliced {
			t.Fatalf("a bundle of %d bytes is found: %v", len(bundle), found)
		}
		reused.Set(place)
		count += len(slices.Collect(bundle.Each()))
	}
	places := NewBitmap(count)
	for place := range count {
		places.Set(place)
	}
	_, _ = w.Add(AppendReuse(nil, reused))
	_, _ = w.Add(AppendTake(nil, places, true))
	frame, err := w.Add(new(Patch).Append(nil))
	var p Patch
	if err != nil || p.Decode(frame) != nil || !slices.EqualFunc(sortedItems(p.Puts), sortedItems(puts), slices.Equal) {
		t.Fatalf("the patch has %d puts: %v", p.PutCount, err)
	}
	if index, _ = w.Offer(salt).Index(); index.Len() != 1 {
		t.Errorf("the next hello describes %d bundles, and only one has not been taken", index.Len())
	}
}

func TestAChangedRowSpoilsOnlyItsBundleInWhateverOrderRowsAre(t *testing.T) {
	const count, changed = 20_000, 100
	bundlesOf := func(seed uint64, changes int) map[string]bool {
		var rows Items
		for _, id := range rand.New(rand.NewPCG(seed, 0)).Perm(count) {
			rows = rows.Append(uint32(1+id%2), fmt.Appendf(nil, "%08d %t", id, id%(count/changed) == 0 && changes > 0))
		}
		set := map[string]bool{}
		for bundle := range rows.AppendSorted(nil).Bundles() {
			set[string(bundle)] = true
		}
		return set
	}
	before, spoiled := bundlesOf(1, 0), 0
	for bundle := range bundlesOf(2, changed) {
		if !before[bundle] {
			spoiled++
		}
	}
	if len(before) > count/(bundleRows-2) || spoiled > 2*changed {
		t.Errorf("there are %d bundles, of which %d are spoiled", len(before), spoiled)
	}
}

func TestMalformedRowsAndTakesAreRefused(t *testing.T) {
	patch := new(Patch).Append(nil)
	slice := Items(nil).Append(sliceTable, append(make([]byte, sliceHeadBytes), 1, 100))
	for name, frames := range map[string][][]byte{
		"rows that are cut short":     {AppendRows(nil, Items{1, 9, 0}, 0, false)},
		"a row that has not come":     {AppendTake(nil, Bitmap{1}, false), patch},
		"an undescribed bundle":       {AppendReuse(nil, Bitmap{1})},
		"a row that a patch has left": {AppendRows(nil, Items{1, 1, 0}, 0, false), patch, AppendTake(nil, Bitmap{1}, false), patch},
		"half of a long row":          {AppendRows(nil, slice, 0, false), AppendTake(nil, Bitmap{1}, false), patch},
	} {
		var w Waiting
		var err error
		for _, frame := range frames {
			_, err = w.Add(frame)
		}
		if err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}
