package workload

import (
	"slices"
	"strings"
)

// noteRange records that a condition depends on the order of a column, if the condition is in a rule.
func (v *validator) noteRange(place, table string, column any) {
	if column, ok := column.(string); ok && strings.HasPrefix(place, "rules.") {
		v.ranged = append(v.ranged, name{place, table, column})
	}
}

// ByteOrder lists, by table, the columns of text of which a rule has a range. Nodes take such a rule only in byte order.
// It is empty before Check.
func (w *Workload) ByteOrder() map[string][]string {
	columns := map[string][]string{}
	for _, n := range w.ranged {
		if t := w.catalog[n.table]; t != nil && slices.Contains(textTypes, t.column(n.column).kind) {
			columns[n.table] = slices.Compact(slices.Sorted(slices.Values(append(columns[n.table], n.column))))
		}
	}
	return columns
}

var textTypes = strings.Fields("text varchar bpchar name citext")
