// Package expr owns the expressions of computed columns: how they are read from JSON, their types, and their values.
//
// Each has the value of the SQL in docs/expressions.md, and none can fail on a row. Its cost is bounded, but for reading JSON.
// An Expr never changes, and any goroutine may use it.
package expr

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
)

// Limits on one expression.
const (
	MaxParts = 32 // functions, columns and constants
	// MaxDigits bounds the text of a number. A longer constant is refused, and a longer value of a row counts as NULL.
	MaxDigits        = 100
	maxConstantBytes = 256
	maxDecimals      = 30
)

// ErrTooLarge is wrapped by the error for an expression that is beyond a limit.
var ErrTooLarge = errors.New("expression too large")

// Expr is a checked expression, whose time zone is not yet filled in.
type Expr struct {
	From     []int // the columns that it reads
	Parts    int
	NeedZone bool

	root *part
}

// part is a function with its arguments, a column or a constant.
type part struct {
	op   op
	of   row.Type
	args []*part
	text string // as SQL would have it

	from     int      // of a column: its place in From
	constant row.Cell // also the decimals of a round, and the unit of a bucket
	path     []string
}

type op uint8

const (
	column op = iota
	constant
	add
	subtract
	multiply
	divide
	round
	coalesce
	bucket
	inJSON
)

var (
	numeric = row.Type{Kind: row.Numeric, Name: "numeric"}
	date    = row.Type{Kind: row.Date, Name: "date"}

	operators = map[string]op{"+": add, "-": subtract, "*": multiply, "/": divide}
	units     = []string{"day", "week", "month", "quarter", "year"}
	jsonTypes = map[string]row.Type{"number": numeric, "text": {Kind: row.Text, Name: "text"}, "boolean": {Kind: row.Bool, Name: "bool"}}
)

// Parse checks a decoded expression. Find gives the stored column of a name.
func Parse(tree any, t *row.Table, find func(name any) (int, error)) (e *Expr, err error) {
	p := parser{table: t, find: find}
	if p.root, err = p.part(tree, nil); err == nil && (p.root.op == column || p.From == nil) {
		err = errors.New("an expression needs a function and a column")
	}
	return &p.Expr, err
}

// Column returns the expression as a computed column. Without rules, each time that needs them is NULL.
func (e *Expr) Column(name string, rules *zone.Rules) *row.Computed {
	const mostCheapParts = 8
	c := &row.Computed{
		Column: row.Column{Name: name, Type: e.root.of, Nullable: true}, From: e.From, Formula: formula{e.root, rules},
		Text: e.root.text, Key: fmt.Sprintf("%q %s", name, e.root.text), Steps: e.root.steps(),
		Costly: e.Parts > mostCheapParts,
	}
	if rules != nil {
		c.Text, c.Key = c.Text+" in "+rules.Name, c.Key+rules.Hash
	}
	return c
}

// HasTwin reports whether the expression's column in a zone is another than in UTC, and close to that
// (row.Computed.Twin). Far from the present, a bucket of a bucket can be NULL in only one of the two.
func (e *Expr) HasTwin(rules *zone.Rules) bool {
	return rules != nil && rules != zone.UTC && !e.root.has(func(p *part) bool {
		return p.op == bucket && p.args[0].has((*part).takesZone)
	})
}

// steps is as in a row.Computed, for numbers of ordinary length. Only a quotient or a rounding always takes big
// numbers.
func (p *part) steps() int {
	steps := 12
	if p.op == divide || p.op == round {
		steps = 512
	}
	for _, arg := range p.args {
		steps += arg.steps()
	}
	return steps
}

func (p *part) takesZone() bool { return p.op == bucket && p.args[0].of.Name == "timestamptz" }

// has reports whether a function is true of a part, or of any part within it.
func (p *part) has(is func(*part) bool) bool {
	return is(p) || slices.ContainsFunc(p.args, func(arg *part) bool { return arg.has(is) })
}

type parser struct {
	Expr
	table *row.Table
	find  func(name any) (int, error)
}

// part takes the type that a constant would have here, or nil if none may be here.
func (p *parser) part(tree any, as *row.Type) (*part, error) {
	if p.Parts++; p.Parts > MaxParts {
		return nil, fmt.Errorf("%w: it has over %d functions, columns and constants", ErrTooLarge, MaxParts)
	}
	words, isList := tree.([]any)
	if !isList {
		return parseConstant(tree, as)
	} else if len(words) < 2 {
		return nil, errors.New(`an expression is a function and its arguments, as in ["*", ["col", "price"], 2]`)
	}
	name, _ := words[0].(string)
	switch args := words[1:]; {
	case name == "col" && len(args) == 1:
		return p.column(args[0])
	case operators[name] != 0 && len(args) == 2:
		return p.arithmetic(operators[name], args, "(%s "+name+" %s)")
	case name == "round" && len(args) == 2:
		return p.round(args[0], args[1])
	case name == "coalesce" && len(args) >= 2:
		return p.coalesce(args)
	case slices.Contains(units, name) && len(args) == 1:
		return p.bucket(name, args[0])
	case jsonTypes[name].Name != "":
		return p.inJSON(name, args[0], args[1:])
	}
	return nil, fmt.Errorf("there is no function %.60q with %d arguments", name, len(words)-1)
}

func parseConstant(tree any, as *row.Type) (*part, error) {
	text, _ := json.Marshal(tree) // it came out of JSON
	if _, isObject := tree.(map[string]any); isObject || tree == nil || as == nil {
		return nil, fmt.Errorf("%.60s cannot be here: an expression has only columns and constants, and no NULL, param or claim", text)
	} else if len(text) > maxConstantBytes {
		return nil, fmt.Errorf("%w: a constant is over %d bytes", ErrTooLarge, maxConstantBytes)
	}
	value, err := as.ParseJSON(text)
	switch {
	case err != nil:
		return nil, err
	case as.Kind == row.Numeric && len(value) > MaxDigits:
		return nil, fmt.Errorf("%w: a number is over %d characters", ErrTooLarge, MaxDigits)
	case as.Kind == row.Int && len(value) > width(as):
		return nil, fmt.Errorf("%s is too large for %s", text, as.Name)
	case as.Kind == row.Text || as.Kind == row.Enum: // unlike a column's name, since equal texts share a formula
		return &part{op: constant, of: *as, constant: value, text: "'" + strings.ReplaceAll(string(value), "'", "''") + "'"}, nil
	}
	return &part{op: constant, of: *as, constant: value, text: as.Text(value)}, nil
}

// width returns the bytes of an integer type.
func width(t *row.Type) int { return int(t.Name[len(t.Name)-1] - '0') }

func (p *parser) column(name any) (*part, error) {
	number, err := p.find(name)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(p.From, number) {
		p.From = append(p.From, number)
	}
	return &part{op: column, of: *p.table.Type(number), from: slices.Index(p.From, number), text: fmt.Sprintf("%q", name)}, nil
}

func (p *parser) arithmetic(op op, trees []any, format string) (*part, error) {
	out, texts := &part{op: op, of: numeric}, []any{}
	for _, tree := range trees {
		arg, err := p.part(tree, &numeric)
		if err != nil {
			return nil, err
		} else if arg.of.Kind != row.Int && arg.of.Kind != row.Numeric {
			return nil, fmt.Errorf("%s is of the type %s, and only integers and numerics have exact arithmetic", arg.text, arg.of.Name)
		}
		out.args, texts = append(out.args, arg), append(texts, arg.text)
	}
	out.text = fmt.Sprintf(format, texts...)
	return out, nil
}

func (p *parser) round(tree, decimals any) (*part, error) {
	number, _ := decimals.(json.Number)
	n, err := number.Int64()
	if err != nil || n < 0 || n > maxDecimals {
		return nil, fmt.Errorf("round takes a number of decimals from 0 to %d", maxDecimals)
	}
	out, err := p.arithmetic(round, []any{tree}, fmt.Sprintf("round(%%s, %d)", n))
	if err == nil {
		out.constant = row.AppendInt(nil, n)
	}
	return out, err
}

// coalesce has the type of its first argument.
func (p *parser) coalesce(trees []any) (*part, error) {
	first, err := p.part(trees[0], nil)
	if err != nil {
		return nil, err
	}
	out, texts := &part{op: coalesce, of: first.of, args: []*part{first}}, []string{first.text}
	if t := &first.of; !t.Ordered() || t.Kind == row.Other || t.Kind == row.Text && (!t.PlainText() || t.Collation != "") {
		return nil, fmt.Errorf("coalesce does not take %s, which is of the type %s", first.text, t.Name)
	}
	for _, tree := range trees[1:] {
		arg, err := p.part(tree, &first.of)
		if err != nil {
			return nil, err
		} else if !fits(arg.of, first.of) {
			return nil, fmt.Errorf("coalesce has the type and the collation of %s (%s), which %s (%s) does not fit",
				first.text, first.of.Name, arg.text, arg.of.Name)
		}
		out.args, texts = append(out.args, arg), append(texts, arg.text)
	}
	out.text = "coalesce(" + strings.Join(texts, ", ") + ")"
	return out, nil
}

func fits(t, in row.Type) bool {
	switch {
	case t.Kind == row.Int:
		return in.Kind == row.Numeric || in.Kind == row.Int && width(&t) <= width(&in)
	case t.PlainText():
		t.Name = in.Name
	}
	return t.Same(&in)
}

func (p *parser) bucket(unit string, tree any) (*part, error) {
	arg, err := p.part(tree, nil)
	if err != nil {
		return nil, err
	} else if arg.of.Kind != row.Date && arg.of.Kind != row.Timestamp {
		return nil, fmt.Errorf("%s is of the type %s, and %s takes a date or a timestamp", arg.text, arg.of.Name, unit)
	}
	p.NeedZone = p.NeedZone || arg.of.Name == "timestamptz"
	return &part{op: bucket, of: date, args: []*part{arg}, constant: row.Cell(unit), text: unit + "(" + arg.text + ")"}, nil
}

func (p *parser) inJSON(as string, tree any, keys []any) (*part, error) {
	arg, err := p.part(tree, nil)
	if err != nil {
		return nil, err
	} else if arg.of.Name != "jsonb" {
		return nil, fmt.Errorf("%s is of the type %s, and a path needs a jsonb column", arg.text, arg.of.Name)
	}
	out := &part{op: inJSON, of: jsonTypes[as], args: []*part{arg}}
	if out.of.Kind == row.Text {
		out.of.Lower = arg.of.Lower
	}
	out.path, err = row.ParseKeys(keys)
	out.text = fmt.Sprintf("%s(%s, %q)", as, arg.text, out.path)
	return out, err
}
