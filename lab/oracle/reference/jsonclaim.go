package reference

import (
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// scalarType is what jsonb_typeof says of a string, a number or a boolean, and otherwise empty.
func scalarType(v any) string {
	switch v.(type) {
	case string:
		return "string"
	case json.Number:
		return "number"
	case bool:
		return "boolean"
	}
	return ""
}

func (r *Evaluator) hasOtherType(part, values any) bool {
	return slices.ContainsFunc(append([]any{part}, cases.Items(part)...), func(have any) bool {
		differs := func(v any) bool { return scalarType(v) != scalarType(have) }
		return scalarType(have) != "" && slices.ContainsFunc(cases.Items(values), differs)
	})
}
