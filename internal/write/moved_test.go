package write

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// pg_partman empties a default partition in this way.
func TestAWriteThatWaitsWhileRowsMoveToANewPartitionIsSaved(t *testing.T) {
	const inTeam = `{"exists": {"from": "member", "on": {"team": "n"}}}`
	for name, c := range map[string]struct{ moved, rule, op, want string }{
		"an update":          {"event", "true", `{"update": "event", "row": {"id": 1, "n": 2}}`, "(1,2)"},
		"an insert":          {"event", "true", `{"insert": "event", "row": {"id": 2, "n": 2}}`, "(1,1) (2,2)"},
		"the rows of a rule": {"member", inTeam, `{"update": "event", "row": {"id": 1, "n": 2}}`, "(1,2)"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `DROP TABLE event, member CASCADE;
				CREATE TABLE event (id int8 PRIMARY KEY, n int8) PARTITION BY RANGE (id);
				CREATE TABLE member (team int8, person int8, PRIMARY KEY (team, person)) PARTITION BY RANGE (team);
				CREATE TABLE event_rest PARTITION OF event DEFAULT;
				CREATE TABLE member_rest PARTITION OF member DEFAULT;
				INSERT INTO event VALUES (1, 1);
				INSERT INTO member VALUES (1, 1), (2, 1)`)
			w, schema := f.node(Config{}), eventsUpdatedIf(c.rule, c.rule)
			w.pool.config.RuntimeParams["lock_timeout"] = "0"
			commit := f.begin(`CREATE TABLE part (LIKE ` + c.moved + `);
				WITH moved AS (DELETE FROM ` + c.moved + `_rest RETURNING *) INSERT INTO part TABLE moved;
				ALTER TABLE ` + c.moved + ` ATTACH PARTITION part FOR VALUES FROM (0) TO (10)`)
			go w.settle(f.Context(), ticket{Client: "c", Issued: time.Now(), ID: 1},
				pending{write: ops(1, c.op), claims: personOne, schema: func() *row.Schema { return schema }})
			f.until("the write waits", func() bool {
				return f.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation' AND datname = current_database()") == "1"
			})
			commit()
			f.untilLast("c", "1")
			if got := f.value("SELECT string_agg(e::text, ' ' ORDER BY id) FROM event e"); got != c.want {
				t.Errorf("the rows are %s, and the rejections %s", got, f.value("SELECT rejected FROM levada.ledger"))
			}
		})
	}
}
