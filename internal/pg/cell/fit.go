package cell

import (
	"encoding/json"

	"github.com/levada-sync/levada/internal/row"
)

// UnmarshalJSON tells a typmod of 0 from none. Postgres spells the field in lower case, and leaves it out if there is none.
func (t *Shape) UnmarshalJSON(text []byte) error {
	type fields Shape
	both := struct {
		*fields
		Given *int `json:"modifier"`
	}{fields: (*fields)(t)}
	err := json.Unmarshal(text, &both)
	if both.Given != nil {
		t.Modifier, t.WholeSeconds = *both.Given, *both.Given == 0
	}
	return err
}

// Fit returns what the typmod does to a value that is written.
func (t Shape) Fit() row.Fit {
	given := t.Modifier != 0 || t.WholeSeconds
	if t.Elem != nil {
		elem := *t.Elem
		if given {
			elem.Modifier, elem.WholeSeconds = t.Modifier, t.WholeSeconds
		}
		if elem.Elem == nil {
			return elem.Fit()
		}
	}
	switch kind := row.BaseKinds[t.Name]; {
	case !given || !t.Base || t.Namespace != "":
	case kind == row.Numeric: // the scale is the last 11 bits, with a sign
		return row.Fit{Scale: new(int(int16(t.Modifier-lengthWord) << 5 >> 5))}
	case kind == row.Time || kind == row.Timestamp:
		return row.Fit{Scale: &t.Modifier}
	case t.Name == "varchar":
		return row.Fit{Length: t.Modifier - lengthWord}
	}
	return row.Fit{}
}
