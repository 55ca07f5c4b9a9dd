package schema_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/schema/schematest"
	"github.com/levada-sync/levada/internal/row"
)

func FuzzRestrictions(f *testing.F) {
	synced, _ := schematest.FuzzSchema()
	f.Add(`((a = ANY (ARRAY[(1)::bigint, '-2'::bigint])) AND (NOT "b") AND ((0.5 < c) AND (e IS NULL)))`)
	f.Fuzz(func(t *testing.T, predicate string) {
		index := row.Index{Table: synced.Tables[1], Only: schema.Restrictions(synced.Tables[1], predicate)}
		index.Has(make(row.Row, len(schematest.FuzzValues)))
	})
}
