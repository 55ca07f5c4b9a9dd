package query

import (
	"slices"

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
	left    *Compiler
	reruled map[string]bool // by table
	known   map[*Template]Fate
}

// Sieve takes what migrations have left of the compiler's schema, with the latest rules.
func (c *Compiler) Sieve(left *row.Schema) *Sieve {
	own, later := c.schema.ReadRules(), left.ReadRules()
	left = left.With(left.Tables, c.schema.Rules)
	rules, _ := RulesOf(left)
	s := &Sieve{left: NewCompiler(left, rules), reruled: map[string]bool{}, known: map[*Template]Fate{}}
	for _, t := range c.schema.Tables {
		s.reruled[t.Name] = own[t.Name] != later[t.Name]
	}
	return s
}

// Fate takes a request that has compiled.
func (s *Sieve) Fate(r Request) Fate {
	fate, ok := s.known[r.template]
	if ok {
		return fate
	}
	if _, err := s.left.Renew(r); err != nil {
		fate = Lost
	} else if slices.ContainsFunc(r.template.tables, func(t *row.Table) bool { return s.reruled[t.Name] }) {
		fate = Reruled
	}
	s.known[r.template] = fate
	return fate
}
