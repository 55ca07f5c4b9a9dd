package admin

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// KeptQuery is a declaration that is kept for older apps, with its use on the nodes that answer, since each of them started.
type KeptQuery struct {
	Label string `json:"label"`
	Until string `json:"until"`
	declare.Use
}

// addKept takes this node's schema, which is nil until it has a copy.
func (s *Status) addKept(schema *row.Schema) {
	if schema == nil {
		return
	}
	for _, k := range declare.KeptIn(schema.KeptQueries) {
		q := KeptQuery{Label: k.Label, Until: k.End()}
		for _, n := range s.Nodes {
			q.Opened, q.Last = q.Opened+n.KeptUse[k.Label].Opened, max(q.Last, n.KeptUse[k.Label].Last)
		}
		s.Kept = append(s.Kept, q)
	}
}

func (s *Status) writeKept(b *strings.Builder) {
	if len(s.Kept) == 0 {
		return
	}
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "KEPT QUERY\tUNTIL\tOPENED\tLAST")
	for _, q := range s.Kept {
		last := "not since the nodes started"
		if q.Opened > 0 {
			last = fmt.Sprint(max(0, time.Since(time.Unix(q.Last, 0)).Round(time.Second)), " ago")
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", q.Label, q.Until, q.Opened, last)
	}
	table.Flush()
	b.WriteString("\n")
}
