package draw

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// dice is the one source of chance of a case. Its order of use decides which case a seed gives.
type dice struct{ *rand.Rand }

func Pick[T any](d interface{ IntN(int) int }, options ...T) T { return options[d.IntN(len(options))] }

func (d dice) chance(percent int) bool { return d.IntN(100) < percent }

// some returns up to n of the options, in a random order.
func some[T any](d interface{ Perm(int) []int }, n int, options []T) (chosen []T) {
	for _, i := range d.Perm(len(options))[:min(n, len(options))] {
		chosen = append(chosen, options[i])
	}
	return chosen
}

// valueSource draws a case's values, and the columns, rows and claims that hold them.
type valueSource struct {
	dice
	domains map[*cases.Palette][]any // few values, so that rows collide
}

func (s *valueSource) domain(p *cases.Palette) []any {
	if s.domains[p] == nil {
		s.domains[p] = some(s, Pick(s, 2, 3, 3, 4, 4, 5, 8), p.Values)
	}
	return s.domains[p]
}

// valueOf favours the first values of a domain, as real data has its hot projects.
func (s *valueSource) valueOf(p *cases.Palette) any {
	domain := s.domain(p)
	return domain[min(s.IntN(len(domain)), s.IntN(len(domain)+1))]
}

// stranger returns a sub that few rows have, or none yet.
func (s *valueSource) stranger() any {
	domain := s.domain(cases.Integers)
	return domain[len(domain)-1-s.IntN(min(len(domain), 3))]
}

func (s *valueSource) listOf(p *cases.Palette) []any {
	list := []any{}
	for range Pick(s, 0, 1, 2, 2, 3, 3, 4) {
		list = append(list, Pick(s, s.domain(p)...))
	}
	if s.chance(10) {
		list = append(list, nil)
	}
	return list
}

func (s *valueSource) cell(c *cases.Column) any {
	if c.Nullable && s.chance(20) {
		return nil
	}
	if c.Name == "id" {
		return Pick(s, s.domain(cases.Integers)...)
	}
	return s.valueOf(c.Palette())
}

func (s *valueSource) column(name string, p *cases.Palette) cases.Column {
	c := cases.Column{Name: name, Type: Pick(s, p.Types...), Labels: p.Labels, Nullable: s.chance(40)}
	if slices.ContainsFunc(p.Wide, func(v any) bool { return slices.Contains(s.domain(p), v) }) {
		c.Type = p.Types[0]
	}
	return c
}

func (s *valueSource) row(t *cases.Table) object {
	values := object{}
	for i := range t.Columns {
		values[t.Columns[i].Name] = s.cell(&t.Columns[i])
	}
	return values
}

func (s *valueSource) edit(t *cases.Table, values object) object {
	values = maps.Clone(values)
	for _, c := range some(s, Pick(s, 1, 1, 1, 2), t.Columns) {
		values[c.Name] = s.cell(&c)
	}
	return values
}

// claims has sub, and for the types in use mostly a value and a list, under the type's name.
func (s *valueSource) claims(sub any) object {
	claims := object{"sub": sub}
	for _, p := range cases.OrderedPalettes {
		if s.domains[p] != nil && s.chance(85) {
			claims[p.Types[0]], claims[p.Types[0]+"s"] = s.valueOf(p), s.listOf(p)
		}
	}
	return claims
}
