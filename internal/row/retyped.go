package row

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// A write can outlive the type of its column: it waits on a device during a migration, or comes from an older app. The same
// literal may mean something else for the new type, so a write says for which type each value was made.

// BaseKinds has the kinds of the types that Levada knows by name. It must not be changed.
var BaseKinds = map[string]Kind{
	"bool": Bool, "int2": Int, "int4": Int, "int8": Int, "float4": Float, "float8": Float,
	"numeric": Numeric, "text": Text, "varchar": Text, "bpchar": Text, "name": Text,
	"citext": Text, "uuid": UUID, "date": Date, "time": Time, "timestamp": Timestamp,
	"timestamptz": Timestamp, "json": JSON, "jsonb": JSON, "bytea": Bytes,
}

// Label names the type in a write.
func (t *Type) Label() string {
	if t.Kind == Array {
		return t.Elem.Name + "[]"
	}
	return t.Name
}

// WrittenFor is Written for a value that was made for the type with that label. An empty label stands for the type itself.
// It reads the value as Postgres would read a driver's, and fails if that gave it another meaning.
func (t *Type) WrittenFor(label string, value []byte) ([]byte, error) {
	if label == "" || label == t.Label() {
		return t.Written(value), nil
	}
	converted, ok := t.convert(label, value)
	if !ok {
		return nil, fmt.Errorf("its value was made for the type %.70s, and may mean something else now that the type is %s", label, t.Label())
	}
	return t.Written(converted), nil
}

// HoldsJSON reports whether a label is that of JSON, or of an array of it.
func HoldsJSON(label string) bool {
	label = strings.TrimSuffix(label, "[]")
	return label == "json" || label == "jsonb"
}

// BareString is the label of a string whose writer has seen no type for its column. Only JSON could take that in two ways:
// as a string, or as the text of a document.
const BareString = "(string)"

// CheckSeen refuses a value that may have been made for the type with that label or for this one, if that makes a difference.
func (t *Type) CheckSeen(label string, value []byte) error {
	if label == "" || label == t.Label() || !t.inDoubt(label, value, maxDimensions) {
		return nil
	}
	if HoldsJSON(t.Label()) && !HoldsJSON(label) {
		return fmt.Errorf("a string for %s could be a document or a JSON string: in Go, give a json.RawMessage", t.Label())
	}
	return fmt.Errorf("its value means one thing as %.40s and another as %s", label, t.Label())
}

func (t *Type) inDoubt(label string, value []byte, depth int) bool {
	literal, _, spelled := SpelledArray(value)
	if !spelled {
		literal = bytes.TrimSpace((&Type{Kind: Text}).Written(value))
	}
	if element, wasArray := strings.CutSuffix(label, "[]"); wasArray && t.Kind == Array {
		var items []json.RawMessage
		if depth == 0 || json.Unmarshal(literal, &items) != nil {
			return t.Elem.inDoubt(element, value, 0)
		}
		return slices.ContainsFunc(items, func(item json.RawMessage) bool { return t.inDoubt(label, item, depth-1) })
	}
	var text string
	if !bytes.HasPrefix(literal, []byte(`"`)) || json.Unmarshal(literal, &text) != nil {
		return false // any other literal means the same for each type that takes it
	}
	switch _, exact := SpelledJSON(value); {
	case label == BareString:
		return t.Kind == JSON && !exact
	case label == "bytea" || t.Kind == Bytes:
		return strings.HasPrefix(text, `\x`)
	case t.Kind == JSON:
		return !exact && !HoldsJSON(label)
	}
	_, same := t.convert(label, value)
	return !same
}

var (
	zoned    = []string{"timestamptz", "timetz", "tstzrange", "tstzmultirange"}
	zoneless = []string{"date", "timestamp", "time", "daterange", "tsrange", "datemultirange", "tsmultirange"}

	boolWords = map[string]string{
		"t": "true", "true": "true", "y": "true", "yes": "true", "on": "true", "1": "true",
		"f": "false", "false": "false", "n": "false", "no": "false", "off": "false", "0": "false",
	}
)

// convert leaves it to ParseJSON to refuse a value that the type cannot read at all.
func (t *Type) convert(label string, value []byte) (converted []byte, ok bool) {
	wasJSON := label == "json" || label == "jsonb"
	element, wasArray := strings.CutSuffix(label, "[]")
	literal := bytes.TrimSpace((&Type{Kind: Text}).Written(value))
	text := string(literal) // as a driver would send it
	isString := bytes.HasPrefix(literal, []byte(`"`)) && json.Unmarshal(literal, &text) == nil
	switch {
	case string(bytes.TrimSpace(value)) == "null", wasJSON && t.Kind == JSON:
		return value, true
	case label == "timestamp" && t.Name == "timestamptz" && hasOffset(text):
		return value, true
	case wasArray && t.Kind == Array:
		return t.Elem.convertElements(element, value)
	case wasArray, (label == "bytea") != (t.Kind == Bytes),
		wasJSON && isString, // a migration may have kept the quotes of such values, or not
		slices.Contains(zoned, label) && slices.Contains(zoneless, t.Name),
		slices.Contains(zoneless, label) && slices.Contains(zoned, t.Name):
		return nil, false
	case t.Kind == JSON && isString:
		converted, _ = json.Marshal(map[string]string{"$json": text}) // strings always marshal
		return converted, json.Valid([]byte(text))
	case (t.Kind == Text || t.Kind == Enum) && !isString:
		_, _, spelled := SpelledArray(value)
		converted, _ = json.Marshal(text)
		return converted, !spelled
	case t.Kind == Bool:
		word, known := boolWords[strings.ToLower(strings.TrimSpace(text))]
		return []byte(word), known
	}
	return value, true
}

// hasOffset reports whether a time names an instant by itself. A Z does not, since clients read a timestamp as a time in UTC.
func hasOffset(text string) bool {
	m := dateTime.FindStringSubmatch(text)
	return m != nil && m[5] != ""
}

// convertElements converts an array whose elements were made for the type with that label. It changes only a plain list.
func (t *Type) convertElements(label string, value []byte) (converted []byte, ok bool) {
	list, _, spelled := SpelledArray(value)
	if !spelled {
		list = (&Type{Kind: Array}).Written(value)
	}
	var items []json.RawMessage
	if json.Unmarshal(list, &items) != nil {
		return nil, false
	}
	plain, changed := !spelled, false
	for depth := 1; depth < maxDimensions && len(items) > 0 && items[0][0] == '[' && label != "json" && label != "jsonb"; depth++ {
		var next []json.RawMessage
		for _, item := range items {
			var inner []json.RawMessage
			if json.Unmarshal(item, &inner) != nil {
				return nil, false
			}
			next = append(next, inner...)
		}
		items, plain = next, false
	}
	literals := make([][]byte, len(items))
	for i, item := range items {
		if literals[i], ok = t.convert(label, item); !ok {
			return nil, false
		}
		changed = changed || !bytes.Equal(literals[i], item)
	}
	if !changed {
		return value, true
	}
	return fmt.Appendf(nil, "[%s]", bytes.Join(literals, []byte(","))), plain
}
