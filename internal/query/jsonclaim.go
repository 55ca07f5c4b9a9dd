package query

import (
	"iter"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// A part of a jsonb value has no declared type, so only a row can say that a claim is of the wrong type for it. The
// claim "7" differs from the 7 of a row, and would pass a rule that means to keep 7 out. So wherever a rule could grant
// because a claim and a part do not match, it also asks for the part's type.
//
// HasType is true if a part, or an element of a part that is a list, has one of the JSON types that the Values name.
// LacksType is true otherwise, also for a part that is missing.

// The names of the types that a claim can have, as jsonb_typeof gives them, in cells of row.Scalar.
var booleanName, numberName, stringName = row.Cell(`"boolean`), row.Cell(`"number`), row.Cell(`"string`)

// typeName returns nil for NULL, a list or an object. No claim equals those, whatever its type.
func typeName(scalar row.Cell) row.Cell {
	switch t, _ := row.Unwrap(scalar); {
	case t != nil && t.Kind == row.Text:
		return stringName
	case t != nil:
		return numberName
	case string(scalar) == "true" || string(scalar) == "false":
		return booleanName
	}
	return nil
}

// denyOtherTypes makes a rule's nested test grant nothing by a row whose part has another type than a claim in the test.
func (b *binder) denyOtherTypes(t *condTemplate, test *Cond) *Cond {
	trueIfTypesDiffer := t.op == NotEqual || t.op == NotIn || t.op == NotContains || t.op == NotOverlaps
	if !b.rule || t.table.Type(t.column).Kind != row.JSON || trueIfTypesDiffer == t.denying {
		return test // which already denies where the types differ
	}
	others := b.otherTypes(t)
	if traced.Is(traced.Empty{}, others) {
		return test
	}
	types := &Cond{Op: Choose(t.denying, LacksType, HasType), Column: t.column, Operands: others}
	return Combine(Choose(t.denying, And, Or), test, t.nest(types))
}

// otherTypes names each type that some claim of a test, or some element of one, does not have.
func (b *binder) otherTypes(t *condTemplate) traced.Value {
	defer func(bytes traced.Meter) { b.bytes = bytes }(b.bytes)
	b.bytes = b.Trace.Meter(maxOperandBytes) // the test itself has counted these values
	var claims []traced.Value
	for _, v := range t.operands {
		switch {
		case v.source != fromClaim:
		case t.isPattern():
			claims = append(claims, traced.Single(stringName)) // a pattern is a string, as that name is
		default:
			claims = append(claims, b.operand(v, row.Scalar, t.list))
		}
	}
	return traced.Derived(typesOtherThan{}, traced.Concat(claims...))
}

type typesOtherThan struct{}

func (typesOtherThan) Append(dst []byte, claims row.Row) ([]byte, error) {
	for _, name := range []row.Cell{booleanName, numberName, stringName} {
		for claim := range claims.All() {
			if !slices.Equal(typeName(claim), name) {
				dst = row.Row(dst).Append(name)
				break
			}
		}
	}
	return dst, nil
}

func hasType(part row.Part, names row.Row, steps *Steps) bool {
	scalars, isList := part.Elements()
	if !isList {
		scalars = scalars.Append(part.Scalar())
	}
	for len(scalars) > 0 {
		var scalar row.Cell
		scalar, scalars = scalars.Next()
		if name := typeName(scalar); name != nil && contains(row.Scalar, names, name, steps) {
			return true
		}
	}
	return false
}

// ComparedPart is a part of a jsonb value that a rule compares with a claim.
type ComparedPart struct {
	test  *condTemplate
	claim operand
	types row.Row // the names of those that it has in a sample
}

// PartSample has the types that some rows have in the parts which rules compare with claims. It serves only to warn.
type PartSample []ComparedPart

// SampleParts takes a function that gives some rows of a table.
func SampleParts(parts []ComparedPart, rowsOf func(*row.Table) iter.Seq[row.Row]) PartSample {
	sample := slices.Clone(parts)
	for i, p := range sample {
		for _, name := range []row.Cell{booleanName, numberName, stringName} {
			for cells := range rowsOf(p.test.table) {
				if hasType(cells.Cell(p.test.column).At(p.test.path), row.Row{}.Append(name), &Steps{Left: math.MaxInt}) {
					sample[i].types = sample[i].types.Append(name)
					break
				}
			}
		}
	}
	return sample
}

// Mistyped lists the claims that have a type which no row of the sample has in the part that they are compared with.
func (s PartSample) Mistyped(claims Values) (all []UnusableClaim) {
	for _, p := range s {
		b := ForClaims(claims).binder()
		for value := range b.operand(p.claim, row.Scalar, p.test.list).Bytes().All() {
			if name := typeName(value); name != nil && p.types != nil && !contains(row.Scalar, p.types, name, &Steps{Left: math.MaxInt}) {
				all = append(all, UnusableClaim{ClaimUse: ClaimUse{p.claim.name, p.test.table.Type(p.test.column), p.test.list}})
				break
			}
		}
	}
	return all
}
