package write

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// The index on gate stops the upsert after Postgres has looked for its key, and before it has made any other entry.
const gatedEvents = `
ALTER TABLE event DROP CONSTRAINT event_pkey;
CREATE FUNCTION gate(int8) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN 0; END';
CREATE INDEX ON event (gate(n));
ALTER TABLE event ADD PRIMARY KEY (id);`

func TestAnUpsertThatLosesARaceForItsRowUpdatesThatRow(t *testing.T) {
	for _, constraint := range []string{"UNIQUE (n)", "EXCLUDE (n WITH =)"} {
		t.Run(constraint, func(t *testing.T) {
			f := newFixture(t, gatedEvents, "ALTER TABLE event ADD "+constraint)
			w := f.node(Config{})
			w.pool.config.RuntimeParams["lock_timeout"] = "0"
			q, _ := f.open(w, "c")
			f.exec("SELECT pg_advisory_lock(7)")
			q.Submit(ops(1, `{"upsert": "event", "row": {"id": 1, "n": 1}}`), personOne)
			f.until("the upsert is at the gate", func() bool {
				return f.value(`SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
					WHERE NOT granted AND datname = current_database()`) == "1"
			})
			f.exec("INSERT INTO event VALUES (1, 1)")
			f.exec("SELECT pg_advisory_unlock(7)")
			q.Submit(ops(2, `{"upsert": "event", "row": {"id": 2, "n": 1}}`), personOne)
			f.untilLast("c", "2")
			if list := f.rejections("c"); len(list) != 1 || list[0].ID != 2 || list[0].Code != protocol.Constraint {
				t.Errorf("only the second write takes another row's value, but the rejections are %+v", list)
			}
		})
	}
}
