package protocol

import (
	"bytes"
	"slices"
	"testing"
)

func sortedItems(s Items) []Items {
	return slices.SortedFunc(s.Each(), func(a, b Items) int { return bytes.Compare(a, b) })
}

func TestRowsThatWaitedThroughACutMakeTheSamePatch(t *testing.T) {
	var puts Items
	for i, size := range []int{10, 100_000, 20, longestUnsliced, 300} {
		puts = puts.Append(uint32(i), bytes.Repeat([]byte{byte(i)}, size))
	}
	sliced, _ := puts.Sliced()
	var w Waiting
	if patch, err := w.Add(AppendRows(nil, sliced.Append(1, []byte("has changed since")), 0, false)); patch != nil || err != nil {
		t.Fatal(patch, err)
	}
	const salt = Salt(7)
	index, _ := w.Offer(salt).Index()
	places := NewBitmap(index.Len())
	for item := range sliced.Each() {
		place, found := index.Find(salt.OfItem(item))
		if !found || len(item) > longestUnsliced {
			t.Fatalf("an item of %d bytes is found: %v", len(item), found)
		}
		places.Set(place)
	}
	_, _ = w.Add(AppendTake(nil, places, true))
	frame, err := w.Add(new(Patch).Append(nil))
	var p Patch
	if err != nil || p.Decode(frame) != nil || !slices.EqualFunc(sortedItems(p.Puts), sortedItems(puts), slices.Equal) {
		t.Fatalf("the patch has %d puts: %v", p.PutCount, err)
	}
	if index, _ = w.Offer(salt).Index(); index.Len() != 1 {
		t.Errorf("the next hello describes %d rows, and only one has not been taken", index.Len())
	}
}

func TestMalformedRowsAndTakesAreRefused(t *testing.T) {
	patch := new(Patch).Append(nil)
	slice := Items(nil).Append(sliceTable, append(make([]byte, sliceHeadBytes), 1, 100))
	for name, frames := range map[string][][]byte{
		"rows that are cut short":     {AppendRows(nil, Items{1, 9, 0}, 0, false)},
		"a row that has not come":     {AppendTake(nil, Bitmap{1}, false), patch},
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
