package client

import (
	"bytes"
	"crypto/rand"
	"encoding"
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/levada-sync/levada/client/replica"
)

// In a mutator's arguments and result, a bigint travels as {"$bigint": "123"} and bytes as {"$bytes": "\\x01ff"}.
// A field of the app's own that is named so gets a further $. packages/client/src/write/mutators.ts does the same.
const bigintField, bytesField = "$bigint", "$bytes"

var (
	escapedField  = regexp.MustCompile(`^\$\$+(bigint|bytes)$`)
	fieldToEscape = regexp.MustCompile(`([{,]")(\$+(?:bigint|bytes)":)`) // in JSON without spaces
	integer       = regexp.MustCompile(`^(0|-?[1-9][0-9]*)$`)

	// tagMark begins the name of each tag until the app's own fields have been escaped. It is never sent.
	tagMark = rand.Text()
)

func encodeArgs(args any) ([]byte, error) {
	text, err := marshalTagged(args)
	if errors.Is(err, replica.ErrAbsent) {
		return marshalTagged(withoutAbsent(args, 0))
	}
	return text, err
}

// marshalTagged is json.Marshal with tags for bytes and bigints. The library that can write tags differs from json.Marshal
// in rare cases, so it gets only the arguments that need one.
func marshalTagged(args any) (text []byte, err error) {
	if hasPart(reflect.ValueOf(args), needsReplacing, 0) {
		text, err = jsonv2.Marshal(args, jsonv1.DefaultOptionsV1(), withTags)
	} else {
		text, err = json.Marshal(args)
	}
	return bytes.ReplaceAll(fieldToEscape.ReplaceAll(text, []byte("${1}$$${2}")), []byte(tagMark), nil), err
}

// maybeACycle is the depth at which a walk through arguments gives up. The encoder reports a cycle.
const maybeACycle = 1000

// withoutAbsent copies the maps and lists of a mutator's arguments, but for the fields that are Absent.
func withoutAbsent(args any, depth int) any {
	if depth > maybeACycle {
		return args
	}
	switch v := args.(type) {
	case Values:
		return withoutAbsent(map[string]any(v), depth)
	case map[string]any:
		fields := maps.Clone(v)
		maps.DeleteFunc(fields, func(_ string, field any) bool { return field == Absent })
		for name, field := range fields {
			fields[name] = withoutAbsent(field, depth+1)
		}
		return fields
	case []any:
		items := slices.Clone(v)
		for i, item := range items {
			items[i] = withoutAbsent(item, depth+1)
		}
		return items
	}
	return args
}

func needsReplacing(v reflect.Value) bool {
	_, isBytes := plainBytes(v)
	return isBytes || v.Type() == reflect.TypeFor[big.Int]() || hasOddOffset(v)
}

// hasPart searches the parts of a value that json.Marshal reads.
func hasPart(v reflect.Value, wanted func(reflect.Value) bool, depth int) bool {
	if !v.IsValid() {
		return false
	}
	if wanted(v) || depth > maybeACycle {
		return true
	}
	found := false
	switch kind := v.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		found = hasPart(v.Elem(), wanted, depth+1)
	case isMarshaler(v.Type()) || v.CanAddr() && marshalsItself(v.Type()):
	case kind == reflect.Slice || kind == reflect.Array:
		for i := 0; !found && i < v.Len(); i++ {
			found = hasPart(v.Index(i), wanted, depth+1)
		}
	case kind == reflect.Map:
		for entry := v.MapRange(); !found && entry.Next(); {
			found = hasPart(entry.Value(), wanted, depth+1)
		}
	case kind == reflect.Struct:
		for i := 0; !found && i < v.NumField(); i++ {
			field := v.Type().Field(i)
			found = (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-" && hasPart(v.Field(i), wanted, depth+1)
		}
	}
	return found
}

var withTags = replacing(func(v reflect.Value) any {
	if n, ok := v.Addr().Interface().(*big.Int); ok {
		return map[string]string{tagMark + bigintField: n.String()}
	} else if data, ok := plainBytes(v); ok {
		return map[string]any{tagMark + bytesField: literal(data)}
	}
	return exactTime(v)
})

// replacing offers a function each value inside the one that is marshaled. It returns what to write instead, or nil.
func replacing(replace func(reflect.Value) any) jsonv2.Options {
	return jsonv2.WithMarshalers(jsonv2.MarshalToFunc(func(to *jsontext.Encoder, pointer any) error {
		if number, ok := pointer.(*json.Number); ok { // which the library would take for a string
			return jsonv1.Number(*number).MarshalJSONTo(to)
		}
		if kind, tokens := to.StackIndex(to.StackDepth()); kind == '{' && tokens%2 == 0 { // a key stays as it is
			return errors.ErrUnsupported
		}
		v := reflect.ValueOf(pointer).Elem()
		replacement := replace(v)
		if v.Kind() == reflect.Interface && v.Elem().Kind() == reflect.Pointer && v.Elem().IsNil() {
			replacement = pointer // the library can panic at this
		} else if replacement == nil {
			return errors.ErrUnsupported
		}
		text, err := json.Marshal(replacement)
		if err != nil {
			return err
		}
		return to.WriteValue(text)
	}))
}

// plainBytes returns the bytes of a value that json.Marshal would write as base64.
func plainBytes(v reflect.Value) (data []byte, ok bool) {
	if v.Kind() != reflect.Slice || v.Type().Elem().Kind() != reflect.Uint8 || v.IsNil() ||
		marshalsItself(v.Type()) || marshalsItself(v.Type().Elem()) {
		return nil, false
	}
	return v.Bytes(), true
}

func marshalsItself(t reflect.Type) bool { return isMarshaler(reflect.PointerTo(t)) }

func isMarshaler(t reflect.Type) bool {
	return t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

// decodeValue is json.Unmarshal for what a mutator returned.
func decodeValue(text []byte, into any) error {
	if hasField(text, bigintField) {
		return decodeExactly(untagged(text), into)
	}
	return json.Unmarshal(untagged(text), into)
}

func hasField(text []byte, name string) bool { return bytes.Contains(text, []byte(name+`"`)) }

func decodeExactly(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode(into)
}

// untagged returns JSON as json.Unmarshal expects it, with a number for each bigint and base64 for bytes.
func untagged(text []byte) []byte {
	var value any
	if !hasField(text, bigintField) && !hasField(text, bytesField) || decodeExactly(text, &value) != nil {
		return text
	}
	plain, _ := json.Marshal(withoutTags(value)) // it has only what was just decoded
	return plain
}

func withoutTags(value any) any {
	switch v := value.(type) {
	case []any:
		for i := range v {
			v[i] = withoutTags(v[i])
		}
	case map[string]any:
		if digits, _ := v[bigintField].(string); integer.MatchString(digits) {
			return json.Number(digits)
		}
		if text, _ := v[bytesField].(string); strings.HasPrefix(text, `\x`) {
			if data, err := hex.DecodeString(text[2:]); err == nil {
				return data
			}
		}
		fields := make(map[string]any, len(v))
		for name, field := range v {
			if escapedField.MatchString(name) {
				name = name[1:]
			}
			fields[name] = withoutTags(field)
		}
		return fields
	}
	return value
}
