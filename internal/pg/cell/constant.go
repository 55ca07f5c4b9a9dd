package cell

import (
	"encoding/json"
	"regexp"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// constantSQL matches how Postgres prints one. It puts anything computed in brackets, or after a function's name.
var constantSQL = regexp.MustCompile(`^(?:(true|false|[\d.]+)|'((?:[^']|'')*)'::([^':]+))$`)

// Postgres converts a constant to its column's type at each insert, as after the column's type was changed. From these types
// that need not give what the constant's text reads as.
var convertedTypes = map[string]string{
	"timestamp without time zone": "timestamp", "timestamp with time zone": "timestamptz", "date": "date",
	"time without time zone": "time", "time with time zone": "timetz", "interval": "interval",
	"real": "float4", "double precision": "float8", "bpchar": "bpchar", "inet": "inet",
}

var precisionSQL = regexp.MustCompile(`\(\d+\)`)

// inexactJSON matches what JavaScript would not give back as it is: a null that is not SQL's, 19.90, or a long number.
var inexactJSON = regexp.MustCompile(`^\s*null\s*$|\d\.\d*0\b|[\d.]{16}`)

// Constant returns the SQL of a default as a literal in JSON, if it is a constant that every client can hold exactly.
func Constant(t *row.Type, sql string) (literal string, ok bool) {
	match := constantSQL.FindStringSubmatch(sql)
	if match == nil {
		return "", false
	}
	if name, ok := convertedTypes[precisionSQL.ReplaceAllString(match[3], "")]; ok && name != t.Name {
		return "", false
	}
	text := []byte(match[1] + strings.ReplaceAll(match[2], "''", "'"))
	switch {
	case t.Kind == row.JSON && inexactJSON.Match(text):
		return "", false
	case t.Kind == row.Array && string(text) == "{}":
		text = []byte("[]")
	case t.Kind != row.Bool && t.Kind != row.JSON:
		text, _ = json.Marshal(string(text)) // cannot fail
	}
	cell, err := t.ParseJSON(text)
	if err != nil {
		return "", false
	}
	if t.Name != "int8" { // a JavaScript number would round that
		text = t.AppendJSON(nil, cell)
	}
	return string(text), true
}
