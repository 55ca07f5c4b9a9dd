package query

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Function is what an aggregate computes.
type Function uint8

// The functions. Each means what it does in SQL, and Count is count(*).
const (
	Count Function = iota
	Sum
	Avg
	Min
	Max
)

var functionNames = []string{"count", "sum", "avg", "min", "max"}

func (f Function) String() string { return functionNames[f] }

// Aggregate turns a query, or a relation, from a list of rows into one value, or into one value for each group of rows.
// A node sends only those values, as rows of row.Aggregates. Only a count without groups can have a Limit, which caps it.
type Aggregate struct {
	Function Function
	Column   int   // unless the function is Count
	Group    []int // the columns to group by
	Top      *Top  // if it has only some of its groups, or in another order

	Role Role
	// Speculative marks subtotals of which each user may need only a small part, so that they may not be worth much work.
	Speculative bool

	name traced.Value
	slot int
}

// Role says which half of a divided aggregate this is (compile/subtotals.go).
type Role uint8

// The roles.
const (
	Undivided Role = iota
	Subtotals      // it has no Name, and is exported
	Sums           // the query's Related are not relations, but the tests that the subtotals defer, each on its table
)

// Is reports whether the query is an aggregate in a role.
func (q *Query) Is(role Role) bool { return q.Aggregate != nil && q.Aggregate.Role == role }

// Halves returns the aggregate in the roles Subtotals and Sums.
func (a Aggregate) Halves() (subtotals, sums *Aggregate) {
	a.Role = Sums
	return &Aggregate{Function: a.Function, Column: a.Column, Group: a.Group, Role: Subtotals, name: traced.Constant(nil)}, &a
}

// Name starts the key of each of an aggregate's rows. It is a hash of the query as the client sent it, and of the aggregate's
// place there, so the client can work it out too. In a generic form it is an argument, and NameIn returns it.
func (a *Aggregate) Name() []byte { return a.name.Bytes() }

// NameIn returns the Name of an aggregate of a generic form.
func (a *Aggregate) NameIn(args *row.Split) []byte { return args.Cell(a.slot) }

// Columns returns the columns that the aggregate reads.
func (a *Aggregate) Columns() []int {
	switch {
	case a == nil:
		return nil
	case a.Function == Count:
		return a.Group
	}
	return append(slices.Clip(a.Group), a.Column)
}

// AppendOf adds to dst the cell row.AggregateOf for a parent row.
func (q *Query) AppendOf(dst row.Row, name []byte, parent row.Row) row.Row {
	dst = append(dst, name...)
	for _, j := range q.On {
		dst = dst.Append(parent.Cell(j.Parent))
	}
	return dst
}

// AppendGroup adds to dst the cell row.AggregateGroup for a row.
func (q *Query) AppendGroup(dst, cells row.Row) row.Row {
	for _, column := range q.Aggregate.Group {
		dst = dst.Append(q.Table.Cell(cells, column))
	}
	return dst
}

// Rank orders the values of a Min or a Max, with the result first. Equal values that are spelled differently, such as
// 1.0 and 1.00, are ordered by their bytes, so that every node picks the same.
func (a *Aggregate) Rank(t *row.Table, x, y row.Cell) int {
	order := t.Type(a.Column).Compare(x, y)
	if a.Function == Max {
		order = -order
	}
	return cmp.Or(order, bytes.Compare(x, y))
}

// parseAggregate returns nil for a query that has none. The rest of q has been parsed.
func parseAggregate(fields map[string]any, q *Query, parent *row.Table) (*Aggregate, error) {
	if fields["aggregate"] == nil && fields["group"] == nil {
		return nil, nil
	}
	a, err := parseFunction(fields["aggregate"], q.Table)
	if err != nil {
		return nil, fmt.Errorf("aggregate: %w", err)
	}
	names, ok := fields["group"].([]any)
	if fields["group"] != nil && (!ok || len(names) == 0) {
		return nil, errors.New("group must be a list of columns")
	}
	for _, name := range names {
		column, err := FindColumn(q.Table, name, func(t *row.Type) error {
			if text, _ := name.(string); t.Kind == row.Numeric && row.IsComputed(q.Table.Column(text)) {
				return nil // it has no trailing zeros
			}
			return cmp.Or(t.CheckEquality(), t.CheckGroup(), checkOneSpelling(t))
		})
		if err != nil {
			return nil, fmt.Errorf("group: %w", err)
		} else if name == a.Function.String() || slices.Contains(a.Group, column) {
			return nil, fmt.Errorf("group: the answer would have two fields called %q", name)
		}
		a.Group = append(a.Group, column)
	}
	for _, j := range q.On {
		if err := cmp.Or(checkOneSpelling(q.Table.Type(j.Child)), checkOneSpelling(parent.Type(j.Parent))); err != nil {
			return nil, fmt.Errorf("on: %s.%s %w", q.Table.Name, q.Table.Columns[j.Child].Name, err)
		}
	}
	switch {
	case fields["related"] != nil:
		return nil, errors.New("an aggregate has no rows, so it cannot have related rows")
	case q.Limit != NoLimit && (a.Function != Count || a.Group != nil):
		return nil, errors.New("of the aggregates, only a count without groups can have a limit; that of groups belongs in \"top\"")
	}
	return a, nil
}

func parseFunction(tree any, t *row.Table) (a *Aggregate, err error) {
	words, _ := tree.([]any)
	function := slices.IndexFunc(functionNames, func(name string) bool { return len(words) > 0 && words[0] == name })
	if function < 0 || len(words) != 1+min(function, 1) {
		return nil, errors.New(`it must be ["count"], or "sum", "avg", "min" or "max" with a column, as in ["sum", "price"]`)
	}
	switch a = (&Aggregate{Function: Function(function)}); a.Function {
	case Sum, Avg:
		a.Column, err = FindColumn(t, words[1], checkSummable)
	case Min, Max:
		a.Column, err = FindColumn(t, words[1], (*row.Type).CheckOrder)
	}
	return a, err
}

func checkSummable(t *row.Type) error {
	if t.Kind != row.Int && t.Kind != row.Numeric {
		return fmt.Errorf("is of the type %s, and only integers and numerics can be added up exactly", t.Name)
	}
	return nil
}

// checkOneSpelling is for the columns whose cells go into the key of an aggregate's row.
func checkOneSpelling(t *row.Type) error {
	if !t.Canonical() {
		return fmt.Errorf("is of the type %s, whose equal values can be spelled differently, "+
			"so an aggregate cannot be grouped or joined by it", t.Name)
	}
	return nil
}

var (
	errAggregateInExists = errors.New("exists: its subquery cannot be an aggregate")
	errAggregateVia      = errors.New("via: a many-to-many relation cannot be an aggregate; aggregate its junction table instead")
)

// nameStatements gives each aggregate and assertion of a query that has just been bound its Name.
func (b *binder) nameStatements(t *Template, root *Query) {
	var request []traced.Value
	for _, name := range slices.Sorted(slices.Values(t.Params)) {
		request = append(request, traced.Constant([]byte{0}), b.Read(paramNumber(slices.Index(t.Params, name))))
	}
	params := traced.Concat(request...)
	var visit func(q *Query, path string)
	visit = func(q *Query, path string) {
		if q.Aggregate != nil {
			q.Aggregate = new(*q.Aggregate)
			q.Aggregate.name = traced.Derived(aggregateName{t, path}, params)
		} else if q.Assertion != nil {
			q.Assertion = &Assertion{name: traced.Derived(aggregateName{t, path}, params)}
		}
		for _, r := range q.Related {
			if q.Junction {
				visit(r.Query, path)
			} else {
				visit(r.Query, path+"\x00"+r.Name)
			}
		}
	}
	visit(root, "")
}

// aggregateName derives a Name from a query's params, each after a zero byte.
type aggregateName struct {
	of   *Template
	path string
}

func (a aggregateName) Append(dst []byte, params row.Row) ([]byte, error) {
	return binary.BigEndian.AppendUint64(dst, protocol.Fingerprint(a.path, slices.Concat(a.of.Text, params))), nil
}

func (e *encoder) aggregate(a *Aggregate) {
	if a == nil {
		e.ints(-1)
		return
	}
	e.ints(int(a.Function), a.Column, int(a.Role), int(bit(a.Speculative)), len(a.Group))
	e.ints(a.Group...)
	e.args = append(e.args, a.name)
	e.top(a.Top)
}

func (n *numberer) aggregate(a *Aggregate) *Aggregate {
	if a == nil {
		return nil
	}
	out := *a
	out.name, out.slot = traced.Value{}, int(n.slots)
	n.slots++
	return out.withTopBounds(n.cond)
}
