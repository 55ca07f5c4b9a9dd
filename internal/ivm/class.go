package ivm

import (
	"encoding/binary"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/tally"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// truth is what a condition comes to for a row. If it depends on the user, a term says how.
type truth uint8

const (
	no truth = iota
	yes
	depends
)

// classifier finds the classes (tally.Class) of an aggregate's rows, either in the snapshot or as they were before the pass's changes.
//
// For the latter it undoes the changes that the view has been given. That is not quite the earlier state, since the view
// does not hear of all changes. But it hears of each that could alter the class of a row, so the classes are the same.
type classifier struct {
	stage *stage
	past  *past       // nil for the snapshot
	text  tally.Class // a stack, for the conditions that are being decided
	known map[string]knownTerm
}

// knownTerm is what a subquery has come to for one join value.
type knownTerm struct {
	truth truth
	text  string
}

// past is what a pass's changes have done to the rows of an aggregate's subqueries. Each key ends with a subquery's number.
type past struct {
	changed map[string]bool      // by a row's key
	rows    map[string][]row.Row // by a join value: the old versions of the changed rows that passed the subquery's tests
	// tooCostly says that a lookup has given up, so that the aggregate has to be read again.
	tooCostly bool
}

func (s *stage) undo(changes []*store.Change) *past {
	p := &past{changed: map[string]bool{}, rows: map[string][]row.Row{}}
	for _, n := range s.node.below {
		for _, c := range changes {
			if c.Table != n.Query.Table || !c.Alters(n.reads) {
				continue
			}
			s.Spend(1)
			s.keyOf(c)
			if p.changed[string(s.keyFor(n))] = true; !n.passes(&s.Reader, c.Old.Row) {
				continue
			}
			if _, joins := s.hashJoin(n, c.Old.Row, false); joins {
				key := string(s.keyFor(n))
				p.rows[key] = append(p.rows[key], c.Old.Row)
			}
		}
	}
	return p
}

// keyFor makes the pass's key that of one subquery.
func (p *pass) keyFor(n *Node) []byte {
	p.key = binary.BigEndian.AppendUint16(p.key, uint16(slices.Index(p.plan.subqueries, n)))
	return p.key
}

// classOf takes a row that passes the aggregate's own tests, and reports whether it counts for anybody. The class is valid
// until the next call.
func (f *classifier) classOf(cells row.Row) (_ tally.Class, counts bool) {
	f.text = slices.Grow(f.text[:0], 1) // as a cell, nil would be NULL
	counts = f.decideParts(f.stage.node, f.stage.node.Source.Rest, no, cells) != no
	return f.text, counts
}

// decide pushes a term only if it returns depends.
func (f *classifier) decide(n *Node, c *query.Cond, cells row.Row) truth {
	switch c.Op {
	case query.And:
		return f.decideParts(n, c.Parts, no, cells)
	case query.Or:
		return f.decideParts(n, c.Parts, yes, cells)
	case query.Exists:
		return f.lookUp(f.stage.plan.subqueries[c.Subquery()], cells)
	case query.NotExists:
		start := len(f.text)
		found := f.lookUp(f.stage.plan.subqueries[c.Subquery()], cells)
		if found == depends {
			f.text = f.text.Negated(start)
			return depends
		}
		return truthOf(found == no)
	case query.Deferred:
		f.pushTest(c, cells)
		return depends
	case query.Mention, query.NotMention: // only in the past, whose tokens have been noted
		return truthOf(c.TestMention(n.Query.Table, cells, f.stage.Args, &f.stage.judge.tokens, func([]byte) {}))
	}
	return truthOf(f.stage.Passes(n.Query.Table, []*query.Cond{c}, cells))
}

func truthOf(is bool) truth {
	if is {
		return yes
	}
	return no
}

// decideParts decides an or, for which one yes is enough, or an and, for which one no is.
func (f *classifier) decideParts(n *Node, parts []*query.Cond, enough truth, cells row.Row) truth {
	start, terms := len(f.text), 0
	for _, part := range parts {
		switch f.decide(n, part, cells) {
		case enough:
			f.text = f.text[:start]
			return enough
		case depends:
			terms++
		}
	}
	if terms == 0 {
		return truthOf(enough == no)
	} else if terms > 1 {
		f.text = f.text.Joined(start, enough == yes)
	}
	return depends
}

func (f *classifier) pushTest(c *query.Cond, cells row.Row) {
	read, next := row.Row(f.stage.piece[:0]), 0
	for _, s := range c.Order {
		for ; next < s.Column; next++ {
			read = read.Append(nil)
		}
		read, next = read.Append(cells.Cell(s.Column)), next+1
	}
	f.text, f.stage.piece = f.text.AppendTest(c.Token.Number, read), read
}

func (f *classifier) lookUp(n *Node, parent row.Row) truth {
	if _, joins := f.stage.hashJoin(n, parent, true); !joins {
		return no
	} else if known, ok := f.known[string(f.stage.keyFor(n))]; ok {
		f.text = append(f.text, known.text...)
		return known.truth
	}
	key, start := string(f.stage.key), len(f.text)
	found := f.search(n, parent, key)
	if f.known == nil || mostRemembered.ExceededBy(len(f.known)+1) {
		f.known = map[string]knownTerm{}
	}
	f.known[key] = knownTerm{found, string(f.text[start:])}
	return found
}

// search ends at the first row that may pass. A subquery that has a Deferred test has no second row.
func (f *classifier) search(n *Node, parent row.Row, joinValue string) (found truth) {
	s := f.stage
	mayPass := func(cells row.Row) bool {
		found = f.decideParts(n, n.Source.Rest, no, cells)
		return found != no
	}
	if f.past == nil {
		s.router.WatchJoin(&n.routing, parent)
		s.Each(access.Request{Source: n.Source, Parent: parent, Want: 1}, func(r store.Stored) bool { return mayPass(r.Row) })
		return found
	}
	if slices.ContainsFunc(f.past.rows[joinValue], mayPass) {
		return found
	}
	request := access.Request{Source: n.undriven, Parent: parent, Want: 1, Most: int(s.fillWork) + s.slack()}
	outcome := s.Each(request, func(r store.Stored) bool {
		s.key = n.Query.Table.Indexes[0].AppendSortKey(s.key[:0], r.Row)
		return !f.past.changed[string(s.keyFor(n))] && mayPass(r.Row)
	})
	f.past.tooCostly = f.past.tooCostly || outcome == access.GaveUp
	return found
}

// admits reports whether the rows of a class count for the view's user. The tests are those of a node of sums.
func (j *judge) admits(tests []*Node, c tally.Class) bool {
	return c.Counts(func(number uint8, cells row.Row) bool {
		return j.decide(tests[number], tests[number].Query.Where, cells)
	})
}
