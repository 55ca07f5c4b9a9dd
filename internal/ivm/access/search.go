package access

import (
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// search is the answer of a trigram index for one pattern: the rows that may match, in no order.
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
		s.cursor, s.rows, s.ok = l.Store.Search(l.source.Table, test.Column, fragments(test.Args(l.Args).Cell(0)))
	}
	l.searches = append(l.searches, s)
	if s.ok {
		l.Spend(searchWork + s.rows/16)
	}
	return &l.searches[len(l.searches)-1]
}

// takeSearch returns the candidates for a test that searchFor has found an index for.
func (l *lookup) takeSearch(test *query.Cond) store.Cursor {
	s := l.searchFor(test)
	cursor := s.cursor
	if s.cursor = nil; cursor == nil { // the lookup has started again
		cursor, _, _ = l.Store.Search(l.source.Table, test.Column, fragments(test.Args(l.Args).Cell(0)))
	}
	return cursor
}

// maySearch reports whether a trigram index on a column would be right, and allowed.
func (s *Source) maySearch(column int) bool {
	return s.Table.Type(column).PlainText() && !s.secret(&row.Index{Table: s.Table, Order: []row.Sort{{Column: column}}})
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
