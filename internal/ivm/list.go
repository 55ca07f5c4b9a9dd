package ivm

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// The list operator is a query's filter, join, order and limit in one. It keeps each window's rows sorted, with a few
// spare rows past the limit. When a row leaves a full window, a spare row takes its place. When the spare rows run out,
// the window is refilled by a seek in the node's copy, starting after its last row.
//
// A pass has two phases. First the changes insert and remove entries, and only mark their windows as unsettled. Then settle
// refills each of those once, and decides which of its entries are within the limit, and so are shown to clients.

// stage is one list while it is being run, and what the operators before it have found. It embeds the pass, which embeds
// the View and an access.Reader, so s.Each and s.Spend are the Reader's, s.plan is the View's, and s.entries is the list's.
type stage struct {
	*pass
	*list
	node    *Node
	counter counter // of an aggregate

	rejudge     []store.Stored // rows for which a subquery may now have another answer
	rejudgesAll bool           // those include all the entries
	reopened    bool           // the empty windows are to be read again
	reread      bool           // too many may, so every window is to be read again

	orphaned    bool         // some window is to be dropped
	unsettled   []window     // by their hashes and ids: the windows that may be short, or may show the wrong rows
	read        []candidate  // for the windows that are being settled; the last have their rows in the pass's unkept
	best        []ranked     // the rows that a refill of a ranked list has kept so far
	bestBytes   int          // of their keys
	tally       access.Tally // of the lookups that have filled its windows
	failing     int          // rows that this pass has read for the list, and keeps only for their evidence
	measuring   int          // the work of reading totals, which a later refill will not have
	rows, bytes int          // that this pass has read for the list and will show
}

// demand tells the list of a relation that a parent row has been shown (+1) or hidden (-1).
type demand struct {
	hash   uint32 // of its join value
	count  int32
	parent rows.Row
}

// candidate is a row that has been judged, and is to be kept.
type candidate struct {
	row rows.Row
	verdict
}

func (p *pass) beginStage(n *Node) *stage {
	s := &p.stage
	*s = stage{pass: p, list: &p.lists[n.number], node: n, rejudge: s.rejudge[:0], unsettled: s.unsettled[:0], read: s.read}
	return s
}

func (l *list) apply(s *stage, changes []*store.Change) {
	n, began, own := s.node, s.Work, 0
	for _, c := range changes {
		if c.Table == n.Query.Table {
			own++
		}
	}
	// After a bulk change, reading the list again is cheaper than judging each changed row.
	s.reread = s.reread || own > int(l.fillWork)+s.slack()
	switch {
	case s.fresh:
		s.start()
	case s.reread:
		s.forget()
		s.start()
	default:
		if n.isSparse() {
			s.followParents() // first, since a change may look for its parent in the list above
		}
		for _, c := range changes {
			if c.Table == n.Query.Table && n.isRanked() {
				s.changeRanked(c)
			} else if c.Table == n.Query.Table {
				s.change(c)
			}
		}
		for _, found := range s.rejudge {
			s.judgeAgain(found)
		}
	}
	s.followParents()
	for some := range slices.Chunk(s.unsettled, store.ExpectedAtOnce) {
		s.settleAll(some)
	}
	s.dropWindows()
	if s.fresh || s.reread {
		l.fillWork = int32(min(s.Work-began, access.All))
	}
	clear(s.rejudge)
}

// start gives a list the windows that do not follow from the demands of the list above.
func (s *stage) start() {
	switch {
	case s.node.isSparse():
		s.startSparse()
	case s.node.Parent != nil:
	case s.plan.Kind == compile.PersonalRows:
		s.startFeed()
	case s.fresh:
		hash, _ := s.hashJoin(s.node, nil, true)
		s.addWindow(0, hash, rows.Row{}).parents = 1
	}
}

// forget empties every window, so that settle reads it again.
func (s *stage) forget() {
	for i := range s.entries {
		s.setShown(i, false)
	}
	s.delete(0, len(s.entries))
	for i := range s.windows {
		s.windows[i].complete = false
		s.unsettle(&s.windows[i])
	}
}

// change applies a change of the list's own table.
func (s *stage) change(c *store.Change) {
	n := s.node
	s.Spend(1)
	var w *window
	var was position
	had, stays := n.passesBoth(&s.Reader, c)
	if had {
		if w = s.windowOf(c.Old.Row); w != nil {
			was = s.locate(n, w, c.Old.Row, s.Steps())
		}
	}
	// If the row was judged before and its subqueries depend on nothing that changed, they have the same answers. Should
	// their own rows have changed too, the exists operator has the row judged again.
	sameVerdict := stays && was.inside && !c.Alters(n.decides)
	switch {
	case sameVerdict && !was.found:
	case sameVerdict && s.Steps().Compare(n.Query.Table, n.order, c.Old.Row, c.New.Row) == 0:
		s.replace(was.index, s.entryOf(c.New))
	case sameVerdict:
		kept := verdict{s.entries[was.index].passes, s.evidenceAt(was.index)}
		s.remove(w, was.index)
		if now := s.locate(n, w, c.New.Row, s.Steps()); now.inside {
			if now.found { // an outdated entry of this row (common.go)
				metOutdatedEntry.Take()
				s.remove(w, now.index)
			}
			s.put(w, now.index, candidate{s.entryOf(c.New), kept})
		}
	default:
		if was.found {
			s.remove(w, was.index)
		}
		if stays {
			s.judgeAgain(c.New)
		}
	}
}

// judgeAgain gives a row of the snapshot, which passes the node's own tests, the entry that it should now have.
func (s *stage) judgeAgain(found store.Stored) {
	w := s.windowOf(found.Row)
	if w == nil || w.parents == 0 {
		s.openWindowFor(found.Row)
		return
	} else if s.node.isRanked() {
		s.rankAgain(w, found)
		return
	}
	at := s.locate(s.node, w, found.Row, s.Steps())
	if !at.inside {
		return
	}
	v := s.judge.verdict(s.node, found.Row)
	if at.found {
		if v.passes == s.entries[at.index].passes && len(v.evidence)+len(s.evidenceAt(at.index)) == 0 {
			return
		}
		s.remove(w, at.index)
	}
	if v.matters() {
		s.put(w, at.index, candidate{s.entryOf(found), v})
	}
}

func (s *stage) put(w *window, i int, c candidate) {
	s.insert(s.node, i, 1)
	s.set(w, i, c)
	s.unsettle(w)
}

func (s *stage) set(w *window, i int, c candidate) {
	if s.entries[i] = (entry{row: c.row, window: w.id, passes: c.passes}); s.node.hasEvidence {
		s.list.evidence[i] = c.evidence
	}
}

func (s *stage) remove(w *window, i int) {
	s.setShown(i, false)
	s.delete(i, i+1)
	s.unsettle(w)
}

// replace gives an entry the new version of its row.
func (s *stage) replace(i int, r rows.Row) {
	shown := s.entries[i].shown
	s.setShown(i, false)
	s.entries[i].row = r
	s.setShown(i, shown)
}

// setShown counts an entry in the view's result, or takes it out. What is hidden and shown again within one pass cancels.
func (s *stage) setShown(i int, shown bool) {
	e, n, count := &s.entries[i], s.node, int32(1)
	if e.shown == shown {
		return
	}
	if e.shown = shown; !shown {
		count = -1
	}
	for _, r := range s.evidenceAt(i) {
		s.countRow(r, count)
	}
	if !e.passes {
		return
	}
	if n.sendsEntries() {
		s.countRow(e.row, count)
	}
	for _, child := range n.Related {
		if hash, ok := s.hashJoin(child, e.row.Cells(), true); ok {
			s.demands[child.number] = append(s.demands[child.number], demand{hash, count, e.row})
		}
	}
	for i, columns := range n.Query.Exports {
		s.countExport(n.export+i, columns, e.row.Cells(), count)
	}
}

func (p *pass) countRow(of rows.Row, count int32) {
	if member := (rows.Member{Row: of, Count: count}); isMention(of) {
		p.mentionDeltas = append(p.mentionDeltas, member)
	} else {
		p.deltas = append(p.deltas, member)
	}
}

// hashJoin hashes the join value of a node's parent row, or of its own row, and leaves that value in r.key. It reports
// false if the value has a NULL, which joins to nothing.
func (p *pass) hashJoin(n *Node, cells row.Row, ofParent bool) (_ uint32, joins bool) {
	if p.key, joins = n.appendJoin(p.key[:0], cells, ofParent); !joins {
		return 0, false
	}
	return p.env.Hasher.Key(0, p.key), true
}

func (n *Node) appendJoin(key []byte, cells row.Row, ofParent bool) (_ []byte, joins bool) {
	for _, j := range n.Query.On {
		column := j.Child
		if ofParent {
			column = j.Parent
		}
		value := cells.Cell(column)
		if value == nil {
			return key, false
		}
		key = n.Query.Table.Type(j.Child).AppendJoinKey(key, value)
	}
	return key, true
}

// windowOf returns the window that one of the list's own rows belongs in, or nil. It is valid until a window is added.
func (s *stage) windowOf(cells row.Row) *window {
	hash, ok := s.hashJoin(s.node, cells, false)
	if !ok {
		return nil
	}
	return s.windowFor(s.node, hash, cells)
}

func (l *list) windowFor(n *Node, hash uint32, cells row.Row) *window {
	i, found := l.find(hash, func(parent row.Row) bool {
		return !slices.ContainsFunc(n.Query.On, func(j query.Join) bool {
			return !n.Query.Table.Type(j.Child).Equal(cells.Cell(j.Child), parent.Cell(j.Parent))
		})
	})
	if !found {
		return nil
	}
	return &l.windows[i]
}

// findParent looks for the window of a parent row.
func (s *stage) findParent(hash uint32, cells row.Row) (int, bool) {
	return s.find(hash, func(parent row.Row) bool {
		return !slices.ContainsFunc(s.node.Query.On, func(j query.Join) bool {
			return !s.node.Query.Table.Type(j.Child).Equal(cells.Cell(j.Parent), parent.Cell(j.Parent))
		})
	})
}

// followParents counts the parent rows that the list above has shown and hidden. A window is made for a new join value,
// and is only dropped when it is settled, so a parent that merely moved keeps its window.
func (s *stage) followParents() {
	demands := s.demands[s.node.number]
	slices.SortFunc(demands, func(a, b demand) int { return cmp.Or(cmp.Compare(a.hash, b.hash), int(b.count-a.count)) })
	if s.fresh {
		s.windows = slices.Grow(s.windows, countHashes(demands))
	}
	for _, d := range demands {
		i, found := s.findParent(d.hash, d.parent.Cells())
		if !found && d.count < 0 {
			continue // only a pinned list leaves out a parent's window, when that would be empty
		} else if !found {
			s.addWindow(i, d.hash, d.parent)
		}
		w := &s.windows[i]
		if w.parents = max(w.parents+d.count, 0); w.parents == 0 {
			s.unsettle(w)
		} else if s.node.isSparse() && (s.fresh || s.reread) {
			w.parents = 1 // however many of its rows have asked
		}
	}
	s.Spend(len(demands) / 4)
	s.demands[s.node.number] = demands[:0]
}

func countHashes(sorted []demand) (n int) {
	for i, d := range sorted {
		if i == 0 || sorted[i-1].hash != d.hash {
			n++
		}
	}
	return n
}

func (s *stage) addWindow(i int, hash uint32, parent rows.Row) *window {
	if s.node.Parent == nil && !parent.IsZero() { // it is of a feed, which the window may outlast
		s.retained.take(parent.Retain())
	}
	s.windows = openGap(s.windows, i, 1)
	s.windows[i] = window{parent: parent, hash: hash, id: s.nextID}
	s.nextID++
	s.unsettle(&s.windows[i])
	s.router.WatchWindow(&s.node.routing, s.windows[i].parent.Cells())
	return &s.windows[i]
}

func (s *stage) unsettle(w *window) {
	if !w.dirty {
		w.dirty, s.unsettled = true, append(s.unsettled, window{hash: w.hash, id: w.id})
	}
}

// settling is one window on its way through settleAll.
type settling struct {
	*window
	passing  int // of its entries
	isShort  bool
	from, to int // the candidates that have been read for it, among the stage's
}

// settleAll settles a few windows. It takes them through each step together, so that their waits for memory overlap.
func (s *stage) settleAll(windows []window) {
	var room [store.ExpectedAtOnce]settling
	all, parents := room[:len(windows)], make([]row.Row, 0, len(room))
	for i, named := range windows {
		w := &all[i]
		w.window = &s.windows[s.place(named.hash, named.id)]
		from, to := s.span(w.window)
		for i := from; i < to; i++ {
			if s.counts(s.node, i, to) {
				w.passing++
			}
		}
		w.isShort = w.parents > 0 && !w.complete && w.passing < s.limit()
		if w.isShort && from == to && !s.node.isRanked() {
			parents = append(parents, w.parent.Cells())
		}
	}
	s.Expect(s.node.Source, parents)
	for len(all) > 0 {
		n := 0
		for ; n < len(all) && len(s.read) < rows.InternedAtOnce; n++ { // more would be retained beyond the budget's checks
			if w := &all[n]; w.isShort && !s.node.isRanked() {
				s.refill(w)
			}
		}
		s.keepRead()
		for i := range n {
			s.settle(&all[i])
		}
		clear(s.read)
		s.read, all = s.read[:0], all[n:]
	}
}

// settle restores the invariant of a window, and has it show the rows up to its limit.
func (s *stage) settle(filled *settling) {
	w, limit := filled.window, s.limit()
	w.dirty = false
	from, to := s.span(w)
	if filled.isShort && s.node.isRanked() {
		to += s.refillRanked(w, from, to, filled.passing)
	} else if filled.isShort {
		to += s.enter(w, to, s.read[filled.from:filled.to])
	}
	most := limit + 2*s.spare() + int(w.earned)
	if w.parents == 0 {
		limit, most = 0, 0
	}
	s.Spend((to - from) / 64)

	end, passing := to, 0
	for i := from; i < to; i++ {
		if passing == most && end == to {
			end, w.complete = i, false
		}
		if s.entries[i].shown != (passing < limit) {
			s.setShown(i, passing < limit)
		}
		if s.counts(s.node, i, to) {
			passing++
		}
	}
	s.delete(end, to)
	if from == end && s.node.unjoined != nil {
		w.parents = 0
	}
	s.orphaned = s.orphaned || w.parents == 0
}

// dropWindows drops those that settle has left without a parent, in one pass.
func (s *stage) dropWindows() {
	if s.orphaned {
		kept := len(slices.DeleteFunc(s.windows, func(w window) bool { return w.parents == 0 }))
		s.windows = closeGap(s.windows, kept, len(s.windows))
	}
}

func (s *stage) limit() int { return limitOf(s.node.Query.Limit) }

func limitOf(limit int) int {
	if limit == query.NoLimit {
		return access.All
	}
	return limit
}

// spare returns how many rows past the limit a window reads, so that not every row that leaves needs a refill. Inserts
// can bring it up to twice as many, and settle drops any beyond that.
func (s *stage) spare() int {
	switch {
	case s.node.Query.Limit == query.NoLimit || s.node.Hidden:
		return 0
	case s.env.Tuning.Spare > 0:
		return s.env.Tuning.Spare - 1
	}
	return min(s.node.Query.Limit/12, 16)
}

var (
	workForSpare = threshold.New("work that earns a spare row", 512, 2, 8)
	mostEarned   = threshold.New("spare rows that a window has earned", 4096, 1, 3)
)

// earnsSpares reports whether a list has a filter or an order that no index can serve, so that a refill may pass over many rows.
func earnsSpares(q *query.Query) bool {
	return q.Assertion != nil || q.Ranking != nil || q.Where.Anywhere(func(c *query.Cond) bool { return c.Op == query.Compare })
}

// earn lets a window keep further spare rows for the work of a refill. Its rows may lie far apart, as the few old jobs that have
// no invoice do. It then keeps those while newer ones come and go, and does not have to look for them again.
func (s *stage) earn(w *window, work int) {
	if workForSpare.ExceededBy(work) {
		w.earned = max(w.earned, uint16(min(work/workForSpare.Value(), mostEarned.Value())))
	}
}
