package e2e

import (
	"fmt"
	"testing"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAPatchsLengthTellsNothingOfWhatItsRowsHaveInCommon(t *testing.T) {
	t.Parallel()
	notes := openTables(`CREATE TABLE note (id int PRIMARY KEY, secret text, guess text, body text);
		INSERT INTO note SELECT n, md5('1'), md5(n::text), repeat('x', 50000) FROM generate_series(1, 2) n`, "note")
	// How many bytes longer the patch with the wrong guess is.
	difference := func(flags ...string) int {
		w := start(t, notes, devcluster.Options{Tune: func(p *devcluster.Process) { p.Args = append(p.Args, flags...) }})
		length := func(id int) int {
			s := w.dial()
			s.send(hello(1, fmt.Sprintf(`, "deflate": true, "queries": [{"id": 1, "query": {"from": "note", "where": ["id", "=", %d]}}]`, id)))
			for {
				kind, frame, err := s.conn.Read(w.ctx())
				if w.must(err); kind == websocket.MessageBinary && len(frame) > 128 { // one without the row is shorter
					return len(frame)
				}
			}
		}
		return length(2) - length(1)
	}
	if got := difference(); got != 0 {
		t.Errorf("a wrong guess takes %d bytes more than the right one", got)
	}
	if got := difference("--no-compression=false"); got <= 0 {
		t.Errorf("with compression, a wrong guess takes %d bytes more, so this test cannot tell", got)
	}
}
