package write

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func TestAValueThatItsTypeRefusesIsRejectedWhateverTheCode(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION readable(code text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
		IF code <> 'fine' THEN RAISE USING ERRCODE = code; END IF; RETURN true; END $$;
		CREATE DOMAIN spot AS text CHECK (readable(VALUE)); CREATE TABLE place (id int8 PRIMARY KEY, spots spot[])`)
	place := table("place", 1, "id int8", "spots text")
	place.Columns[1].Type = row.Type{Kind: row.Other, Name: "_text"}
	schema := row.NewSchema([]*row.Table{row.Ledger(), place})
	schema.Rules = json.RawMessage(`{"place": {` + allColumns + `, "write": true}}`)
	w := f.node(Config{})
	for i, code := range []string{"XX000", "58000", "08006", "F0000", "fine", "53200"} {
		write := ops(uint64(i+1), `{"upsert": "place", "row": {"id": 1, "spots": "{`+code+`}"}}`)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			for w.retried.Load() == 0 && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			cancel()
		}()
		_ = w.settle(ctx, ticket{Client: "a", Issued: time.Now(), ID: write.ID}, pending{write: write, schema: func() *row.Schema { return schema }})
		cancel()
	}
	f.want(ledgered, "5 [1, 2, 3, 4]") // a lack of memory may pass
}
