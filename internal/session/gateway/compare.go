package gateway

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A client that is told only a subset of the schema must still learn that its app no longer fits the rest. It gives a digest of
// each table that the app knows, and is told of those that differ.

// digests has those of one schema's tables. It never changes.
type digests struct {
	of     *row.Public
	tables []tableDigest
}

type tableDigest struct{ id, name, digest uint32 }

// latestDigests spares each client the hashing of the schema. Any goroutine may use it.
type latestDigests struct{ atomic.Pointer[digests] }

func (l *latestDigests) at(state *State) []tableDigest {
	d := l.Load()
	if d == nil || d.of != state.Public {
		d = &digests{of: state.Public}
		for t := range state.Public.Tables() {
			for _, name := range append([]string{t.Name}, t.Formerly...) {
				d.tables = append(d.tables, tableDigest{t.ID, protocol.Hash(0, []byte(name)), digestOf(t)})
			}
		}
		l.Store(d)
	}
	return d.tables
}

// digestOf covers all that an app's types promise of a table, as protocol/README.md says.
func digestOf(t *row.Table) (sum uint32) {
	for place, column := range t.Key {
		sum += protocol.Hash(uint32(1+place), []byte(t.Columns[column].Name))
	}
	for _, c := range t.Columns {
		if c.Name != "" {
			text := fmt.Sprintln(c.Name, shapeOf(&c.Type), c.Nullable, c.Guarded) + strings.Join(c.Type.Labels, "\n")
			sum += protocol.Hash(0, []byte(text))
		}
	}
	return sum
}

func shapeOf(t *row.Type) string {
	if t == nil {
		return ""
	}
	return fmt.Sprintf("%s %t %s", t.Kind, t.Name == "int8", shapeOf(t.Elem))
}

// compare answers once for each schema, since the answer can be long.
func (c *session) compare(m *protocol.Compare) {
	state := c.server.cfg.Engine.State()
	if !state.Ready || c.compared == state.Public {
		return
	}
	c.compared = state.Public
	asked, differing := maps.Collect(m.All()), row.Subset{}
	for _, t := range c.server.digests.at(&state) {
		if digest, known := asked[t.name]; known && digest != t.digest {
			differing = append(differing, t.id)
		}
		delete(asked, t.name)
	}
	answer := &protocol.Compared{Missing: slices.Sorted(maps.Keys(asked))}
	answer.Schema, _ = state.Public.Text(differing)
	_, answer.ID = state.Public.Text(nil)
	c.socket.Send(answer)
}
