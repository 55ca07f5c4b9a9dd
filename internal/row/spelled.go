package row

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
)

// SpelledJSON returns the text in a literal of the form {"$json": TEXT}. That form carries what a value within a message
// cannot: white space, the digits that a client's parser would round, and a JSON null that is not SQL's NULL.
func SpelledJSON(literal []byte) (text []byte, ok bool) {
	if !startsWithField(literal, `"$json"`) {
		return nil, false
	}
	var fields map[string]any
	if json.Unmarshal(literal, &fields) != nil || len(fields) != 1 {
		return nil, false
	}
	s, ok := fields["$json"].(string)
	return []byte(s), ok
}

// SpelledArray returns the parts of a literal of the form {"$array": LIST, "lower": [BOUND, ...]}. That form carries what
// a list cannot: the lower bound of each dimension, and so how many of the nested lists of an array of JSON are dimensions.
func SpelledArray(literal []byte) (list []byte, lower []int32, ok bool) {
	var fields map[string]json.RawMessage
	if !startsWithField(literal, `"$array"`) || json.Unmarshal(literal, &fields) != nil || len(fields) != 2 {
		return nil, nil, false
	}
	list = fields["$array"]
	ok = list[0] == '[' && json.Unmarshal(fields["lower"], &lower) == nil
	return list, lower, ok
}

func startsWithField(literal []byte, quotedName string) bool {
	rest, isObject := bytes.CutPrefix(bytes.TrimSpace(literal), []byte("{"))
	return isObject && bytes.HasPrefix(bytes.TrimSpace(rest), []byte(quotedName))
}

// notFinite are the numbers that JSON lacks. Spelled out, they are refused for JSON, where their literals would be strings.
var notFinite = []string{"NaN", "Infinity", "-Infinity"}

// Written returns the literal that a write's value is for the type. A client that does not know a column's type may spell
// out any literal. Only a JSON column takes a spelled text as more than the literal itself, and only an array has bounds.
func (t *Type) Written(value []byte) []byte {
	if text, ok := SpelledJSON(value); ok && t.Kind != JSON && json.Valid(text) {
		return text
	} else if ok && t.Kind != JSON && slices.Contains(notFinite, string(text)) {
		return fmt.Appendf(nil, "%q", text)
	} else if list, lower, ok := SpelledArray(value); ok && t.Kind == JSON && len(lower) <= maxDimensions {
		text, _ := json.Marshal(string(listText(list, len(lower)))) // a string always marshals
		return fmt.Appendf(nil, `{"$json":%s}`, text)
	}
	return value
}

// listText returns the JSON text that a literal stands for, if its lists to some depth hold further literals.
func listText(literal []byte, depth int) []byte {
	var items []json.RawMessage
	if text, ok := SpelledJSON(literal); ok {
		return text
	} else if depth == 0 || literal[0] != '[' || json.Unmarshal(literal, &items) != nil {
		return literal
	}
	texts := make([][]byte, len(items))
	for i, item := range items {
		texts[i] = listText(item, depth-1)
	}
	return fmt.Appendf(nil, "[%s]", bytes.Join(texts, []byte(",")))
}

// AppendWritable writes a literal that any parser with 64-bit integers reads exactly, and that a write takes as the same value.
func (t *Type) AppendWritable(dst []byte, c Cell) []byte {
	switch {
	case c == nil:
		return append(dst, "null"...)
	case t.Kind == JSON:
		return append(AppendString(append(dst, `{"$json":`...), string(c)), '}')
	case t.Kind == Float && c.Float() == 0 && 1/c.Float() < 0:
		return append(dst, "-0.0"...) // without the point, a parser may take it for the integer
	case t.Kind != Array:
		return t.AppendJSON(dst, c)
	}
	dims, _ := c.Array()
	element := t.Elem.AppendWritable
	if !slices.ContainsFunc(dims, func(d Dimension) bool { return d.Lower != 1 }) && (t.Elem.Kind != JSON || len(dims) < 2) {
		return t.AppendList(dst, c, element)
	}
	dst = append(t.AppendList(append(dst, `{"$array":`...), c, element), `,"lower":`...)
	for i, d := range dims {
		dst = strconv.AppendInt(append(dst, "[,"[min(i, 1)]), int64(d.Lower), 10)
	}
	return append(dst, "]}"...)
}
