package replica

import (
	"maps"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// ParamsFor returns a query's params in the replica's types, given the labels of those that they were made for. So a
// program finds a row by the value that it reads there. A value that the replica's type cannot hold exactly is left for
// a node to judge.
func (r *Replica) ParamsFor(text []byte, params Values, labels map[string]string) Values {
	template, err := query.Parse(r.whole, asSent(text))
	if err != nil {
		return params
	}
	params = maps.Clone(params)
	for i, name := range template.Params {
		held := template.Types[i].Type
		if held == nil || labels[name] == "" || labels[name] == held.Label() {
			continue
		}
		known := knownType(labels[name])
		if readAlike(known, held) && !isMoment(held.Kind) {
			continue
		} else if template.Types[i].List {
			known, held = &row.Type{Kind: row.Array, Elem: known}, &row.Type{Kind: row.Array, Elem: held}
		}
		given, _ := known.ParseJSON(params[name]) // nil is left as it is
		if converted, exact := convert(known, held, given); exact && converted != nil {
			params[name] = held.AppendJSON(nil, converted)
		}
	}
	return params
}
