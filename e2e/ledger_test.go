package e2e

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// Each write names a table of 190 random characters, which its rejection quotes, and none is ever acknowledged.
func TestAUserWhoseWritesAreAllRejectedLogsLittle(t *testing.T) {
	t.Parallel()
	const sockets, writes = 4, 250
	w := start(t, bank, devcluster.Options{})
	const walSQL = "SELECT pg_current_wal_insert_lsn() - '0/0'"
	before, _ := strconv.Atoi(w.value(walSQL))
	began, random := time.Now(), rand.New(rand.NewPCG(1, 2))
	for range sockets {
		s, _ := w.greeted(2)
		go func() {
			for err := error(nil); err == nil; {
				_, _, err = s.conn.Read(t.Context())
			}
		}()
		for id := 1; id <= writes; id++ {
			name := make([]rune, 190)
			for i := range name {
				name[i] = 0x20000 + random.Int32N(0xa000)
			}
			s.send(fmt.Sprintf(`{"type": "write", "id": %d, "settled": 0, "ops": [{"insert": "%s", "row": {}}]}`, id, string(name)))
		}
	}
	w.until("the user is slowed, or has done", func() bool {
		return w.stat("writes_paced") >= 2*sockets || w.stat("writes_rejected") == sockets*writes
	})
	w.connect(1, client.Options{}).save(client.Upsert("tally", client.Values{"person": 1, "n": 1}))

	if longest, _ := strconv.Atoi(w.value("SELECT max(octet_length(rejected::text)) FROM levada.ledger")); longest > 20<<10 {
		t.Errorf("a ledger row has %d bytes", longest)
	}
	after, _ := strconv.Atoi(w.value(walSQL))
	if most := 4<<20 + int(time.Since(began).Seconds()*(64<<10)); after-before > most {
		t.Errorf("%d rejections made %d bytes of WAL, where the user's share is %d", w.stat("writes_rejected"), after-before, most)
	}
}

func TestTheLedgerForgetsAUsersOldestClientsFirst(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	write := func(u *user, n int) { u.save(client.Upsert("tally", client.Values{"person": u.person, "n": n})) }
	old, other := w.connect(1, client.Options{}), w.connect(2, client.Options{})
	write(other, 1)
	write(old, 1)
	w.exec(`INSERT INTO levada.ledger (client, last, owner) SELECT 'device ' || n, 1, owner
		FROM levada.ledger, generate_series(1, 1023) n WHERE client = '` + old.Snapshot().Client + "'")
	write(w.connect(1, client.Options{}), 2)
	if got := w.value("SELECT count(*) FROM levada.ledger"); got != "1025" {
		t.Errorf("the ledger has %s rows, want 1024 for the one user and 1 for the other", got)
	}
	write(other, 2)

	w.Nodes[0].Kill()
	w.restart(w.Nodes[0])
	ended := func(code protocol.Code) bool { return strings.Contains(old.closed(), string(code)) }
	w.until("the forgotten client is told", func() bool { return ended(protocol.ClientExpired) || ended(protocol.LedgerBehind) })
	if ended(protocol.LedgerBehind) {
		t.Errorf("it was told that the database was restored, and would send its writes again: %s", old.closed())
	}
}
