package check

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/lab/check/capture"
)

// Several writes can share a commit. Each is then judged by the states between that commit's changes, as if it had its own.

// span says when a write can have begun and ended: a state is named by how many of the commit's changes it has.
type span struct{ earliestBegin, latestBegin, latestEnd int }

// mayBeIdle reports whether the effect changes nothing if its row is as it would leave it.
func (e *effect) mayBeIdle() bool {
	return e.verb == "delete" || e.verb != "insert" && len(e.values) == 0
}

// place fits each client's writes to a shared commit's changes, in their order. It also returns the effects that find no room.
func (e *effects) place(tx *capture.Transaction) (spans map[*write]span, unplaced []*effect) {
	if e.applied[tx.End] < 2 {
		return nil, nil
	}
	writes := slices.SortedFunc(slices.Values(e.byCommit[tx.End]), func(a, b *write) int { return cmp.Compare(a.number, b.number) })
	spans = map[*write]span{}
	reached, left := map[string]int{}, map[string]int{} // by client, how many changes its writes take at either end
	for _, w := range writes {
		from := reached[w.client]
		spans[w] = span{earliestBegin: from}
		for _, planned := range e.mustShow(w) {
			if at := e.showing(tx, planned, from, len(tx.Changes)); len(at) > 0 {
				reached[w.client] = max(reached[w.client], at[0]+1)
			} else {
				unplaced = append(unplaced, planned)
			}
		}
	}
	for _, w := range slices.Backward(writes) {
		s := spans[w]
		s.latestEnd = len(tx.Changes) - left[w.client]
		s.latestBegin = s.latestEnd
		for _, planned := range e.mustShow(w) {
			if at := e.showing(tx, planned, 0, s.latestEnd); len(at) > 0 {
				s.latestBegin = min(s.latestBegin, at[len(at)-1])
			}
		}
		left[w.client] = len(tx.Changes) - s.latestBegin
		for _, planned := range e.ofWrite[w] { // anybody may delete an absent row, so its own change must not clear a delete
			if at := e.showing(tx, planned, s.earliestBegin, s.latestEnd); len(at) > 0 && e.deletesAlone(tx, planned) {
				s.latestBegin = min(s.latestBegin, at[len(at)-1])
			}
		}
		spans[w] = s
	}
	return spans, unplaced
}

// deletesAlone reports whether an effect is a delete, and no write that can be before it in its commit is known to have the same.
func (e *effects) deletesAlone(tx *capture.Transaction, planned *effect) bool {
	return planned.verb == "delete" && !slices.ContainsFunc(e.byRow[nameRow(planned.table, planned.key)], func(other *effect) bool {
		return other.verb == "delete" && other.write.version == tx.End &&
			(other.write.client != planned.write.client || other.write.number < planned.write.number)
	})
}

// mustShow returns those of a write's effects that need a change.
func (e *effects) mustShow(w *write) (needed []*effect) {
	for i, planned := range e.ofWrite[w] {
		if !planned.mayBeIdle() && !slices.ContainsFunc(e.ofWrite[w][i+1:], planned.sameRow) {
			needed = append(needed, planned)
		}
	}
	return needed
}

// showing returns the places, within a range, of the changes that could be an effect's.
func (e *effects) showing(tx *capture.Transaction, planned *effect, from, to int) (at []int) {
	name, tables := nameRow(planned.table, planned.key), e.eraAt(tx.End).catalog
	for i := from; i < to; i++ {
		if c := &tx.Changes[i]; c.Table == name.table && nameRow(tables[c.Table], c.Key) == name && planned.shownBy(c, tables[c.Table]) {
			at = append(at, i)
		}
	}
	return at
}

// holdsWithin reports whether the row of an effect that may be idle is as that would leave it, at some state of a span.
// It is not known if the commit does not change that row.
func (e *effects) holdsWithin(tx *capture.Transaction, planned *effect, s span) (holds, known bool) {
	name, wanted, since := nameRow(planned.table, planned.key), planned.verb != "delete", 0
	var exists bool
	note := func(until int) { holds = holds || exists == wanted && since <= s.latestEnd && until >= s.earliestBegin }
	for i := range tx.Changes {
		c := &tx.Changes[i]
		t := e.eraAt(tx.End).catalog[c.Table]
		keys := c.Keys(t)
		at := slices.IndexFunc(keys, func(key []string) bool { return nameRow(t, key) == name })
		if at < 0 {
			continue
		}
		exists = c.Op != capture.OpInsert && at == 0
		note(i)
		exists, since, known = c.Op != capture.OpDelete && nameRow(t, keys[len(keys)-1]) == name, i+1, true
	}
	note(len(tx.Changes))
	return holds && known, known
}

// within returns the appeals of a shared commit's own writes, by the states within it in which their answer may have changed.
func (as *appeals) within(tx *capture.Transaction, spans map[*write]span) map[int][]*appeal {
	due, tables := map[int][]*appeal{}, as.eraAt(tx.End).catalog
	for _, a := range as.open {
		for i := 0; i < spans[a.write].latestBegin && !a.dismissed.Load(); i++ {
			if c := &tx.Changes[i]; a.concerns(c, tables[c.Table]) {
				due[i+1] = append(due[i+1], a)
			}
		}
	}
	return due
}
