//go:build knownbugs

package upstream

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// Postgres 15 sends nothing while it decodes the rewrite of a table, synced or not. Later versions send keepalives, so
// this passes there. It is at a tenth of the real scale: the tailer's patience starts at one second.
func TestALongRewriteDoesNotStopTheStream(t *testing.T) {
	bin, err := exec.Command("../../scripts/postgres.sh", "15").Output()
	if err != nil {
		t.Fatal("no Postgres 15: ", err)
	}
	url := pgtest.Server(t, localpg.Options{Bin: strings.TrimSpace(string(bin))}).URL("postgres")
	pgtest.Exec(t, url, simpleTable, "create table unsynced as select generate_series(1, 6000000) id", "checkpoint")
	f := follow(t, url, tables("t"))
	ctx, cancel := context.WithTimeout(t.Context(), 7*time.Minute)
	defer cancel()
	f.ctx = ctx
	f.tail.Close()
	f.heartbeat() // a tailer always leaves its last few commits unconfirmed
	f.exec("alter table unsynced alter id type bigint", "update t set v = 'after'")
	f.db.silence = silenceTimeout / 10
	var patiences []time.Duration
	for end := f.heartbeat(); f.version < end; {
		if len(patiences) == 6 {
			t.Fatalf("six streams in a row were given up as silent, after %v", patiences)
		}
		f.retail(TailOptions{})
		patiences = append(patiences, f.tail.stream.silence.Round(10*time.Millisecond))
		var err error
		for err == nil && f.version < end {
			_, err = f.step()
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
	}
	t.Log("the streams' patience was", patiences)
}
