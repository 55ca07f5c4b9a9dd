package ivm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/raw"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// A ranked list is in an order that none of its table's indexes can have, since it goes by the rows that some subqueries find
// (query.Ranking). A list that is ordered by a relation is one. So is one that is ordered or filtered by a total (measure.go), and the junction
// of a many-to-many relation with a limit. The exists operator tells it when a row's rank may have changed, just as when the
// row may have come or gone.
//
// An entry is a tuple with the row's cells. The key of that tuple has two cells: the sort keys of its rank and of the row's
// own key. What clients are sent of the row is among the entry's evidence. Only a junction's rows can have one rank. They then lead to
// the same row, so they count once towards the limit, and a window has all of them or none.
//
// Unless an access.Walk serves it, a refill has to read all of a window's rows. It pays for that with further spare rows (see stage.earn).

func (n *Node) isRanked() bool { return n.Query.Ranking != nil }

func (n *Node) ownRankColumns() (columns []int) {
	for i := 0; n.isRanked() && i < len(n.Query.Ranking.Sources); i++ {
		if source := n.Query.Ranking.Sources[i]; source.Subquery == 0 {
			columns = append(columns, source.Column)
		}
	}
	return columns
}

func rankIn(e entry) []byte { return e.row.KeyCells().Cell(0) }

func compareRanked(a, b row.Row) int {
	return cmp.Or(bytes.Compare(a.Cell(0), b.Cell(0)), bytes.Compare(a.Cell(1), b.Cell(1)))
}

// ranked is a row of the snapshot, with the key that its entry would have.
type ranked struct {
	key    row.Row
	stored store.Stored
}

// rank decides the subqueries and the cursors for a row that passes the node's own tests. The result has no key if the row fails.
// Its key is valid until the next call.
func (s *stage) rank(found store.Stored) ranked {
	n, j, by := s.node, &s.judge, s.node.Query.Ranking
	passes := j.decideParts(n, n.Source.Rest, false, found.Row)
	var room [8]row.Row
	read := append(room[:0], found.Row) // by the number of a subquery
	for i := 0; passes && i < len(by.Sources); i++ {
		if number := by.Sources[i].Subquery; number == len(read) {
			read = append(read, nil)
			if at := slices.IndexFunc(j.evidence, func(w witness) bool { return w.node.Ranks == number }); at >= 0 {
				read[number] = j.evidence[at].stored.Row
			}
		}
	}
	if j.dropEvidence(0, len(j.evidence)); !passes {
		return ranked{}
	}
	for _, m := range n.measures { // only now, since reading a total may judge other rows
		if total := s.totalFor(m, found.Row); total != nil {
			s.Spend(total.ResultWork(m.Query))
			read[m.Ranks] = row.Row{}.Append(total.Result(m.Query))
		}
	}
	for _, source := range by.Sources {
		if cells := read[source.Subquery]; cells != nil && row.IsComputed(source.Column) {
			s.Steps().PayFor(source.Table(), cells, source.Column)
		}
	}
	s.piece = by.AppendRank(s.piece[:0], func(source query.RankSource) row.Row { return read[source.Subquery] })
	if !s.Passes(by.Table, by.Bounds.Conjuncts(), s.piece) {
		return ranked{}
	}
	s.key = by.AppendSortKey(s.key[:0], s.piece)
	end := len(s.key)
	s.key = n.Query.Table.Indexes[0].AppendSortKey(s.key, found.Row)
	s.rankKey = s.rankKey[:0].Append(s.key[:end]).Append(s.key[end:])
	s.Spend(keyWork(by, s.key))
	return ranked{s.rankKey, found}
}

// keyWork is the work of making a rank's sort key. In Levada's order of text, that is far more than copying it.
func keyWork(by *query.Ranking, key []byte) int {
	const collatedPerWork = 32
	isCollated := func(c row.Column) bool { return c.Type.Collated }
	if len(key) > bytesPerWork && slices.ContainsFunc(by.Table.Columns, isCollated) {
		return len(key) / collatedPerWork
	}
	return len(key) / bytesPerWork
}

// rankedEntry judges the row again, for its evidence. Few of the rows that are ranked need that.
func (s *stage) rankedEntry(w *window, r ranked) candidate {
	v, kept := s.judge.verdict(s.node, r.stored.Row), s.entryOf(r.stored)
	if !s.node.Query.Families.Several() { // or else it has a relation for each piece
		v.evidence = append(v.evidence, kept)
	}
	v.evidence = s.appendTotals(v.evidence, r.stored.Row)
	s.noteRank(w.id, r.key)
	s.key = append(s.key[:0], r.key...)
	return candidate{s.tuple(kept.Cells()), v}
}

// changeRanked is stage.change for a ranked list.
func (s *stage) changeRanked(c *store.Change) {
	n := s.node
	if s.Spend(1); n.ignores(c) {
		return
	}
	had, stays := n.passesBoth(&s.Reader, c)
	if had {
		if w := s.windowOf(c.Old.Row); w != nil && !(stays && w == s.windowOf(c.New.Row)) {
			s.unrank(w, c.Old.Row)
		}
	}
	if stays {
		s.judgeAgain(c.New)
	}
}

// rankAgain gives a row of a window the entry that it should now have.
func (s *stage) rankAgain(w *window, found store.Stored) {
	r := s.rank(found)
	from, to := s.span(w)
	inside := r.key != nil && (w.complete || from < to && bytes.Compare(r.key.Cell(0), rankIn(s.entries[to-1])) <= 0)
	if s.unrank(w, found.Row); inside {
		i, _ := s.placeOf(w, r.key)
		s.put(w, i, s.rankedEntry(w, r))
	}
}

// placeOf returns where the entry with a key is in a window, or would be.
func (l *list) placeOf(w *window, key row.Row) (int, bool) {
	from, to := l.span(w)
	i, found := slices.BinarySearchFunc(l.entries[from:to], key, func(e entry, key row.Row) int { return compareRanked(e.row.KeyCells(), key) })
	return from + i, found
}

// entriesPerWork is how fast a list is looked through.
const entriesPerWork = 8

var shortWindow = threshold.New("entries of a ranked window", 32, 0, 2)

// unrank takes out a row's entry, if it has one. Its former rank cannot be worked out, so a list with a long window remembers that.
func (s *stage) unrank(w *window, cells row.Row) {
	s.key = s.node.Query.Table.Indexes[0].AppendSortKey(s.key[:0], cells)
	from, to := s.span(w)
	if !shortWindow.ExceededBy(to - from) {
		s.Spend((to - from) / entriesPerWork)
		if i := slices.IndexFunc(s.entries[from:to], func(e entry) bool { return bytes.Equal(e.row.KeyCells().Cell(1), s.key) }); i >= 0 {
			s.remove(w, from+i)
		}
		return
	}
	if s.ranks == nil || len(s.ranks) > 2*len(s.entries)+s.slack() {
		s.Spend(len(s.entries) / entriesPerWork)
		s.ranks, s.rankBytes = make(map[rankedRow]string, len(s.entries)), 0
		for _, e := range s.entries {
			s.noteRank(e.window, e.row.KeyCells())
			s.Spend(len(e.row.KeyCells()) / bytesPerWork)
		}
	}
	if key, had := s.ranks[rankedRow{w.id, string(s.key)}]; had {
		if i, found := s.placeOf(w, raw.Bytes(key)); found {
			s.remove(w, i)
		}
	}
}

// rankedRow names a row of a window by the sort key of its key.
type rankedRow struct {
	window uint32
	key    string
}

func (l *list) noteRank(window uint32, key row.Row) {
	if l.ranks != nil {
		of := rankedRow{window, string(key.Cell(1))}
		former, had := l.ranks[of]
		if !had {
			l.rankBytes += len(of.key)
		}
		l.ranks[of], l.rankBytes = string(key), l.rankBytes+len(key)-len(former)
	}
}

// planWalk prepares a list to be read by the start of its order, if that is its own, or is a stored column of a root's relation.
func (n *Node) planWalk() {
	by := n.Query.Ranking
	i := slices.IndexFunc(n.Subqueries, func(sub *Node) bool { return sub.Ranks > 0 && sub.Ranks == by.Sources[by.Order[0].Column].Subquery })
	if first, bounds := by.Leading(); by.OwnStart() != nil {
		n.Walk = access.NewOwnWalk(n.Source, by.OwnStart(), bounds)
	} else if i >= 0 && n.Parent == nil && n.Subqueries[i].bothWays && !row.IsComputed(first.Column) {
		n.walked = n.Subqueries[i]
		n.Walk = access.NewWalk(n.walked.Source, n.walked.reverse, first, bounds)
	}
}

// ranking is the access.Ranker of one refill. It keeps the best rows so far, and sorts them when they have doubled.
type ranking struct {
	*stage
	wanted, sortAt int
	after, last    []byte // the ranks that it is between, if it has left any out
}

func (r *ranking) Begin() { r.best, r.bestBytes, r.last, r.sortAt = nil, 0, nil, 2*mostEarned.Value() }

func (r *ranking) Offer(found store.Stored, walked bool) bool {
	next := r.rank(found)
	if next.key == nil || walked && r.piece.Cell(r.node.Query.Ranking.Order[0].Column) == nil {
		return false
	} else if rank := next.key.Cell(0); bytes.Compare(rank, r.after) <= 0 || r.last != nil && bytes.Compare(rank, r.last) > 0 {
		return true
	}
	next.key = bytes.Clone(next.key)
	if r.best, r.bestBytes = append(r.best, next), r.bestBytes+len(next.key); mostEarned.ExceededBy(len(r.best)) && len(r.best) >= r.sortAt {
		r.keepFirst(r.wanted + mostEarned.Value())
		if r.sortAt = 2 * len(r.best); r.limit() == access.All {
			r.checkBudget(len(r.best), 0)
		}
	}
	return true
}

func (r *ranking) HasEnough() bool {
	if len(r.best) >= r.wanted {
		r.keepFirst(len(r.best)) // which drops the repeats
	}
	return len(r.best) >= r.wanted
}

func (r *ranking) keepFirst(ranks int) {
	if rank := r.keepRanks(ranks); rank != nil {
		r.last = rank
	}
}

// refillRanked is stage.refill for a ranked list.
func (s *stage) refillRanked(w *window, from, to, passing int) int {
	n, began, r := s.node, s.Work-s.measuring, ranking{stage: s, wanted: s.limit() + s.spare() - passing}
	if from < to {
		r.after = rankIn(s.entries[to-1])
	}
	outcome, walked := s.Race(access.Request{Source: n.Source, Parent: w.parent.Cells(), Want: access.All, Tally: &s.tally}, n.Walk, &r)
	if walked {
		s.router.WatchAllJoins(&n.walked.routing)
	}
	s.earn(w, s.Work-s.measuring-began)
	r.keepFirst(r.wanted + int(w.earned))
	w.complete = r.last == nil && outcome == access.Exhausted
	added := len(s.best)
	s.insert(n, to, added)
	for i, best := range s.best {
		s.set(w, to+i, s.rankedEntry(w, best))
	}
	r.Begin()
	return added
}

// keepRanks sorts the best rows, each once, and keeps those of the first few ranks. If it drops any, it returns the last rank kept.
func (s *stage) keepRanks(ranks int) (last []byte) {
	s.Spend(len(s.best) / 2)
	slices.SortFunc(s.best, func(a, b ranked) int { return compareRanked(a.key, b.key) })
	s.best, s.bestBytes = slices.CompactFunc(s.best, func(a, b ranked) bool { return bytes.Equal(a.key, b.key) }), 0
	for i, r := range s.best {
		if rank := r.key.Cell(0); !bytes.Equal(rank, last) {
			if ranks == 0 {
				s.best = slices.Delete(s.best, i, len(s.best))
				return last
			}
			ranks, last = ranks-1, rank
		}
		s.bestBytes += len(r.key)
	}
	return nil
}

// counts reports whether an entry of a window, which ends before another place, takes up one of the limit.
func (l *list) counts(n *Node, i, end int) bool {
	return l.entries[i].passes && (!n.isRanked() || i+1 == end || !bytes.Equal(rankIn(l.entries[i]), rankIn(l.entries[i+1])))
}

// compareEntries is the order in which a list keeps its entries.
func (n *Node) compareEntries(a, b entry) int {
	if n.isRanked() {
		return compareRanked(a.row.KeyCells(), b.row.KeyCells())
	}
	return n.Query.Table.Compare(n.order, a.row.Cells(), b.row.Cells())
}
