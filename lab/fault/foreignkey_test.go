package fault

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// The step "drop a query's column and undo it" takes the column's foreign key away for a second or two. The workload and
// the drills go on meanwhile, and may delete a row that the column refers to.
func TestADroppedForeignKeyComesBackAfterADelete(t *testing.T) {
	for _, deleted := range []int{0, 1} {
		t.Run(fmt.Sprint(deleted, " deleted"), func(t *testing.T) {
			url := pgtest.Server(t, localpg.Options{}).URL("postgres")
			pgtest.Exec(t, url, `CREATE TABLE post (id int8 PRIMARY KEY);
				CREATE TABLE alert (id int8 PRIMARY KEY, post_id int8 NOT NULL REFERENCES post);
				INSERT INTO post VALUES (1), (2); INSERT INTO alert VALUES (1, 1), (2, 2); ANALYZE`)
			conn := pgtest.Connect(t, url)
			var c column
			err := conn.QueryRow(t.Context(), columnSQL, "alert", "post_id", mostMigrated).
				Scan(&c.table, &c.name, &c.declared, &c.kind, &c.key, &c.indexed, &c.settings, &c.rebuild)
			if err != nil || c.drop().there == "" {
				t.Fatal("the lab does not draw this column:", err)
			}
			for _, sql := range []string{c.drop().there, fmt.Sprint("DELETE FROM post WHERE id = ", deleted), c.drop().back} {
				if _, err := conn.Exec(t.Context(), sql); err != nil {
					t.Fatal("the lab's own migration fails: ", err)
				}
			}
		})
	}
}
