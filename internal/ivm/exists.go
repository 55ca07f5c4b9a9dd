package ivm

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// exists is the operator for an exists or not-exists subquery. It keeps no state. To judge a parent row it looks the
// answer up in the copy, whose indexes all views share. When one of its own rows changes, it follows the join backwards
// to the parent rows (reversal.go), and has the list judge those again. This is a delta join, and it means that a search
// which passes over 80,000 rows retains nothing for them.
type exists struct{ node *Node }

// verdict is whether a row meets a condition, and the evidence: the other rows that a client needs to come to the same
// conclusion from its replica alone. protocol/README.md says which those are. In an asserted list, a row that
// passes also has its assertion, and one that fails has no witnesses. In a common view, the evidence ends with the mentions of the
// users for whom the verdict may be another (common.go).
type verdict struct {
	passes   bool
	evidence []rows.Row
}

// matters reports whether a list has to keep a row with this verdict.
func (v verdict) matters() bool { return v.passes || len(v.evidence) > 0 }

// witness is a row that satisfies a subquery. It lies in the snapshot, and is copied only for a row that a list keeps.
type witness struct {
	node   *Node
	stored store.Stored
	// copies is set once a finding has the witness, so that all the rows which need it share one copy.
	copies *[]rows.Row
}

// finding is what a pass remembers of a subquery for one join value.
type finding struct {
	found     bool
	witnesses []witness
	mentions  []rows.Row
}

// judge is the part of a pass that decides whether rows pass their conditions, and gathers the evidence for that.
type judge struct {
	pass       *pass
	evidence   []witness          // a stack, for the conditions that are being judged
	mentions   []rows.Row         // likewise
	findings   map[string]finding // by join value and subquery
	remembered int                // the bytes of the findings
	tokens     query.TokenRoom
}

// verdict decides the subqueries of a node's condition, for a row that passes its other tests.
func (j *judge) verdict(n *Node, cells row.Row) verdict {
	if len(n.Source.Rest) == 0 && n.Query.Assertion == nil {
		return verdict{passes: true}
	} else if s, t := n.shortcut, n.Query.Table; s != nil && j.pass.Passes(t, s.Readable, cells) && !j.pass.Passes(t, s.Costly, cells) {
		return verdict{}
	}
	v := verdict{passes: j.decideParts(n, n.Source.Rest, false, cells)}
	if n.Query.Assertion != nil && v.passes {
		v.evidence = []rows.Row{j.assert(n.Query, cells)}
	} else if n.Query.Assertion != nil {
		j.dropEvidence(0, len(j.evidence))
	}
	if size := len(j.evidence) + len(j.mentions); size > 0 {
		v.evidence = slices.Grow(v.evidence, size)
		for _, w := range j.evidence {
			v.evidence = j.appendCopies(v.evidence, w)
			j.pass.Spend(0) // copying is work, and may call for a pause
		}
		v.evidence = append(v.evidence, j.mentions...)
		clear(j.evidence)
		j.evidence, j.mentions = j.evidence[:0], j.mentions[:0]
	}
	return v
}

// assert returns the row which tells a client that a list has one of its table's rows. Its key is all that it says, so it has the
// earliest version, and is not sent again to a client that resumes with that key.
func (j *judge) assert(q *query.Query, cells row.Row) rows.Row {
	p := j.pass
	p.piece = q.AppendAssertion(p.piece[:0], q.Assertion.NameIn(p.Args), cells)
	return p.copyOf(row.Aggregates, store.Stored{Row: p.piece})
}

func (j *judge) appendCopies(evidence []rows.Row, w witness) []rows.Row {
	if w.node.Hidden { // it only gives a rank
		return evidence
	} else if w.copies == nil {
		return j.pass.appendWitness(evidence, w.node, w.stored)
	}
	if *w.copies == nil {
		*w.copies = j.pass.appendWitness(nil, w.node, w.stored)
	}
	return append(evidence, *w.copies...)
}

// dropEvidence takes the witnesses between two places out of the stack.
func (j *judge) dropEvidence(from, to int) { j.evidence = slices.Delete(j.evidence, from, to) }

// decide returns the truth of a condition, and pushes its evidence.
func (j *judge) decide(n *Node, c *query.Cond, cells row.Row) bool {
	switch c.Op {
	case query.And, query.Or:
		return j.decideParts(n, c.Parts, c.Op == query.Or, cells)
	case query.Exists, query.NotExists:
		return j.lookUp(j.pass.plan.subqueries[c.Subquery()], cells) == (c.Op == query.Exists)
	case query.Lookup:
		if c.Query.Aggregate == nil { // a total is read only for a row that passes all the rest
			j.lookUp(j.pass.plan.subqueries[c.Subquery()], cells)
		}
		return true
	case query.Mention, query.NotMention:
		return j.mention(n, c, cells)
	}
	return j.pass.Passes(n.Query.Table, []*query.Cond{c}, cells)
}

// decideParts decides an or, for which one true part is enough, or an and, for which one false part is.
func (j *judge) decideParts(n *Node, parts []*query.Cond, enough bool, cells row.Row) bool {
	start, firstMention, decided := len(j.evidence), len(j.mentions), false
	for _, part := range parts {
		mark, mentioned := len(j.evidence), len(j.mentions)
		switch truth := j.decide(n, part, cells); {
		case truth != enough && decided:
			j.dropEvidence(mark, len(j.evidence))
		case truth != enough:
		case len(j.evidence) == mark: // it decides without any evidence, so the others' is not needed
			j.dropEvidence(start, mark)
			j.keepMentions(firstMention, mentioned)
			return enough
		case !decided:
			j.dropEvidence(start, mark)
			decided = true
		}
	}
	return decided == enough
}

// lookUp reports whether a subquery has a row for a parent, and pushes the evidence.
func (j *judge) lookUp(n *Node, parent row.Row) bool {
	if n.toOneParent {
		return j.search(n, parent)
	}
	// Many parents may have this join value, such as all the issues of a project, so the pass remembers the answer.
	if _, ok := j.pass.hashJoin(n, parent, true); !ok {
		return false
	}
	j.pass.key = binary.AppendUvarint(j.pass.key, uint64(slices.Index(j.pass.plan.subqueries, n)))
	if known, ok := j.findings[string(j.pass.key)]; ok {
		j.evidence, j.mentions = append(j.evidence, known.witnesses...), append(j.mentions, known.mentions...)
		return known.found
	}
	key, start, firstMention := string(j.pass.key), len(j.evidence), len(j.mentions)
	j.pass.router.WatchJoin(&n.routing, parent)
	found := j.search(n, parent)
	j.remember(key, found, j.evidence[start:], j.mentions[firstMention:])
	return found
}

var mostRemembered = threshold.New("findings in a pass", 1<<14, 1, 3)

func (j *judge) remember(key string, found bool, witnesses []witness, mentions []rows.Row) {
	const perFinding = 128
	if j.findings == nil || mostRemembered.ExceededBy(len(j.findings)+1) || j.remembered > j.pass.env.MaxBytes {
		j.findings, j.remembered = map[string]finding{}, 0
	}
	for i := range witnesses {
		if witnesses[i].copies == nil {
			witnesses[i].copies = new([]rows.Row)
		}
	}
	j.findings[key] = finding{found, slices.Concat(witnesses), slices.Concat(mentions)}
	j.remembered += perFinding + bytesOf(witnesses) + bytesOf(mentions)
}

func (j *judge) search(n *Node, parent row.Row) bool {
	start, firstMention := len(j.evidence), len(j.mentions)
	return access.Satisfied == j.pass.Each(access.Request{Source: n.Source, Parent: parent, Want: 1}, func(found store.Stored) bool {
		mark, mentioned := len(j.evidence), len(j.mentions)
		if !j.decideParts(n, n.Source.Rest, false, found.Row) {
			return false // its evidence stays, and is needed if no other row passes
		}
		if j.dropEvidence(start, mark); !n.Hidden || n.Ranks > 0 {
			j.evidence = append(j.evidence, witness{node: n, stored: found})
		} else { // any row will do, so it does not matter for whom an earlier one would have passed
			j.keepMentions(firstMention, mentioned)
		}
		return true
	})
}

func (e exists) apply(s *stage, changes []*store.Change) {
	n, until := e.node, s.Work+int(s.fillWork)+s.slack()
	for _, c := range changes {
		if s.reread {
			return
		} else if c.Table != n.Query.Table {
			continue
		}
		s.Spend(1)
		had, has := n.passesBoth(&s.Reader, c)
		switch {
		case !had && !has:
		case !c.Alters(n.reads) && n.Hidden:
		case !c.Alters(n.reads) && (!shortList.ExceededBy(len(s.entries)) || !n.toOneListRow()):
			s.replaceEvidence(c.Table, c.New)
		default:
			sameParents := had && has && !slices.ContainsFunc(n.Query.On, func(j query.Join) bool {
				return !c.Old.Row.Cell(j.Child).Same(c.New.Row.Cell(j.Child))
			})
			if sameParents {
				reversal{stage: s, until: until, adds: true, admits: true, expels: true}.follow(n, c.New.Row)
				continue
			}
			if had {
				reversal{stage: s, until: until, admits: n.negated || n.bothWays, expels: !n.negated || n.bothWays}.follow(n, c.Old.Row)
			}
			if has {
				reversal{stage: s, until: until, adds: true, admits: !n.negated || n.bothWays, expels: n.negated || n.bothWays}.follow(n, c.New.Row)
			}
		}
	}
}

// toOneListRow reports whether a row of a subquery leads back to at most one row of its list.
func (n *Node) toOneListRow() bool { return n == n.list || n.toOneParent && n.Parent.toOneListRow() }

// replaceEvidence puts the new version of a row wherever the list has an older one as evidence.
func (s *stage) replaceEvidence(of *row.Table, now store.Stored) {
	var fresh rows.Row
	s.key = of.AppendKey(s.key[:0], now.Row)
	s.Spend(len(s.entries) / 8)
	for i, evidence := range s.list.evidence {
		for j, old := range evidence {
			if old.Table() != of.ID || !bytes.HasPrefix(old.KeyCells(), s.key) { // the key of a piece goes on with its family
				continue
			}
			if of.Families() != 0 {
				fresh = s.keep(of, now, of.FamiliesIn(old.Cells()))
			} else if fresh.IsZero() {
				fresh = s.keep(of, now, 0)
			}
			if evidence[j] = fresh; s.entries[i].shown {
				s.countRow(old, -1)
				s.countRow(fresh, 1)
			}
		}
	}
}
