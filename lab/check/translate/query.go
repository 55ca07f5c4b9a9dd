package translate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Query is a QUERY or a SUBQUERY of lab/workloads.md.
type Query struct {
	From     string
	Via      *Query // the junction of a many-to-many relation, which On then joins to
	On       map[string]string
	Computed map[string]computed
	Where    *condition
	Having   *condition
	Order    [][]string
	After    map[string]json.RawMessage
	Start    map[string]json.RawMessage
	Limit    *int
	Select   []string
	Related  map[string]*Query

	Aggregate []string // the function, and its column if it has one
	Group     []string
	Top       *Query // of the groups
	Assert    bool

	ranked bool // it is a junction of which a replica needs only some rows
}

// ByJunction returns a many-to-many relation as the two ordinary ones that say which rows a replica needs for it.
func (q *Query) ByJunction() (junction, target *Query) {
	junction, target = new(*q.Via), new(*q)
	junction.Select, junction.Related, target.Via = []string{}, map[string]*Query{"": target}, nil
	junction.ranked = q.Assert && q.Limit != nil
	return junction, target
}

func (q *Query) empty() bool { return q.Limit != nil && *q.Limit == 0 }

func (q *Query) RelatedNames() []string { return slices.Sorted(maps.Keys(q.Related)) }

// filter returns all that a row must pass: the where, the having and the cursor.
func (q *Query) filter() *condition {
	all := &condition{form: formAnd}
	if q.Where != nil {
		all.add(q.Where)
	}
	if q.Having != nil {
		all.add(&condition{form: formHaving, query: q})
	}
	if len(q.After)+len(q.Start) > 0 {
		all.add(&condition{form: formCursor, query: q})
	}
	return all
}

type form int

const (
	formAnd form = iota // with no branches, true
	formOr              // with no branches, false
	formTest
	formClaim // a test of a claim against constants
	formCursor
	formHaving
	formExists
)

// condition is a COND with each not pushed down, so that an and or an or is never negated.
type condition struct {
	form     form
	negated  bool
	branches []*condition
	query    *Query

	column, operator string
	path             []string // the keys that lead into the column; not nil if the test has a path
	value, claim     json.RawMessage
	other            string // the column that it is compared with, in the place of a value
}

func (c *condition) add(branch *condition) {
	if branch.form == c.form {
		c.branches = append(c.branches, branch.branches...)
	} else {
		c.branches = append(c.branches, branch)
	}
}

func (c *condition) negate() {
	switch c.form {
	case formAnd:
		c.form = formOr
	case formOr:
		c.form = formAnd
	default:
		c.negated = !c.negated
	}
	for _, branch := range c.branches {
		branch.negate()
	}
}

func (c *condition) UnmarshalJSON(data []byte) error {
	var constant bool
	if json.Unmarshal(data, &constant) == nil {
		if !constant {
			c.form = formOr
		}
		return nil
	}
	if test := [3]any{&c.column, &c.operator, &c.value}; data[0] == '[' {
		c.form = formTest
		if bytes.HasPrefix(bytes.TrimSpace(data[1:]), []byte("{")) {
			c.form, test[0] = formClaim, &c.claim
		} else if bytes.HasPrefix(bytes.TrimSpace(data[1:]), []byte("[")) {
			test[0] = &c.path
		}
		err := json.Unmarshal(data, &test)
		var value struct{ Expr []string }
		if json.Unmarshal(c.value, &value) == nil && len(value.Expr) == 2 && value.Expr[0] == "col" {
			c.other = value.Expr[1]
		}
		if len(c.path) > 0 {
			c.column, c.path = c.path[0], c.path[1:]
		}
		return err
	}
	var object struct {
		And, Or []*condition
		Not     *condition
		Exists  *Query
	}
	if err := json.Unmarshal(data, &object); err != nil {
		return err
	}
	switch {
	case object.Not != nil:
		*c = *object.Not
		c.negate()
	case object.Exists != nil:
		if c.form, c.query = formExists, object.Exists; c.query.Via != nil {
			junction, target := c.query.ByJunction()
			c.query = &Query{From: junction.From, On: junction.On, Where: &condition{form: formExists, query: target}}
		}
	case object.Or != nil:
		c.form = formOr
	case object.And == nil:
		return fmt.Errorf("%s is not a condition", data)
	}
	for _, branch := range slices.Concat(object.And, object.Or) {
		if branch == nil {
			return fmt.Errorf("%s has a null condition", data)
		}
		c.add(branch)
	}
	return nil
}

// Rule is a table's. A missing condition denies.
type Rule struct {
	Read, Write *condition
	Secret      []string
	Families    []family
}

func ParseRules(data json.RawMessage) (map[string]Rule, error) {
	rules := map[string]Rule{}
	if err := json.Unmarshal(data, &rules); err != nil {
		return nil, fmt.Errorf("the rules: %w", err)
	}
	return rules, nil
}

// Asked is a query with its parameters.
type Asked struct {
	Query  *Query
	Err    error // why it cannot be parsed
	Params map[string]json.RawMessage
	Text   string // of the query and the params that it uses, in one spelling
}

// Queries parses each text once. Any goroutine may use it.
type Queries struct{ parsed sync.Map }

func (qs *Queries) Ask(text json.RawMessage, params map[string]json.RawMessage) *Asked {
	cached, ok := qs.parsed.Load(string(text))
	if !ok {
		a := &Asked{Query: new(Query), Text: respell(text)}
		a.Err = json.Unmarshal(text, a.Query)
		cached, _ = qs.parsed.LoadOrStore(string(text), a)
	}
	a := *cached.(*Asked)
	a.Params = params
	spelled := a.Text
	for _, name := range slices.Sorted(maps.Keys(params)) {
		if quoted, _ := json.Marshal(name); strings.Contains(spelled, `"param":`+string(quoted)) {
			a.Text += " " + name + "=" + string(params[name])
		}
	}
	return &a
}

// respell writes a query with its names in order and no spaces, and without what a client adds on the wire.
func respell(text json.RawMessage) string {
	var tree any
	d := json.NewDecoder(bytes.NewReader(text))
	if d.UseNumber(); d.Decode(&tree) == nil {
		text, _ = json.Marshal(withoutAsserts(tree))
	}
	return string(text)
}
