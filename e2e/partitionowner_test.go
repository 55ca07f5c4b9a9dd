package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAPartitionCanBeAddedBesideAGeneratedColumn(t *testing.T) {
	for _, c := range []struct{ name, column string }{
		{"control", "total int"},
		{"generated", "total int GENERATED ALWAYS AS (amount * 2) STORED"},
	} {
		t.Run(c.name, func(t *testing.T) {
			asApp, asLevada := asTheGuideSays(t,
				"CREATE TABLE sale (id int, month int, amount int, "+c.column+", PRIMARY KEY (id, month)) PARTITION BY LIST (month)",
				"CREATE TABLE sale_1 PARTITION OF sale FOR VALUES IN (1)")
			w := start(t, app{config: `{"tables": {"sale": {}}, "rules": {"sale": {"read": true}}}`}, devcluster.Options{Upstream: asLevada})
			pgtest.Exec(t, asLevada, strings.Join(w.example("docs/deploying.md", "GRANT USAGE"), "\n"))
			conn := pgtest.Connect(t, asApp)
			for _, sql := range []string{
				"CREATE TABLE sale_2 PARTITION OF sale FOR VALUES IN (2)",
				"CREATE TABLE sale_3 (LIKE sale INCLUDING ALL); ALTER TABLE sale ATTACH PARTITION sale_3 FOR VALUES IN (3)",
			} {
				if _, err := conn.Exec(t.Context(), sql); err != nil {
					t.Errorf("%s: %v", sql, err)
				}
			}
		})
	}
}
