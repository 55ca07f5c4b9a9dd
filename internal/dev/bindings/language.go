package bindings

import (
	"bytes"
	"fmt"
	"strings"
	"text/template"
	"unicode"
	"unicode/utf16"
)

// language is what differs between the languages, apart from their templates' text.
type language struct {
	template string
	// keywords cannot name a member or an argument, and typeNames are those that an enum must not hide.
	keywords, typeNames []string
	// types has the language's type for each valueType.Kind.
	types map[string]string
	// sqlType is how the file refers to that class, and labelType is its member for an enum, as a format.
	sqlType, labelType string
}

func (l *language) write(data any) ([]byte, error) {
	functions := template.FuncMap{"quote": quote, "pieces": pieces, "type": l.typeOf, "sqlType": l.sqlTypeOf}
	var text bytes.Buffer
	err := template.Must(template.New("").Funcs(functions).Parse(l.template)).Execute(&text, data)
	return text.Bytes(), err
}

func (l *language) typeOf(t *valueType) string {
	switch {
	case t.Enum != nil:
		return t.Enum.Name.text
	case t.Elem != nil:
		return "List<" + l.typeOf(t.Elem) + "?>"
	}
	return l.types[t.Kind]
}

func (l *language) sqlTypeOf(t *valueType) string {
	switch {
	case t.Enum != nil:
		return l.sqlType + "." + fmt.Sprintf(l.labelType, t.Enum.Name)
	case t.Elem != nil:
		return l.sqlTypeOf(t.Elem) + ".list"
	}
	return l.sqlType + "." + t.Kind
}

// quote returns a string literal that means the same in both languages.
func quote(text string) string {
	literal := strings.Builder{}
	for _, r := range text {
		switch {
		case r == '"' || r == '\\' || r == '$':
			literal.WriteString(`\` + string(r))
		case unicode.IsPrint(r):
			literal.WriteRune(r)
		default:
			for _, unit := range utf16.AppendRune(nil, r) {
				fmt.Fprintf(&literal, `\u%04x`, unit)
			}
		}
	}
	return `"` + literal.String() + `"`
}
