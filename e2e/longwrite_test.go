package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// Each delete takes 25 ms, as one does whose foreign key has no index. No statement comes near the 15 s timeout.
func TestAWriteOfOver20SecondsEnds(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE item (id int PRIMARY KEY);
			INSERT INTO item SELECT generate_series(1, 2000);
			CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.025); RETURN OLD; END $$;
			CREATE TRIGGER dawdle BEFORE DELETE ON item FOR EACH ROW EXECUTE FUNCTION dawdle();`,
		config: `{"tables": {"item": {}}, "rules": {"item": {"read": true, ` + allColumns + `, "write": true}}}`,
	}, devcluster.Options{})
	deletes := func(from, to int) (ops []client.Op) {
		for id := from; id <= to; id++ {
			ops = append(ops, client.Delete("item", client.Values{"id": id}))
		}
		return ops
	}
	u := w.connect(1, client.Options{})
	u.save(deletes(1, 100)...) // the control takes 2.5 s

	long, next := u.write(deletes(1001, 2000)...), u.write(client.Insert("item", client.Values{"id": 5000}))
	ctx, cancel := context.WithTimeout(t.Context(), 105*time.Second)
	defer cancel()
	if code := codeOf(long.Wait(ctx)); code != "" && code != protocol.GaveUp && code != protocol.BadWrite || next.Wait(ctx) != nil {
		t.Fatalf("after 105 s a write that needs 25 s is neither saved nor given up (%s), and the next waits behind it; "+
			"it was tried %d times", code, w.stat("write_retries"))
	}
}
