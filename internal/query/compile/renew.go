package compile

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// unparsed returns, with the reason why it fails for now, a request that only Renew can use.
func unparsed(text []byte, params query.Values, reason error) (Request, error) {
	if !errors.Is(reason, row.ErrMigrating) {
		return Request{}, reason
	}
	t := &template{Template: query.Unparsed(text, params)}
	var cells row.Row
	for _, name := range t.Params {
		cells = cells.Append(row.Cell(params[name]))
	}
	return Request{t, string(cells)}, reason
}

// Renew returns a request that was made under any schema as one under the compiler's.
func (c *Compiler) Renew(r Request) (Request, error) {
	if r.template == nil || r.parsed() && r.template.compiler.schema == c.schema {
		return r, nil
	}
	text := r.template.Text
	if known, ok := c.templates.get(text); ok && r.parsed() {
		r.template = known
		return r, nil
	}
	if err, ok := c.misfits.get(text); ok {
		return unparsed(text, r.values(query.Values{}), err)
	}
	renewed, err := c.Request(text, r.values(query.Values{}))
	if err != nil && !errors.Is(err, query.ErrShape) { // which its params may have caused
		c.misfits.put(text, err, len(text), cacheBytes)
	}
	return renewed, err
}

// Alike reports whether a request that an earlier compiler has compiled has the same forms under this one, for any
// claims, since no migration has touched its tables or their rules.
func (c *Compiler) Alike(r Request) bool {
	earlier := r.template.compiler
	return earlier != nil && earlier.findsAll(r.template, c.schema) && earlier.rules.ReadsAlike(c.rules, r.template.Tables)
}

// findsAll reports whether a schema has the very tables that one of the compiler's templates and its rules name.
func (c *Compiler) findsAll(t *template, in *row.Schema) bool {
	gone := func(t *row.Table) bool { return !in.Has(t) }
	return !slices.ContainsFunc(t.Tables, func(t *row.Table) bool {
		return gone(t) || slices.ContainsFunc(c.rules.Subqueries(t), gone)
	})
}

// values adds the request's params to a map, and returns that.
func (r Request) values(params query.Values) query.Values {
	rest := r.cells()
	for _, name := range r.template.Params {
		var text row.Cell
		if text, rest = rest.Next(); text != nil {
			params[name] = json.RawMessage(text)
		}
	}
	return params
}
