package replica

// Stretch is a part of an answer that begins At an index. If its Count is 0, it is one row that an earlier answer lacks.
// Otherwise it is so many rows of that answer, From an index on.
type Stretch struct{ At, From, Count int }

// Stretches describes an answer by an earlier one to the same query. It may take a row for new that is not, but none for old.
func Stretches(before, rows []Row) (all []Stretch) {
	const nearby = 8         // so far it looks ahead, which covers a few changes without a map of a long list
	var places map[*byte]int // a row that has not changed has the very same bytes
	next, searches := 0, 0
	find := func(r *Row) int {
		for i := next; i < min(next+nearby, len(before)); i++ {
			if before[i].identity() == r.identity() {
				return i
			}
		}
		if searches++; searches <= nearby {
			for i := range before {
				if before[i].identity() == r.identity() {
					return i
				}
			}
			return -1
		}
		if places == nil {
			places = make(map[*byte]int, len(before))
			for i := range before {
				places[before[i].identity()] = i
			}
		}
		if i, found := places[r.identity()]; found {
			return i
		}
		return -1
	}
	for at := range rows {
		from, last := find(&rows[at]), len(all)-1
		switch {
		case from < 0 || before[from].query.Table != rows[at].query.Table || !Equal(before[from:from+1], rows[at:at+1]):
			all = append(all, Stretch{At: at})
		case last >= 0 && all[last].Count > 0 && all[last].From+all[last].Count == from:
			all[last].Count++
		default:
			all = append(all, Stretch{at, from, 1})
		}
		if from >= 0 {
			next = from + 1
		}
	}
	return all
}

func (r *Row) identity() *byte { return &r.data[0] }
