package client

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Values are a query's params or a row's columns, by name. Each goes through json.Marshal, except that []byte is a
// bytea, a time.Duration is a time of day, and floats may be NaN or infinite, except in a JSON column.
// Give a date as "2026-01-31", or as Row.Get does: a time.Time of midnight in UTC.
// A json.RawMessage is written to a JSON column exactly as it is. SQL's NULL is nil, and JSON's null is JSONNull.
// Any other json.RawMessage of null could be either, since Row.MarshalJSON spells both so. It leaves a stored JSON null
// as it is, and is otherwise SQL's NULL. An array that Row.Get has given keeps its bounds and dimensions.
// A string is refused for a JSON column, and a []byte for any column but a bytea.
// A nil slice is NULL too, except that a nil []any is an empty list as a query's param.
type Values map[string]any

func (v Values) literals() (replica.Values, error) {
	literals := make(replica.Values, len(v))
	for name, value := range v {
		if list, ok := value.([]any); ok && list == nil { // a param for "in", to which nothing has been appended
			value = []any{}
		}
		text, err := json.Marshal(literal(value))
		if err != nil {
			return nil, fmt.Errorf("value of %s: %w", name, err)
		}
		literals[name] = text
	}
	return literals, nil
}

// Absent is what Row.Get gives for a value that the row lacks, or that Postgres has yet to make. A write leaves out a column that has it.
var Absent any = replica.Absent{}

// JSONNull returns a JSON null that is written as such, also where the column had SQL's NULL. Row.Get gives the same.
func JSONNull() json.RawMessage { return replica.JSONNull() }

// written is literals for the columns of a write. It names those with a null that could be JSON's or SQL's.
func (v Values) written() (literals replica.Values, unsure []string, err error) {
	exact := make(Values, len(v))
	for name, value := range v {
		if value == Absent {
			continue
		}
		if list, _ := value.([]any); saysMore(list) {
			exact[name] = spelledArray(list)
			continue
		}
		exact[name] = spelled(value)
		if raw, _ := value.(json.RawMessage); string(raw) == "null" && !replica.IsJSONNull(raw) {
			unsure = append(unsure, name)
		}
	}
	slices.Sort(unsure)
	literals, err = exact.literals()
	return literals, unsure, err
}

// label says in an operation what the Go types of its values tell, and their literals do not.
func (v Values) label(op *protocol.Op) {
	set := func(labels *map[string]string, column, label string) {
		if *labels == nil {
			*labels = map[string]string{}
		}
		(*labels)[column] = label
	}
	for name, value := range v {
		if data, _ := value.([]byte); data != nil {
			set(&op.Types, name, "bytea")
		} else if label := stringLabel(reflect.ValueOf(value)); label != "" && bytes.ContainsRune(op.Row[name], '"') {
			set(&op.Seen, name, label) // a driver would store a document, and json.Marshal makes a string
		}
	}
}

// stringLabel returns the label of a Go string, or of a list with one in it, and "" for any other value.
func stringLabel(v reflect.Value) string {
	if !v.IsValid() || v.Type().Implements(reflect.TypeFor[json.Marshaler]()) {
		return ""
	}
	switch v.Kind() {
	case reflect.String:
		return row.BareString
	case reflect.Pointer, reflect.Interface:
		return stringLabel(v.Elem())
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			if stringLabel(v.Index(i)) != "" {
				return row.BareString + "[]"
			}
		}
	}
	return ""
}

// saysMore reports whether a list says more than a plain literal would: its bounds, the kind of a null, or
// that a NaN is no string.
func saysMore(list []any) bool {
	_, bounded := replica.LowerBound(list)
	return bounded || slices.ContainsFunc(list, func(item any) bool {
		raw, _ := item.(json.RawMessage)
		inner, _ := item.([]any)
		return item == nil || raw != nil || notFinite(item) || saysMore(inner)
	})
}

// notFinite reports whether a value is NaN or an infinity, or a list with one in it.
func notFinite(value any) bool {
	number, _ := value.(float64)
	list, _ := value.([]any)
	return math.IsNaN(number) || math.IsInf(number, 0) || slices.ContainsFunc(list, notFinite)
}

// spelledArray puts a list in the form {"$array": LIST, "lower": BOUNDS}. The lists inside it are further dimensions if
// they were read as such. Any others are elements to an array of JSON, and dimensions to any other array.
func spelledArray(list []any) any {
	var lower []int
	dimensions, numbers := 1, notFinite(list) // which no array of JSON may have
	for inner, isList := list, true; isList && len(inner) > 0; inner, isList = inner[0].([]any) {
		bound, known := replica.LowerBound(inner)
		if lower = append(lower, bound); known || numbers {
			dimensions = len(lower)
		}
	}
	return map[string]any{"$array": spelledItems(list, dimensions), "lower": lower[:dimensions]}
}

func spelledItems(value any, depth int) any {
	list, _ := value.([]any)
	if depth == 0 || list == nil {
		return spelled(value)
	}
	items := make([]any, len(list))
	for i, item := range list {
		items[i] = spelledItems(item, depth-1)
	}
	return items
}

// spelled puts JSON in the form {"$json": TEXT} where it would otherwise be stored as something else.
func spelled(value any) any {
	sent, err := json.Marshal(literal(value))
	if err != nil {
		return value // literals reports it
	}
	text := exactText(value)
	raw, _ := value.(json.RawMessage)
	_, _, likeArray := row.SpelledArray(sent)
	likeString := raw != nil && sent[0] == '"'
	if _, likeJSON := row.SpelledJSON(sent); likeJSON || likeArray || likeString || replica.IsJSONNull(raw) || !bytes.Equal(text, sent) {
		return map[string]string{"$json": string(text)}
	}
	return json.RawMessage(sent)
}

// exactText is json.Marshal for a value that marshals, but leaves a json.RawMessage as it is, also in a list.
// It leaves NaN and the infinities without quotes, which is no JSON, so that only a column of another kind takes them.
func exactText(value any) []byte {
	if raw, _ := value.(json.RawMessage); raw != nil {
		return raw
	}
	if list, _ := value.([]any); list != nil {
		items := make([][]byte, len(list))
		for i, item := range list {
			items[i] = exactText(item)
		}
		return fmt.Appendf(nil, "[%s]", bytes.Join(items, []byte(",")))
	}
	if notFinite(value) {
		return []byte(literal(value).(string))
	}
	text, _ := json.Marshal(literal(value))
	return text
}

func literal(value any) any {
	switch v := value.(type) {
	case []byte:
		if v == nil {
			return nil
		}
		return `\x` + hex.EncodeToString(v)
	case time.Time:
		if v = v.Truncate(time.Microsecond); hasOddOffset(reflect.ValueOf(v)) {
			v = v.UTC()
		}
		if v.Year() < 0 || v.Year() > 9999 { // which json.Marshal refuses
			return fmt.Sprintf("%+07d%s", v.Year(), v.Format("-01-02T15:04:05.999999Z07:00"))
		}
		return v
	case time.Duration:
		sign, us := "", v.Microseconds()
		if us < 0 {
			sign, us = "-", -us
		}
		return fmt.Sprintf("%s%02d:%02d:%02d.%06d", sign, us/3600e6, us/60e6%60, us/1e6%60, us%1e6)
	case float64:
		switch {
		case math.IsNaN(v):
			return "NaN"
		case math.IsInf(v, 1):
			return "Infinity"
		case math.IsInf(v, -1):
			return "-Infinity"
		}
	case []any:
		if v == nil {
			return nil
		}
		list := make([]any, len(v))
		for i, item := range v {
			list[i] = literal(item)
		}
		return list
	}
	return withExactTimes(value)
}
