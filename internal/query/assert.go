package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// A client computes each answer from its replica. So for a list it needs the proof that the listed rows pass, and also that the
// others do not. The second can cost far more than the answer: an invoice for each job that "the 20 newest jobs without an
// invoice" passes over. A client may therefore ask the node to assert a list. It then gets the first proof, and the keys of the
// listed rows in the place of the second. See protocol/README.md, under "Assertions".
//
// The request is a field of the query, and not of the socket, since tabs of different releases can share one socket.

// Assertion says that the node tells a client which rows a list has, as rows of row.Aggregates.
type Assertion struct {
	name traced.Value
	slot int
}

// Name is as for an Aggregate.
func (a *Assertion) Name() []byte { return a.name.Bytes() }

// NameIn returns the Name of an assertion of a generic form.
func (a *Assertion) NameIn(args *row.Split) []byte { return args.Cell(a.slot) }

// AppendAssertion adds to dst the row of row.Aggregates which says that a list has one of its table's rows.
func (q *Query) AppendAssertion(dst row.Row, name []byte, listed row.Row) row.Row {
	var room [64]byte
	return dst.Append(name).Append(row.Cell(q.Table.AppendKey(room[:0], listed))).Append(row.Cell{1}).Append(row.Cell{0}).Append(nil)
}

var errAssert = errors.New("assert: only a list whose rows are shown can be asserted")

// parseAssertion returns nil for a query that asks for none. Its Aggregate has been parsed.
func (p *parser) parseAssertion(tree any, q *Query) (*Assertion, error) {
	switch asked, ok := tree.(bool); {
	case !ok && tree != nil:
		return nil, errors.New("assert must be true or false")
	case !asked:
		return nil, nil
	case q.Aggregate != nil || p.inExists > 0:
		return nil, errAssert
	}
	p.stated = true
	return new(Assertion), nil
}

// WithAssertions returns a query as a client sends it. It asks for an assertion of each list that has an end, and that
// is a many-to-many relation, has a negated exists or is ordered by a relation. The last needs one with any cursor too, as does any
// list with "having". A list that has the field "assert" is left as it is.
func WithAssertions(text []byte) []byte {
	if !bytes.Contains(text, []byte(`"not"`)) && !bytes.Contains(text, []byte(`"via"`)) && !bytes.Contains(text, []byte(".")) &&
		!bytes.Contains(text, []byte(`"having"`)) {
		return text
	}
	tree, err := Decode(text)
	if err != nil || !json.Valid(text) || !askForAssertions(tree) {
		return text
	}
	asking, _ := json.Marshal(tree) // it came out of JSON
	return asking
}

// askForAssertions reports whether it has changed the tree.
func askForAssertions(tree any) (changed bool) {
	fields, _ := tree.(map[string]any)
	ends := fields["limit"] != nil || len(ThroughCursors(fields["through"])) > 0
	needs := ends && (fields["via"] != nil || deniesExists(fields["where"], false)) ||
		(ends || fields["after"] != nil || fields["start"] != nil) && ordersByRelation(fields) || fields["having"] != nil
	if needs && fields["assert"] == nil && fields["aggregate"] == nil {
		fields["assert"], changed = true, true
	}
	related, _ := fields["related"].(map[string]any)
	for _, child := range related {
		changed = askForAssertions(child) || changed
	}
	return changed
}

// deniesExists reports whether the JSON of a condition has a negated exists, at any depth.
func deniesExists(tree any, negated bool) bool {
	fields, _ := tree.(map[string]any)
	if sub, ok := fields["exists"].(map[string]any); ok {
		return negated || deniesExists(sub["where"], false)
	} else if fields["not"] != nil {
		return deniesExists(fields["not"], !negated)
	}
	and, _ := fields["and"].([]any)
	or, _ := fields["or"].([]any)
	return slices.ContainsFunc(slices.Concat(and, or), func(part any) bool { return deniesExists(part, negated) })
}

func (e *encoder) assertion(q *Query) {
	if e.ints(traced.Truth(q.Assertion != nil)); q.Assertion != nil {
		e.args = append(e.args, q.Assertion.name)
	}
}

func (n *numberer) assertion(a *Assertion) *Assertion {
	if a == nil {
		return nil
	}
	n.slots++
	return &Assertion{slot: int(n.slots) - 1}
}
