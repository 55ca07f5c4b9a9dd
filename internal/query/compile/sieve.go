package compile

import (
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

// Fate is what a migration means for a query that was compiled before it.
type Fate uint8

// The fates.
const (
	Untouched Fate = iota
	Reruled        // it still runs, but one of its tables has another read rule, or other secrets
	Lost           // it, or a rule of one of its tables, names what is gone
)

// Sieve tells the fates of one compiler's queries. One goroutine may use it.
type Sieve struct {
	own, left *Compiler
	later     *permit.Book
	known     map[*template]Fate
}

// Sieve takes what migrations have left of the compiler's schema, with the latest rules.
func (c *Compiler) Sieve(left *row.Schema) *Sieve {
	return &Sieve{
		own: c, left: CompilerOf(left.With(left.Tables, c.schema.Rules), c),
		later: permit.BookOf(left, c.rules), known: map[*template]Fate{},
	}
}

// Fate takes a request that has compiled.
func (s *Sieve) Fate(r Request) Fate {
	fate, ok := s.known[r.template]
	if ok {
		return fate
	}
	if !s.own.rules.ReadsAlike(s.later, r.template.Tables) {
		fate = Reruled
	}
	if !s.own.findsAll(r.template, s.left.schema) {
		if _, err := s.left.Renew(r); err != nil {
			fate = Lost
		}
	}
	s.known[r.template] = fate
	return fate
}
