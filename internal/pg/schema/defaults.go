package schema

import (
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/row"
)

// Defaults returns the SQL of each column's default. It is "" for an identity.
func (n *Note) Defaults() map[string]string {
	texts := map[string]string{}
	for column, hash := range n.Shape.Defaults {
		texts[column] = n.Predicates[hash]
	}
	return texts
}

// defaultOf returns a row.Column's Default.
func (r *Reading) defaultOf(c ColumnShape) json.RawMessage {
	hash, hasDefault := r.Shape.Defaults[c.Name]
	t := typeOf(&r.wanted, c).Resolve()
	literal, constant := cell.Constant(&t, r.predicates[hash])
	switch {
	case r.wanted.Name == row.Ledger().Name || slices.Contains(r.Shape.Key, c.Name):
		return nil
	case r.Shape.Triggered || c.Generated || hasDefault && !constant:
		return json.RawMessage(row.Unforeseen)
	case constant:
		return json.RawMessage(`{"value":` + literal + `}`)
	case c.Nullable && r.Shape.Defaults != nil:
		return json.RawMessage(row.DefaultNull)
	}
	return nil
}
