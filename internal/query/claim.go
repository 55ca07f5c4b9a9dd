package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// A claim is unusable if the token lacks it, if it is null, or if it is not a value of the type that it is compared
// with. In a query such a claim is NULL, as in SQL. In a rule that would not be safe: "not exists (a ban whose email =
// NULL)" is true for everybody. So in a rule, a test of an unusable claim is false whether or not it is negated, and so
// is a "not exists" that has such a test anywhere inside it. Negations have been pushed down to just those two places,
// so a token with an unusable claim is granted no more than it would be with any value in that claim's place.
// A part of a jsonb value has its type row by row, and jsonclaim.go does the like for it.

const (
	// SubjectClaim names the user.
	SubjectClaim = "sub"
	// maxClaimName bounds the work of following a name into nested claims.
	maxClaimName = 256
)

// claimReader finds the claims of one token.
type claimReader struct {
	claims  Values
	objects map[string]Values // the claims that have further claims, by their full names
}

// find returns the JSON of the claim with a name, or nil if the token lacks it. A dot in the name leads into an
// object, as in "app_metadata.org". The names of claims can have dots of their own, as in
// "https://example.com/app.role", so at each level the longest name that the object has is taken.
func (r *claimReader) find(name string) json.RawMessage {
	object, start := r.claims, 0
	for end := len(name); end > start; {
		text, ok := object[name[start:end]]
		switch {
		case !ok:
			end = strings.LastIndexByte(name[:end], '.')
		case end == len(name):
			return text
		default:
			object, start, end = r.object(name[:end], text), end+1, len(name)
		}
	}
	return nil
}

// object decodes a claim that has further claims, once however often it is named.
func (r *claimReader) object(name string, text json.RawMessage) Values {
	object, ok := r.objects[name]
	if !ok {
		var decoded Values
		_ = json.Unmarshal(text, &decoded) // anything but an object has no claims
		if r.objects == nil {
			r.objects = map[string]Values{}
		}
		r.objects[name], object = decoded, decoded
	}
	return object
}

// spellsExactly reports whether a subject is the one spelling of the value that it was read as. Users are told apart by
// the text of their subject, so if "02" and "2" both stood for the integer 2, two users would own the same rows.
func spellsExactly(subject []byte, t *row.Type, value row.Cell) bool {
	spelling := string(bytes.TrimSpace(subject))
	if strings.HasPrefix(spelling, `"`) {
		text, err := textType.ParseJSON(subject)
		if spelling = string(text); err != nil {
			return false
		}
	}
	if t.Kind == row.Numeric && strings.Contains(spelling, ".") && strings.HasSuffix(spelling, "0") {
		return false // a numeric keeps its trailing zeros, but they make no other value
	}
	if inner, text := row.Unwrap(value); t == row.Scalar && inner != nil {
		t, value = inner, text
	}
	return spelling == t.Text(value)
}

// claimTest compares a claim with constants, as in [{"auth": "role"}, "=", "admin"]. It does not depend on any row, so
// it is true or false as soon as the claims are known.
type claimTest struct {
	claim operand
	// test is on the only column of a table that stands for the claim, and has the type of the constants.
	test *condTemplate
	// contains says that the claim is a list, and that the test must be true of some element or, if negated, for none.
	contains, negated bool
}

var (
	numericType = &row.Type{Kind: row.Numeric, Name: "numeric"}
	textType    = &row.Type{Kind: row.Text, Name: "text"}
	boolType    = &row.Type{Kind: row.Bool, Name: "bool"}
)

// claimTest parses a test whose left side is not the name of a column. The result is an And with no parts, so that
// code which looks through a template for columns and subqueries finds none.
func (p *parser) claimTest(triple []any, negated bool) (*condTemplate, error) {
	claim, err := p.operand(triple[0], textType)
	if err != nil || claim.source != fromClaim || !p.rule {
		return nil, errors.New(`a test starts with a column or, in a rule, with {"auth": CLAIM}`)
	}
	of := typeOfConstants(triple[2])
	if of == nil || triple[1] == "is" || triple[1] == "is not" {
		return nil, fmt.Errorf("the claim %q can only be compared with a string, a number or a boolean, "+
			`or by "in" with a list of one of those`, claim.name)
	}
	c := &claimTest{claim: claim, contains: triple[1] == "contains", negated: negated}
	name := triple[1]
	if c.contains {
		name, negated = "=", false
	}
	table := &row.Table{Columns: []row.Column{{Name: claim.name, Type: *of}}}
	if c.test, err = p.test([]any{claim.name, name, triple[2]}, table, negated); err != nil {
		return nil, err
	}
	return &condTemplate{op: And, claim: c}, nil
}

// typeOfConstants returns the type of a constant, or of all those in a list, or nil if there is no such type.
func typeOfConstants(tree any) *row.Type {
	switch tree := tree.(type) {
	case string:
		return textType
	case json.Number:
		return numericType
	case bool:
		return boolType
	case []any:
		if len(tree) > 0 {
			of := typeOfConstants(tree[0])
			if !slices.ContainsFunc(tree, func(item any) bool { return typeOfConstants(item) != of }) {
				return of
			}
		}
	}
	return nil
}

func (c *claimTest) operandType() *row.Type { return c.test.table.Type(0) }

// Answer implements traced.Question. It says whether any value of a list passes the test.
func (c *claimTest) Answer(values, _ row.Row) int {
	for value := range values.All() {
		if c.test.fixed.Test(c.test.table, row.Row{}.Append(value)) {
			return 1
		}
	}
	return 0
}

func (b *binder) claimTest(c *claimTest) *Cond {
	before := b.unusable
	found := traced.Is(c, b.operand(c.claim, c.operandType(), c.contains))
	if c.contains && c.negated {
		return Constant(!found && b.unusable == before)
	}
	return Constant(found)
}

// ClaimUse is one way in which the rules read a claim.
type ClaimUse struct {
	Name string
	Type *row.Type
	List bool
}

// UnusableClaim is a claim that some rule reads, and that cannot grant anything to a certain token.
type UnusableClaim struct {
	ClaimUse
	Missing bool // the token lacks it, or it is null; otherwise it is not of the type
}

// Unusable lists the claims among some that a token does not supply.
func Unusable(uses []ClaimUse, claims Values) (all []UnusableClaim) {
	b := ForClaims(claims).binder()
	for _, use := range uses {
		from, before := operand{source: fromClaim, name: use.Name}, b.unusable
		if b.operand(from, use.Type, use.List); b.unusable > before {
			text := b.Read(claimName(use.Name)).Bytes()
			all = append(all, UnusableClaim{use, len(text) == 0 || string(text) == "null"})
		}
	}
	return all
}

// ClaimSet has a bit for each claim that a condition's values came from. Two claims may share a bit, which can cost
// some sharing but changes no answer.
type ClaimSet uint64

const (
	FromSubject ClaimSet = 1 << iota // the token's sub
	FromGate                         // a list that a gate gathered, which many users may have in common
	namedClaims = iota               // the first bit of the other claims
)

// claims returns the claims that a test reads.
func (c *condTemplate) claims() (set ClaimSet) {
	for _, v := range c.operands {
		switch {
		case v.source != fromClaim:
		case v.name == SubjectClaim:
			set |= FromSubject
		default:
			set |= 1 << (namedClaims + crc32.ChecksumIEEE([]byte(v.name))%(64-namedClaims))
		}
	}
	return set
}

// NamesUser reports whether a test says that a column equals the token's sub. Few rows of a table pass such a test.
func (c *Cond) NamesUser() bool { return c.Op == Equal && c.Claims&FromSubject != 0 }

// FromAccess reports whether a test is an In whose list says what the user has access to, such as their projects.
func (c *Cond) FromAccess() bool { return c.Op == In && c.Claims != 0 }

// AllClaims returns the claims that a condition depends on, at any depth.
func (c *Cond) AllClaims() ClaimSet {
	set := c.Claims
	for _, p := range c.Parts {
		set |= p.AllClaims()
	}
	if c.Query != nil {
		set |= c.Query.Where.AllClaims()
	}
	return set
}
