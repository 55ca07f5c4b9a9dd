// Package query owns the query language of docs/workloads.md: it parses and checks a query, joins it with the user's
// read rules, puts it in canonical form and plans it. Most requests are not compiled in full, but by a recipe from an
// earlier one (signature.go, recipe.go).
//
// Trees are never changed once returned, and any goroutine may use anything here.
package query

import (
	"encoding/json"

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

	// Junction marks the first half of a many-to-many relation. Its one Related is the second half. A node runs both as
	// ordinary relations, and a client shows the rows of the second in the place of the junction's.
	Junction bool

	partial indexSet // in a plan, the partial indexes that it may use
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
	After
	IsUser  // only in a common form: the column has the value that the form leaves out
	NotUser // or another
	Exists
	NotExists
	And
	Or
)

// Cond is a condition on one row.
type Cond struct {
	Op     Op
	Column int        // of a test
	Values []row.Cell // one for a comparison, any number for In and NotIn, none of them NULL; for After, the cursor
	Order  []row.Sort // of After: the columns of the cursor
	Parts  []*Cond    // of And and Or: two or more
	Query  *Query     // of Exists and NotExists; only its Table, On and Where matter

	// Rule marks an Exists or NotExists that comes from a rule, so that the rows it reads are never sent.
	Rule bool

	personal bool // it tests for the token's sub

	slot int // in a plan, which argument holds the Values, or which of the operator's children runs the Query

	partial indexSet // in a plan, for a branch of a conjunct: the partial indexes that it may use
}

// Values are the params of a query or the claims of a token, by name.
type Values map[string]json.RawMessage
