package oracle

import (
	"strings"
	"time"

	"github.com/levada-sync/levada/client/replica"
)

const grace = 2 * time.Second

// render writes a client's rows as reference.answer does.
func render(rows []replica.Row, label func(replica.Row) string) string {
	texts := make([]string, len(rows))
	for i, r := range rows {
		texts[i] = label(r)
		for _, name := range r.Relations() {
			texts[i] += "(" + name + ": " + render(r.Related(name), label) + ")"
		}
	}
	return strings.Join(texts, " ")
}
