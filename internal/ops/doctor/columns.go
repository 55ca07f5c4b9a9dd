package doctor

import (
	"context"
	"slices"

	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/row"
)

// longColumn is the mean size from which a column is worth a warning: 50 of them are 25 KB. A family pays at less.
const longColumn = 500

// checkSelects warns of each long column that a declared query does not select, but is sent anyway for want of a family.
// The declarations must fit the schema.
func (d *doctor) checkSelects(ctx context.Context, db *pg.DB, schema *row.Schema) {
	declared, _ := d.config.Declared(schema)
	seen := map[*row.Column]bool{}
	for _, instance := range declared.Instances() {
		instance.Template.Unshown(func(t *row.Table, column int) {
			c := &t.Columns[column]
			if seen[c] || !slices.Contains([]row.Kind{row.Text, row.JSON, row.Bytes, row.Array, row.Other}, c.Type.Kind) {
				return
			}
			seen[c] = true
			// This is only advice, so a table that is locked just now is passed over.
			if size, err := inspect.MeanSize(ctx, db, t.Name, c.Name); err == nil && size >= longColumn {
				d.warn("queries.%s does not select %s.%s, but is sent it with every row, at about %s each: "+
					`add {"columns": [%[3]q]} to rules.%[2]s.families`, instance.Name, t.Name, c.Name, admin.Bytes(int64(size)))
			}
		})
	}
}
