// Package query owns the query language: its trees, how they are parsed from JSON and filled with params and claims, and what
// each test means for one row. Nodes and the Go client share it. Package permit joins a query with the rules, package compile
// turns the result into the forms of views, and packages ivm and ivm/access find the rows.
//
// Trees are never changed once returned. Any goroutine may use anything here but a Binding and its Inputs.
package query

import (
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// NoLimit is the Limit of a query that has none.
const NoLimit = -1

// Query is a checked query or subquery.
type Query struct {
	Table   *row.Table
	On      []Join     // sorted by child column; none at the root
	Where   *Cond      // never nil; includes the cursor
	Order   []row.Sort // total
	Limit   int
	Related []Related // sorted by name

	// Aggregate, if set, is what the client gets in the place of the rows. Such a query has no Related.
	Aggregate *Aggregate

	// Assertion, if set, is what the client gets in the place of the evidence against the rows that are not listed.
	Assertion *Assertion
	// Ranking, if set, takes the place of the Order, which then only has the own columns that it reads.
	Ranking *Ranking

	// Computed lists its computed columns (computed.go), which an answer shows after the others. Only a client uses it.
	Computed []int
	// Select lists the columns that an answer shows, or is nil for all. Only a client uses it.
	Select []int
	// Families and Chosen are none unless the table is divided into column families (permit/family.go) and the query is no rule's.
	// Families are then those that the query uses, and that a view keeps of its rows. Chosen are those that an answer shows.
	Families, Chosen row.Families

	// Junction marks the first half of a many-to-many relation. Its one Related is the second half. A node runs both as
	// ordinary relations, and a client shows the rows of the second in the place of the junction's.
	Junction bool

	// Unsent marks a list whose rows are only the parents of subtotals.
	Unsent bool
	// Exports lists, in the shared part of a query, the sets of columns by which the personal part joins to its rows.
	Exports [][]int
	// Feed is, at a root of the personal part, which export of the shared part supplies its parents. Exports are
	// numbered in preorder, and the subtotals of an aggregate are one.
	Feed int
}

// Join says that a child's column equals its parent's, neither being NULL.
type Join struct{ Child, Parent int }

// Related is a list of child rows for each result row.
type Related struct {
	Name  string
	Query *Query
}

// Op is the kind of a condition.
type Op uint8

// The kinds of condition. There is no "not": it is pushed into the tests and into Exists, where SQL's unknown can be
// treated as false. So every condition is simply true or false.
const (
	True Op = iota
	False
	Equal
	NotEqual
	Less
	LessEqual
	Greater
	GreaterEqual
	In
	NotIn
	Like
	NotLike
	ILike
	NotILike
	IsNull
	NotNull
	Contains // this and the next three are only the Op of a NestedTest
	NotContains
	Overlaps
	NotOverlaps
	After
	Nested
	Search // by words (search.go)
	NotSearch
	Compare // of two columns (expression.go)
	Exists
	NotExists
	Lookup // is always true, and finds a row or a total for a Ranking
	And
	Or
	Mention    // the Column has one of the tokens that a common view is granted (compile/common.go)
	NotMention // it is not NULL, and has none
	Deferred   // a test of the columns in Order, which subtotals leave to each user (compile/subtotals.go)
	HasType    // this and the next are only the Op of a NestedTest in a rule (jsonclaim.go)
	LacksType
)

// Cond is a condition on one row.
//
// A new field or Op has to be known in all these places. The compiler does not say when one is missed, and the result is a
// wrong answer:
//
//   - compareConds, or conditions that differ only in it are taken for repeats, and one is dropped;
//   - encoder.cond, or queries that differ only in it share one view;
//   - the callers of NewExists, which rebuild a subquery from the fields that matter when read rules are applied, and lose
//     anything else. So test it on a table that has a rule;
//   - permit/scope.go, which drops conditions that others imply, and compile/gate.go, which takes a subquery to need only one row;
//   - Cond.reads and AppendColumns, which say what columns it depends on;
//   - the other evaluators: both clients, the SQL of write rules (write/rule.go), and the oracle.
type Cond struct {
	Op Op
	// Compares is how a Compare tests its first column against its second: by one of Equal to GreaterEqual.
	Compares Op
	// Inclusive makes an After also pass the rows that tie with its cursor.
	Inclusive bool
	// Rule marks an Exists or NotExists that comes from a rule, so that the rows it reads are never sent.
	Rule bool
	// CostlyTest marks a test whose cost the client chooses (permit/costly.go). It changes no answer, so compareConds ignores it.
	CostlyTest bool
	Token      TokenKind // of a Mention or NotMention; a Deferred has only its Number
	slot       int32     // in a generic form: which argument has the Values, or the number of the subquery

	Column   int          // of a test; or the number of a Ranking's subquery
	Operands traced.Value // of a test, as the compiler has them; see Values
	Order    []row.Sort   // of a test that reads several columns: those of a cursor, or those that are searched or compared
	Nested   *NestedTest  // of Nested, whose Values are of the column's ElementType
	Parts    []*Cond      // of And and Or: two or more
	Query    *Query       // of Exists, NotExists and Lookup; only its Table, On, Where, Families and Aggregate matter
	Claims   ClaimSet     // from which the Values came
}

// Values returns those of a test that has been bound: one for a comparison, any number for In and NotIn, none of them NULL;
// a cursor; or words.Needles.
func (c *Cond) Values() []row.Cell { return slices.Collect(c.Operands.Bytes().All()) }

// With returns a test with some Values.
func (c Cond) With(values ...row.Cell) *Cond {
	c.Operands = traced.Constant(appendCells(nil, values))
	return &c
}

func (c *Cond) hasValues() bool {
	op := c.Op
	if op == Nested {
		op = c.Nested.Op
	}
	return !slices.Contains([]Op{True, False, IsNull, NotNull, Compare, Exists, NotExists, Lookup, And, Or, Mention, NotMention, Deferred}, op)
}

// Values are the params of a query or the claims of a token, by name.
type Values map[string]json.RawMessage
