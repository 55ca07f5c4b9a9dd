package tally

import (
	"bytes"
	"sort"
)

// Keys is a set of the sort keys of rows. Every index ends with the primary key, so a scan mostly gives keys in order.
// Those are appended to a sorted array, which is several times faster and smaller than a map. Only the others go in a map.
type Keys struct {
	count int

	text    []byte // the keys of sorted, one after another
	sorted  []sortedKey
	removed int // how many of sorted have been removed

	// Invariant: each of the others is less than the last key of sorted, and is not among those.
	others     map[string]struct{}
	otherBytes int
}

type sortedKey struct {
	end     int // in text
	removed bool
}

func (s *Keys) at(i int) []byte {
	if i == 0 {
		return s.text[:s.sorted[0].end]
	}
	return s.text[s.sorted[i-1].end:s.sorted[i].end]
}

// isPast reports whether a key is greater than all that the set has.
func (s *Keys) isPast(key []byte) bool {
	return len(s.sorted) == 0 || bytes.Compare(key, s.at(len(s.sorted)-1)) > 0
}

// find returns a key's entry in sorted, or nil.
func (s *Keys) find(key []byte) *sortedKey {
	if i, found := sort.Find(len(s.sorted), func(i int) int { return bytes.Compare(key, s.at(i)) }); found {
		return &s.sorted[i]
	}
	return nil
}

// Has reports whether a key is in the set.
func (s *Keys) Has(key []byte) bool {
	if s.isPast(key) {
		return false
	} else if entry := s.find(key); entry != nil {
		return !entry.removed
	}
	_, has := s.others[string(key)]
	return has
}

// Set puts a key in the set or takes it out, and reports whether that changed the set.
func (s *Keys) Set(key []byte, in bool) bool {
	switch {
	case s.Has(key) == in:
		return false
	case in:
		s.add(key)
	default:
		s.remove(key)
	}
	return true
}

// add takes a key that is not in the set.
func (s *Keys) add(key []byte) {
	if s.count++; s.isPast(key) {
		s.text = append(s.text, key...)
		s.sorted = append(s.sorted, sortedKey{end: len(s.text)})
	} else if entry := s.find(key); entry != nil {
		entry.removed = false
		s.removed--
	} else {
		if s.others == nil {
			s.others = map[string]struct{}{}
		}
		s.others[string(key)] = struct{}{}
		s.otherBytes += len(key)
	}
}

// remove takes a key that is in the set.
func (s *Keys) remove(key []byte) {
	s.count--
	entry := s.find(key)
	if entry == nil {
		delete(s.others, string(key))
		s.otherBytes -= len(key)
		return
	}
	entry.removed = true
	if s.removed++; s.removed > len(s.sorted)/2+1 {
		s.compact()
	}
}

// compact drops the removed keys, but for the last, which the invariant needs.
func (s *Keys) compact() {
	var text []byte
	var sorted []sortedKey
	s.removed = 0
	for i, entry := range s.sorted {
		if entry.removed && i < len(s.sorted)-1 {
			continue
		} else if entry.removed {
			s.removed++
		}
		text = append(text, s.at(i)...)
		sorted = append(sorted, sortedKey{len(text), entry.removed})
	}
	s.text, s.sorted = text, sorted
}

// size returns about how many bytes the set takes.
func (s *Keys) size() int {
	const perSorted, perOther = 16, 40
	return len(s.text) + perSorted*len(s.sorted) + s.otherBytes + perOther*len(s.others)
}
