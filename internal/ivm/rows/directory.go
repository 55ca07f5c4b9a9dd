package rows

import (
	"math/bits"
	"slices"
)

// Directory numbers the rows of a set from 1, in the order of AppendRows. For one who looks for most of a set's rows, it is
// several times quicker than Has, whose branches the processor cannot foresee. The zero Directory is to be Reset.
type Directory struct {
	rows  []Row    // after a zero Row
	first []uint32 // by the top bits of a key: the number of the first row that has them, or 0
	shift int
}

// Reset gives the directory a set, in the memory that it had.
func (d *Directory) Reset(s Set) {
	width := bits.Len(uint(s.Len())) + 2
	d.rows, d.shift = s.AppendRows(append(d.rows[:0], Row{})), 32-width
	d.first = slices.Grow(d.first[:0], 1<<width)[:1<<width]
	clear(d.first)
	for number := len(d.rows) - 1; number > 0; number-- {
		d.first[d.rows[number].Key>>d.shift] = uint32(number)
	}
}

// Len returns the number of the last row.
func (d *Directory) Len() int { return len(d.rows) - 1 }

// Find returns the set's version of the row with a key, and its number. Both are zero if there is none.
func (d *Directory) Find(key Key) (int, Row) {
	for i := int(d.first[key>>d.shift]); 0 < i && i < len(d.rows) && d.rows[i].Key <= key; i++ {
		if d.rows[i].Key == key {
			return i, d.rows[i]
		}
	}
	return 0, Row{}
}
