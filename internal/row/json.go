package row

import (
	"bytes"
	"encoding/json"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/levada-sync/levada/internal/row/decimal"
)

// Scalar is the type of a string, a number or a boolean inside a jsonb value. Equal scalars have equal cells: a string
// is a quotation mark and then its text, a number is its digits with no trailing zeros, and a boolean is its name.
var Scalar = &Type{Kind: JSON, Name: "JSON string, number or boolean"}

var (
	plainText    = &Type{Kind: Text, Name: "text"}
	plainNumeric = &Type{Kind: Numeric, Name: "numeric"}
)

// composite is the cell of a JSON list or object. It equals no scalar.
var composite = Cell("{")

func parseScalar(raw []byte) (Cell, error) {
	switch raw[0] {
	case '"':
		text, err := plainText.parseJSON(raw)
		return append(Cell(`"`), text...), err
	case 't', 'f':
		return new(Type{Kind: JSON}).parseJSON(raw)
	}
	digits, err := plainNumeric.parseJSON(raw)
	if err != nil || !json.Valid(raw) {
		return nil, errLiteral
	}
	return decimal.Trim(digits), nil
}

// Unwrap returns a Scalar as a cell of text or of numeric, with that type. It returns no type for anything else.
func Unwrap(scalar Cell) (*Type, Cell) {
	switch {
	case len(scalar) == 0:
	case scalar[0] == '"':
		return plainText, scalar[1:]
	case scalar[0] == '-' || '0' <= scalar[0] && scalar[0] <= '9':
		return plainNumeric, scalar
	}
	return nil, nil
}

func scalarJSON(scalar Cell) []byte {
	if t, text := Unwrap(scalar); t == plainText {
		return t.AppendJSON(nil, text)
	}
	return scalar
}

// Part is a value inside a JSON cell. The zero Part is a missing one.
type Part struct{ value gjson.Result }

// At returns the part of a JSON cell that some keys lead to, through objects alone. It is valid for as long as the cell is.
func (c Cell) At(path []string) Part {
	p := Part{gjson.Parse(unsafe.String(unsafe.SliceData(c), len(c)))}
	for _, wanted := range path {
		var found Part
		for key, field := range p.Fields {
			if key == wanted {
				found = field
				break
			}
		}
		p = found
	}
	return p
}

// Fields yields the fields of an object, and nothing for any other part.
func (p Part) Fields(yield func(key string, value Part) bool) {
	if p.value.IsObject() {
		p.value.ForEach(func(key, value gjson.Result) bool { return yield(key.Str, Part{value}) })
	}
}

// Scalar returns the part as a cell of the type Scalar. That is NULL if the part is missing or JSON's null.
func (p Part) Scalar() Cell {
	switch raw := p.value.Raw; p.value.Type {
	case gjson.Null:
		return nil
	case gjson.String:
		return append(Cell(`"`), p.value.Str...)
	case gjson.True, gjson.False:
		return Cell(raw)
	case gjson.Number:
		digits := Cell(raw)
		if !bytes.ContainsAny(digits, "eE") {
			return decimal.Trim(digits)
		} else if digits, err := parseScalar(digits); err == nil { // Postgres prints no exponent, but a pending write may
			return digits
		}
	}
	return composite
}

// Elements returns the elements of a list as a run of Scalar cells. It reports false for any other part.
func (p Part) Elements() (elements Row, isList bool) { return p.elements(len(p.value.Raw)) }

// elements stops once it has more than most.
func (p Part) elements(most int) (elements Row, isList bool) {
	if isList = p.value.IsArray(); isList {
		p.value.ForEach(func(_, value gjson.Result) bool {
			elements, most = elements.Append(Part{value}.Scalar()), most-1
			return most >= 0
		})
	}
	return elements, isList
}
