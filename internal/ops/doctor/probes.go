package doctor

import (
	"encoding/json"
	"regexp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// confidentialName matches the usual names of credentials and of personal data, in snake case or camel case.
var confidentialName = regexp.MustCompile(`(?i:token|secret|passw|hash|e_?mail|phone|salary)|` +
	`(^|_)(key|code|otp|pin|ssn|iban)(_|$)|[a-z](Key|Code)$`)

// sensitivity says why a column's values are probably worth guessing, or returns "".
// A unique text is an address, a handle or a code. It is often looked up on purpose, so only a search that narrows counts.
func sensitivity(t *row.Table, column int, narrows bool) string {
	c := t.Columns[column]
	switch {
	case c.Guarded:
		return "a rule hides it"
	case slices.Contains([]row.Kind{row.Bool, row.Enum, row.Date, row.Timestamp}, c.Type.Kind):
		return ""
	case !narrows && slices.Contains(t.Key, column):
		return ""
	case confidentialName.MatchString(c.Name):
		return "its name suggests a secret or personal data"
	case narrows && (c.Keyed || slices.Contains(t.Key, column)) && c.Type.Kind == row.Text:
		return "it identifies a row"
	}
	return ""
}

// checkProbes warns of the ways in which a user could time queries to learn a sensitive value of a hidden row.
// The rules and the declarations must fit the schema.
func (d *doctor) checkProbes(schema *row.Schema) {
	var rules map[string]struct {
		Read   any
		Secret []string
	}
	_ = json.Unmarshal(d.config.Rules, &rules) // there may be none
	hides := func(t *row.Table, column int) bool {
		_, isConstant := rules[t.Name].Read.(bool)
		return rules[t.Name].Read != nil && (!isConstant || t.Columns[column].Guarded)
	}
	if d.AnyQuery {
		for _, t := range schema.Tables[row.LedgerTable+1:] {
			for i, c := range t.Columns {
				if why := sensitivity(t, i, true); why != "" && hides(t, i) && !slices.Contains(rules[t.Name].Secret, c.Name) {
					d.warn("with --any-query, a user can time queries to guess %s.%s in hidden rows, and %s: "+
						"declare your queries, or, unless it is in the key, list it in rules.%[1]s.secret", t.Name, c.Name, why)
				}
			}
		}
		return
	}
	declared, _ := d.config.Declared(schema)
	for _, p := range declared.Probes(schema) {
		learns := "whether a hidden row has a given"
		if p.Narrows {
			learns = "a hidden row's"
		}
		if why := sensitivity(p.Table, p.Column, p.Narrows); why != "" && hides(p.Table, p.Column) {
			d.warn("by timing queries.%s, a user may learn %s %s.%s, and %s: "+
				"if that matters, do not let clients filter or page by it (docs/security.md)",
				p.Declaration, learns, p.Table.Name, p.Table.Columns[p.Column].Name, why)
		}
	}
}
