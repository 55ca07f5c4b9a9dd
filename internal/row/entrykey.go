package row

import (
	"bytes"
	"crypto/sha256"
)

// CutKeyLen is how much of a row's sort key an index other than the primary one stores. A whole key can take many megabytes.
// Postgres itself can index only values that compress to less than this.
const CutKeyLen = 4 << 10

// AppendEntryKey adds to dst the key under which the index stores a row. That is its sort key, unless the key is cut and
// followed by a digest of the primary key. Entries that were cut to the same bytes are adjacent, but in no useful order.
func (x *Index) AppendEntryKey(dst []byte, r Row) []byte {
	if x.Number == 0 {
		return x.AppendSortKey(dst, r)
	}
	start := len(dst)
	if dst = x.Table.AppendKeyStart(dst, x.Order, r, CutKeyLen); !x.Cuts(dst[start:]) {
		return dst
	}
	digest := sha256.Sum256(x.Table.AppendKey(nil, r))
	return append(append(dst, tagValue), digest[:]...)
}

// LongestCutKey is the length of an entry's key that was cut.
const LongestCutKey = CutKeyLen + 1 + sha256.Size

// Cuts reports whether a sort key is too long for the index, or an entry's key was.
func (x *Index) Cuts(key []byte) bool { return x.Number != 0 && len(key) >= CutKeyLen }

// EntryRange returns a range that has the entry of every row whose sort key is in [low, high). Any further entry in it is cut.
func (x *Index) EntryRange(low, high []byte) (from, to []byte) {
	if x.Cuts(low) {
		low = low[:CutKeyLen]
	}
	if x.Cuts(high) {
		high = append(high[:CutKeyLen:CutKeyLen], 0xff)
	}
	return low, high
}

// Compare orders two rows as their sort keys do.
func (x *Index) Compare(a, b Row) (order int) {
	for _, s := range x.Order {
		if a, b := x.Table.Cell(a, s.Column), x.Table.Cell(b, s.Column); s.Path == "" {
			order = s.Compare(x.Table, a, b)
		} else {
			order = bytes.Compare(s.AppendKey(nil, x.Table, a), s.AppendKey(nil, x.Table, b))
		}
		if order != 0 {
			break
		}
	}
	return order
}
