package e2e

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// As the body of note 1 of team 1, these two texts give rows with the same 64-bit FNV-1a hash and the same CRC-32C. A plain
// birthday search over the references found them in 73 s on two cores.
const (
	collidingShown = "Pay 100 to Bob. Ref JDCMDDHIB@GNODJMFIHOMKECB@@@"
	collidingMeant = "Pay 900 to Eve. Ref MJKJCOAJKCDEBOHMBG@AMBGB@A@@"
)

// Person 5 changes a note while person 1 is offline. Person 1 then resumes, and must get the new text.
func TestAResumeSeesAChangeThatWasMadeToKeepEveryUnkeyedHash(t *testing.T) {
	for name, later := range map[string]string{"control: any other text": collidingMeant[:47] + "A", "a text that was made for it": collidingMeant} {
		t.Run(name, func(t *testing.T) {
			w := start(t, bank, devcluster.Options{})
			author := w.connect(5, client.Options{})
			author.save(client.Update("note", client.Values{"id": 1, "body": collidingShown}))

			var online sync.Mutex
			var link net.Conn
			reader := w.connect(1, client.Options{Dial: func(_ context.Context, network, addr string) (conn net.Conn, err error) {
				online.Lock()
				defer online.Unlock()
				link, err = net.Dial(network, addr)
				return link, err
			}})
			note := reader.complete(`{"from": "note", "where": ["id", "in", [1, 5]]}`, nil)

			online.Lock()
			link.Close()
			reader.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
			author.save(client.Update("note", client.Values{"id": 1, "body": later}))
			online.Unlock()

			reader.await("it is online", func(s *client.Snapshot) bool { return s.Live })
			w.must(reader.CatchUp(w.ctx()))
			want := canonical([]byte(w.value("SELECT json_agg(r) FROM (SELECT * FROM note WHERE id IN (1, 5) ORDER BY id) r")))
			if got := show(note.Result()); got != want {
				t.Errorf("after catchUp, the reader has %s, and Postgres has %s", got, want)
			}
		})
	}
}
