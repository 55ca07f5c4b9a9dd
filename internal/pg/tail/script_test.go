package tail_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestTailGivesUpOnASilentPostgres(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Source.SetSilence(time.Second)
	f.Script(func([]byte) harness.Cue { return harness.FallSilent })
	f.Retail(tail.Options{})
	_, err := f.UntilFailure()
	f.WantError(err, os.ErrDeadlineExceeded)
	f.Source.SetSilence(pg.SilenceTimeout)
	f.Script(func([]byte) harness.Cue { return harness.Pass })
	f.WantSameEpoch()
}

// The commit has several pieces, and a migration between them. Each stream gets one message further into it than the last.
func TestACommitThatIsCutAtAnyMessageComesWholeFromTheNextTail(t *testing.T) {
	harness.EachMode(t, func(t *testing.T, triggered bool) {
		f := harness.FollowOwnServer(t, triggered, harness.SimpleTable, harness.Tables("t"))
		f.Verify()
		f.Tail.Close()
		long := fmt.Sprintf("repeat('x', %d)", tail.PieceBytes)
		f.Exec("begin; insert into t values (10, " + long + "), (11, " + long + "); alter table t add n int;" +
			"update t set n = 1, v = 'short' where id = 10; insert into t values (12, " + long + ", 2); delete from t where id = 11; commit")
		const moreThanItsMessages = 14
		before := len(f.Copy)
		for cut := range moreThanItsMessages {
			left, inside := cut, false
			f.Script(func(message []byte) harness.Cue {
				if inside = inside || len(message) > tail.PieceBytes; inside {
					left--
				}
				if left < 0 {
					return harness.Cut
				}
				return harness.Pass
			})
			f.Retail(tail.Options{SeenEpoch: f.Tail.Epoch().ID, SeenVersion: f.Version})
			_, err := f.UntilFailure()
			f.WantError(err, io.ErrUnexpectedEOF)
		}
		f.Script(func([]byte) harness.Cue { return harness.Pass })
		if f.WantSameEpoch(); len(f.Copy) != before+2 {
			t.Errorf("%d rows are shown", len(f.Copy))
		}
	})
}

func TestAMessageThatIsGarbledOnceCostsOnlyItsStream(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	var garbled atomic.Bool
	f.Script(func(message []byte) harness.Cue {
		if message[0] == 'D' && !garbled.Swap(true) {
			return harness.Garble
		}
		return harness.Pass
	})
	f.Retail(tail.Options{})
	f.Exec("delete from t")
	if _, err := f.UntilFailure(); !errors.Is(err, cell.ErrMalformed) || errors.Is(err, tail.ErrRestart) {
		t.Fatal(err)
	}
	f.WantSameEpoch()
}
