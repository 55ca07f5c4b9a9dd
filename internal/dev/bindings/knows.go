package bindings

import (
	"encoding/json"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

func (m *model) knowsText(s *declare.Signature, a *declare.Answer) string {
	k := m.knows(a)
	k.Params = map[string]string{}
	for _, p := range s.Params {
		k.Params[p.Name] = p.Type.Label()
	}
	text, _ := json.Marshal(k) // it has only strings and booleans
	return string(text)
}

// knows tells the core what an answer's classes read, so that it gives them no row with which a getter would fail or
// mislead.
func (m *model) knows(a *declare.Answer) *replica.Knows {
	k := &replica.Knows{Related: map[string]*replica.Knows{}}
	for _, f := range a.Fields {
		k.Columns = append(k.Columns, m.knownColumn(a, f))
	}
	for _, r := range a.Relations {
		k.Related[r.Name] = m.knows(r.Answer)
	}
	return k
}

// knownColumn describes a getter. One that can give NULL need not tell it from a constant default, which the core
// supplies.
func (m *model) knownColumn(a *declare.Answer, f declare.Field) replica.KnownColumn {
	absent := f.Guarded || f.Computed
	if a.Table != nil && !f.Key {
		absent = absent || f.ReadOnly() || m.hasDefault(a.Table, f) && (!f.Nullable || string(f.Default) == row.Unforeseen)
	}
	return replica.KnownColumn{Name: f.Name, Type: f.Type.Label(), Null: f.Nullable || absent, Absent: absent}
}
