package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// file is the text of a configuration, and where each value is in it.
type file struct {
	name    string
	text    []byte
	offsets map[string]int // by path, such as tables.issue.columns.0
}

var anything = reflect.TypeFor[json.RawMessage]()

// decode is json.Unmarshal, but it says where a mistake is, and refuses unknown, misspelt and repeated fields.
func (f *file) decode(into any) error {
	var whole json.RawMessage
	if syntax, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(f.text, &whole)); ok {
		return fmt.Errorf("%s: %w: the file must be JSON, without comments or trailing commas",
			f.place(int(syntax.Offset)-1), syntax)
	}
	f.offsets = map[string]int{}
	tokens := json.NewDecoder(bytes.NewReader(f.text))
	tokens.UseNumber()
	if err := f.walk(tokens, "", reflect.TypeOf(into).Elem()); err != nil {
		return err
	}
	if err := json.Unmarshal(f.text, into); err != nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	return nil
}

// walk checks the next value against the type that it will be read into. The text is known to be JSON.
func (f *file) walk(tokens *json.Decoder, path string, t reflect.Type) error {
	f.note(tokens, path)
	token, err := tokens.Token()
	if err != nil {
		return err
	}
	if wanted := mismatch(token, t); wanted != "" {
		return f.mistake(path, "give %s", wanted)
	}
	if _, nested := token.(json.Delim); !nested {
		return nil
	}
	for i := 0; tokens.More(); i++ {
		name := strconv.Itoa(i)
		if token == json.Delim('{') {
			key, _ := tokens.Token()
			name, _ = key.(string)
		}
		if err := f.walkMember(tokens, strings.TrimPrefix(path+"."+name, "."), name, t); err != nil {
			return err
		}
	}
	_, err = tokens.Token()
	return err
}

func (f *file) walkMember(tokens *json.Decoder, path, name string, parent reflect.Type) error {
	if first, repeated := f.offsets[path]; repeated {
		f.note(tokens, path)
		return f.mistake(path, "this is also at %s: keep one", f.place(first))
	}
	switch {
	case parent == anything:
		return f.walk(tokens, path, anything)
	case parent.Kind() != reflect.Struct:
		return f.walk(tokens, path, parent.Elem())
	}
	fields := map[string]reflect.Type{}
	for field := range parent.Fields() {
		if tag, _, _ := strings.Cut(field.Tag.Get("json"), ","); tag != "" && tag != "-" {
			fields[tag] = field.Type
		}
	}
	if fields[name] == nil {
		f.note(tokens, path)
		return f.mistake(path, "there is no such setting; those here are %s",
			strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
	}
	return f.walk(tokens, path, fields[name])
}

// mismatch says what a type wants, if the token cannot begin it.
func mismatch(token json.Token, t reflect.Type) (wanted string) {
	if t == anything {
		return ""
	}
	number, _ := token.(json.Number)
	var fits bool
	switch t.Kind() {
	case reflect.Struct, reflect.Map:
		wanted, fits = "an object", token == json.Delim('{')
	case reflect.Slice:
		wanted, fits = "a list", token == json.Delim('[')
	case reflect.String:
		_, fits = token.(string)
		wanted = "a string"
	case reflect.Bool:
		_, fits = token.(bool)
		wanted = "true or false"
	case reflect.Float64:
		value, err := number.Float64()
		wanted, fits = "a number, 0 or more", err == nil && value >= 0
	default:
		value, err := number.Int64()
		wanted, fits = "a whole number, 0 or more", err == nil && value >= 0
	}
	if fits {
		return ""
	}
	return wanted
}

func (f *file) note(tokens *json.Decoder, path string) {
	f.offsets[path] = len(f.text) - len(bytes.TrimLeft(f.text[tokens.InputOffset():], " \t\r\n:,"))
}

// offset returns where a value is or, if it is missing, where the nearest that should hold it is.
func (f *file) offset(path string) int {
	for path != "" {
		if offset, ok := f.offsets[path]; ok {
			return offset
		}
		path = path[:max(0, strings.LastIndex(path, "."))]
	}
	return 0
}

func (f *file) place(offset int) string {
	before := f.text[:min(max(offset, 0), len(f.text))]
	column := 1 + utf8.RuneCount(before[bytes.LastIndexByte(before, '\n')+1:])
	return fmt.Sprintf("%s:%d:%d", f.name, 1+bytes.Count(before, []byte("\n")), column)
}

func (f *file) mistake(path, format string, args ...any) error {
	place := f.place(f.offset(path))
	if path != "" {
		place += ": " + path
	}
	return fmt.Errorf("%s: %s", place, fmt.Sprintf(format, args...))
}
