package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
)

// A long row travels ahead in slices, so that it neither holds up a link nor is lost whole with its socket. A slice is an item
// of a table that no schema has. It starts with the name of its row and its own number, by which slices sort into their rows.
const (
	sliceTable      = math.MaxUint32
	sliceNameBytes  = 16
	sliceHeadBytes  = sliceNameBytes + 4
	sliceBytes      = 16 << 10
	longestUnsliced = 40 << 10
)

// Sliced returns the rows with the long ones in slices, and whether there were any.
func (s Items) Sliced() (sliced Items, some bool) {
	at, slice := 0, []byte(nil)
	for item := range s.Each() {
		switch at += len(item); {
		case len(item) > longestUnsliced:
			if !some {
				sliced, some = append(make(Items, 0, len(s)+len(s)/256), s[:at-len(item)]...), true
			}
			name, number := sha256.Sum256(item), uint32(0)
			for part := range slices.Chunk(item, sliceBytes) {
				slice = append(binary.BigEndian.AppendUint32(append(slice[:0], name[:sliceNameBytes]...), number), part...)
				sliced, number = sliced.Append(sliceTable, slice), number+1
			}
		case some:
			sliced = append(sliced, item...)
		}
	}
	if !some {
		return s, false
	}
	return sliced, true
}

// appendJoined adds rows, each a whole item, and puts together those that are slices.
func (s Items) appendJoined(rows []Items) Items {
	var parts [][]byte
	for _, item := range rows {
		if table, start, end := item.itemAt(0); table == sliceTable && end-start > sliceHeadBytes {
			parts = append(parts, item[start:end])
		} else {
			s = append(s, item...)
		}
	}
	slices.SortFunc(parts, func(a, b []byte) int { return bytes.Compare(a[:sliceHeadBytes], b[:sliceHeadBytes]) })
	for _, part := range parts {
		s = append(s, part[sliceHeadBytes:]...)
	}
	return s
}
