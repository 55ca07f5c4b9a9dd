package access

import (
	"bytes"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// search is the answer of a trigram index for one pattern, or for one test that needs tokens: the rows that may match, in no order.
type search struct {
	test   *query.Cond
	cursor store.Cursor // nil once it has been taken
	rows   int
	ok     bool // there is such an index, and the pattern has enough literal text
}

// searcher keeps the searches of one lookup, so that taking a path need not repeat the search that priced it.
type searcher struct {
	*Reader
	source   *Source
	searches []search
	rows     int // of the table, once that has been asked
}

func (l *searcher) close() {
	for _, s := range l.searches {
		if s.cursor != nil {
			s.cursor.Close()
		}
	}
	clear(l.searches)
	l.searches, l.rows = l.searches[:0], 0
}

func (l *searcher) known(test *query.Cond) *search {
	if i := slices.IndexFunc(l.searches, func(s search) bool { return s.test == test }); i >= 0 {
		return &l.searches[i]
	}
	return nil
}

// priceOfLists returns the work that a search still has to spend on its lists. Those are of the whole table, whatever else
// narrows the source, and there is about one for each byte that is sought, up to a dozen.
func (l *searcher) priceOfLists(test *query.Cond) int {
	const mostLists, notSought = 12, 4
	if l.known(test) != nil {
		return 0
	} else if l.rows == 0 {
		l.rows = l.Store.Rows(l.source.Table)
	}
	return min(max(len(test.Args(l.Args))-notSought, 1), mostLists) * l.rows / listedPerWork
}

// searchFor asks the trigram index of a test's column, unless this lookup already has.
func (l *searcher) searchFor(test *query.Cond) *search {
	if s := l.known(test); s != nil {
		return s
	}
	s := search{test: test}
	if l.source.maySearch(test) {
		s.cursor, s.rows, s.ok = l.candidates(test)
	}
	price := count(s.ok) * l.priceOfLists(test)
	l.searches = append(l.searches, s)
	l.Spend(price)
	return &l.searches[len(l.searches)-1]
}

// candidates makes one search for each way in which a row can pass a test.
func (l *searcher) candidates(test *query.Cond) (_ store.Cursor, rows int, ok bool) {
	if test.Op == query.Search {
		var needles [][]byte
		for _, needle := range appendCells(nil, test.Args(l.Args)) {
			needles = append(needles, needle)
		}
		cursor, n, ok := l.Store.SearchWords(l.source.Table, test.Order, needles)
		l.Spend(searchWork + n/16)
		return cursor, n, ok
	}
	var all chain
	for _, wanted := range alternatives(l.source.Table, test, l.Args) {
		cursor, n, ok := l.Store.Search(l.source.Table, test.Column, wanted)
		if !ok { // which the first search shows
			return nil, 0, false
		}
		all, rows = append(all, cursor), rows+n
		l.Spend(searchWork + n/16)
	}
	if len(all) == 1 {
		return all[0], rows, true
	}
	return &all, rows, true
}

// alternatives returns lists of fragments or of tokens. A row that passes the test has all those of some list.
func alternatives(t *row.Table, test *query.Cond, args *row.Split) (lists [][][]byte) {
	needs, all := test.NeedsTokens()
	if !needs {
		// The index knows no capital that is newer than our Unicode, so the text may have such a letter in its other case.
		added := t.Type(test.Column).IgnoringCase().Added()
		var pieces [][]byte
		for _, fragment := range fragments(test.Args(args).Cell(0)) {
			pieces = append(pieces, bytes.FieldsFunc(fragment, func(r rune) bool { return strings.ContainsRune(added, r) })...)
		}
		return [][][]byte{pieces}
	}
	for _, value := range appendCells(nil, test.Args(args)) {
		if lists == nil || !all {
			lists = append(lists, nil)
		}
		last := &lists[len(lists)-1]
		*last = append(*last, t.Type(test.Column).AppendToken(nil, test.Nested.Path, value))
	}
	return lists
}

// chain gives the rows of one cursor after another.
type chain []store.Cursor

func (c *chain) Next() (store.Stored, bool) {
	for ; len(*c) > 0; *c = (*c)[1:] {
		if found, ok := (*c)[0].Next(); ok {
			return found, true
		}
		(*c)[0].Close()
	}
	return store.Stored{}, false
}

func (c *chain) Close() {
	for _, cursor := range *c {
		cursor.Close()
	}
}

// takeSearch returns the candidates for a test that searchFor has found an index for.
func (l *searcher) takeSearch(test *query.Cond) store.Cursor {
	s := l.searchFor(test)
	cursor := s.cursor
	if s.cursor = nil; cursor == nil { // the lookup has started again
		cursor, _, _ = l.candidates(test)
	}
	return cursor
}

// sieve returns a sieve of the narrowest search that all the source's rows must pass, once a scan has read so many rows
// that they cost about as much as making one. Until then it returns nil. A search finds its candidates in the whole table,
// so this is how the source's equalities narrow it: only a row that is in the scan's range and in the sieve is read.
func (l *searcher) sieve(read int) *store.Sieve {
	var best *search
	for i := range l.searches {
		s := &l.searches[i]
		if s.cursor != nil && slices.Contains(l.source.Covers[0].Tests, s.test) && (best == nil || s.rows < best.rows) {
			best = s
		}
	}
	if best == nil {
		return nil
	}
	const candidatesPerWork = 32
	cost := best.rows / candidatesPerWork
	if read <= cost && l.Tuning.Whim == 0 {
		return nil
	}
	l.Spend(cost)
	l.Advisor.searched(indexFor(l.source.Table, best.test))
	return store.NewSieve(l.takeSearch(best.test))
}

// indexFor returns the index that finds the candidates for a test.
func indexFor(t *row.Table, test *query.Cond) store.IndexSpec {
	if test.Op == query.Search {
		return store.IndexSpec{Table: t, Order: test.Order, Trigram: true, Words: true}
	}
	return store.IndexSpec{Table: t, Order: []row.Sort{{Column: test.Column}}, Trigram: true}
}

// maySearch reports whether that index would be right, and allowed.
func (s *Source) maySearch(test *query.Cond) bool {
	t := s.Table.Type(test.Column)
	return (test.Op == query.Search || t.PlainText() || t.HasTokens()) && !row.IsComputed(test.Column) &&
		!s.secret(&row.Index{Table: s.Table, Order: indexFor(s.Table, test).Order})
}

// canSearch reports whether the snapshot has that index.
func (r *Reader) canSearch(t *row.Table, test *query.Cond) (ok bool) {
	var cursor store.Cursor
	if absent := [][]byte{[]byte(" \x01\x01\x01")}; test.Op == query.Search {
		cursor, _, ok = r.Store.SearchWords(t, test.Order, absent)
	} else {
		cursor, _, ok = r.Store.Search(t, test.Column, absent)
	}
	if ok {
		cursor.Close()
	}
	return ok
}

// fragments returns the pieces of literal text in a pattern of like.
func fragments(pattern []byte) (pieces [][]byte) {
	var piece []byte
	for i := 0; i <= len(pattern); i++ {
		switch {
		case i == len(pattern) || pattern[i] == '%' || pattern[i] == '_':
			if len(piece) > 0 {
				pieces, piece = append(pieces, piece), nil
			}
		case pattern[i] == '\\':
			i++
			fallthrough
		default:
			piece = append(piece, pattern[i])
		}
	}
	return pieces
}
