package pgsql

import (
	"fmt"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

func (t *Translator) hasOtherType(part string, values any) string {
	tests := []string{"false"}
	for _, v := range cases.Items(values) {
		tests = append(tests, "jsonb_typeof(e) IS DISTINCT FROM jsonb_typeof("+literalSQL(&cases.Column{Type: "jsonb"}, v)+")")
	}
	return fmt.Sprintf("EXISTS (SELECT FROM jsonb_path_query(%s, 'lax $[*]') e "+
		"WHERE jsonb_typeof(e) IN ('string', 'number', 'boolean') AND (%s))", part, strings.Join(tests, " OR "))
}
