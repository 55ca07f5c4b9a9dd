package replica

import "github.com/levada-sync/levada/internal/row"

// Stretch is a part of an answer that begins At an index. If its Count is 0, it is one row that an earlier answer lacks.
// Otherwise it is so many rows of that answer, From an index on.
type Stretch struct{ At, From, Count int }

// Stretches describes an answer by an earlier one to the same query. It may take a row for new that is not, but none for old.
func Stretches(before, rows []Row) (all []Stretch) {
	earlier, same := finder{rows: before}, comparison{}
	for at := range rows {
		from, last := earlier.find(rows[at].data), len(all)-1
		switch {
		case from < 0 || before[from].query.Table != rows[at].query.Table || !same.equal(before[from:from+1], rows[at:at+1]):
			all = append(all, Stretch{At: at})
		case last >= 0 && all[last].Count > 0 && all[last].From+all[last].Count == from:
			all[last].Count++
		default:
			all = append(all, Stretch{at, from, 1})
		}
	}
	return all
}

// finder looks up rows in an earlier answer. One that has not changed has the very same bytes, and mostly follows the last one found.
type finder struct {
	rows           []Row
	next, searches int
	places         map[*byte]int
}

// find returns an index, or -1.
func (f *finder) find(data row.Row) int {
	const few = 8 // so far it looks ahead, and so often it searches, before it makes a map of what may be a long list
	search := func(from, to int) int {
		for i := from; i < to; i++ {
			if &f.rows[i].data[0] == &data[0] {
				return i
			}
		}
		return -1
	}
	at := search(f.next, min(f.next+few, len(f.rows)))
	if at < 0 && f.searches < few {
		at, f.searches = search(0, len(f.rows)), f.searches+1
	} else if at < 0 {
		if f.places == nil {
			f.places = make(map[*byte]int, len(f.rows))
			for i := range f.rows {
				f.places[&f.rows[i].data[0]] = i + 1
			}
		}
		at = f.places[&data[0]] - 1
	}
	if at >= 0 {
		f.next = at + 1
	}
	return at
}
