//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// Promise 72: under a rule with no list of columns, a client changes no column that a key depends on.
func TestAClientChangesNoColumnThatAnyKindOfKeyDependsOn(t *testing.T) {
	const (
		plain       = "CREATE TABLE t (id int PRIMARY KEY, n int, other int);"
		partitioned = `CREATE TABLE t (id int PRIMARY KEY, n int, other int) PARTITION BY RANGE (id);
			CREATE TABLE part PARTITION OF t DEFAULT;`
	)
	for name, ddl := range map[string]string{
		"control: a unique index":   plain + "CREATE UNIQUE INDEX ON t (n)",
		"a partition's own index":   partitioned + "CREATE UNIQUE INDEX ON part (n)",
		"a partition's foreign key": partitioned + "CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1), (2); ALTER TABLE part ADD FOREIGN KEY (n) REFERENCES u",
		"an index's predicate":      plain + "CREATE UNIQUE INDEX ON t (other) WHERE n = 1",
		"an exclusion constraint":   plain + "ALTER TABLE t ADD EXCLUDE (n WITH =)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, app{
				ddl:    ddl + "; INSERT INTO t VALUES (1, 1, 1)",
				config: `{"tables": {"t": {}}, "rules": {"t": {"read": true, "write": true}}}`,
			}, devcluster.Options{})
			if w.connect(1, client.Options{}).write(client.Update("t", client.Values{"id": 1, "n": 2})).Wait(w.ctx()) == nil {
				t.Errorf("a client changed a column of %s", name)
			}
		})
	}
}
