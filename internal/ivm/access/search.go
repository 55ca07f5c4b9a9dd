package access

import (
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

// searchFor asks the trigram index of a test's column, unless this lookup already has.
func (l *lookup) searchFor(test *query.Cond) *search {
	for i := range l.searches {
		if l.searches[i].test == test {
			return &l.searches[i]
		}
	}
	s := search{test: test}
	if l.source.maySearch(test.Column) {
		s.cursor, s.rows, s.ok = l.candidates(test)
	}
	l.searches = append(l.searches, s)
	return &l.searches[len(l.searches)-1]
}

// candidates makes one search for each way in which a row can pass a test.
func (l *lookup) candidates(test *query.Cond) (_ store.Cursor, rows int, ok bool) {
	var all chain
	for _, wanted := range alternatives(l.source.Table, test, l.Args) {
		cursor, n, ok := l.Store.Search(l.source.Table, test.Column, wanted)
		if !ok { // which the first search shows
			return nil, 0, false
		}
		all, rows = append(all, cursor), rows+n
		l.Spend(searchWork + n/16)
	}
	return &all, rows, true
}

// alternatives returns lists of fragments or of tokens. A row that passes the test has all those of some list.
func alternatives(t *row.Table, test *query.Cond, args *row.Split) (lists [][][]byte) {
	needs, all := test.NeedsTokens()
	if !needs {
		return [][][]byte{fragments(test.Args(args).Cell(0))}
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
func (l *lookup) takeSearch(test *query.Cond) store.Cursor {
	s := l.searchFor(test)
	cursor := s.cursor
	if s.cursor = nil; cursor == nil { // the lookup has started again
		cursor, _, _ = l.candidates(test)
	}
	return cursor
}

// maySearch reports whether a trigram index on a column would be right, and allowed.
func (s *Source) maySearch(column int) bool {
	t := s.Table.Type(column)
	return (t.PlainText() || t.HasTokens()) && !s.secret(&row.Index{Table: s.Table, Order: []row.Sort{{Column: column}}})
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
