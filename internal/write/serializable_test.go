package write

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestASerializableClaimLocksNoWholeTableThatOthersWrite(t *testing.T) {
	f := newFixture(t)
	backend := pgtest.Connect(t, f.url)
	for id := range uint64(2) {
		ticket := ticket{Client: "a", Issued: time.Now(), ID: id + 1, Owner: "o"}
		_, err := backend.Exec(t.Context(), "COMMIT; ANALYZE levada.ledger; COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE; "+
			"SELECT levada.claim('"+ticket.String()+"'), levada.report('"+ticket.String()+`', '{"value": 1}')`)
		if err != nil {
			t.Fatal(err)
		}
	}
	f.want("SELECT count(*) FROM pg_locks WHERE (mode, locktype, relation) = ('SIReadLock', 'relation', 'levada.ledger'::regclass)", "0")
}
