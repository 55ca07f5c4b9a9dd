package protocol

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// After a cut, a client describes the rows that it has in bundles, since a short row would cost nearly as much to describe as
// to send. A bundle ends at a row that its own bytes choose, and every node sends rows in the same order. So the next node finds
// the same bundles, and a row that has changed spoils only its own.
const (
	bundleBytes = 512 // about so many bytes make a bundle,
	bundleRows  = 16  // or about so many rows
)

// Bundles yields the items in bundles.
func (s Items) Bundles() iter.Seq[Items] {
	return func(yield func(Items) bool) {
		start, end := 0, 0
		for item := range s.Each() {
			if end += len(item); end == len(s) || int(Hash(0, item)%bundleBytes) < max(len(item), bundleBytes/bundleRows) {
				if !yield(s[start:end:end]) {
					return
				}
				start = end
			}
		}
	}
}

// AppendSorted adds the items to dst, by their tables and then by their bytes.
func (s Items) AppendSorted(dst Items) Items {
	type place struct {
		lead             uint64 // orders most items without reading them
		start, data, end uint32
	}
	count, _ := s.Count()
	places := make([]place, 0, count)
	for at := 0; len(places) < count; {
		table, data, end := s.itemAt(at)
		var lead [8]byte
		binary.BigEndian.PutUint16(lead[:], uint16(min(table, 1<<16-1)))
		copy(lead[2:], s[data:end])
		places, at = append(places, place{binary.BigEndian.Uint64(lead[:]), uint32(at), uint32(data), uint32(end)}), end
	}
	slices.SortFunc(places, func(a, b place) int {
		if a.lead != b.lead {
			return cmp.Compare(a.lead, b.lead)
		}
		return cmp.Or(bytes.Compare(s[a.data:a.end], s[b.data:b.end]), bytes.Compare(s[a.start:a.data], s[b.start:b.data]))
	})
	for _, p := range places {
		dst = append(dst, s[p.start:p.end]...)
	}
	return dst
}
