package changelog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// Two tailers have their own lines, each of which has reached some version, and a reader takes batches of either.
func TestEachCommitIsReadInALineThatHasReachedIt(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 3))
		history, reached := randomHistory(random), map[string]uint64{}
		coin := func() bool { return random.IntN(3) == 0 }
		var runs [2][]batch
		for tenure := range runs {
			line := 0
			for i := range history {
				history[i].Line = fmt.Sprintf("g.%d.%d", tenure, line)
				if reached[history[i].Line] = history[i].Version; !history[i].More && coin() {
					line++
				}
			}
			runs[tenure] = pack(uint64(tenure), 1, history, coin)
		}
		c, read := &chain{dir: t.TempDir(), version: 1}, []row.Transaction(nil)
		for last := history[len(history)-1].Version; c.version < last; {
			for _, b := range runs[random.IntN(2)] {
				if _, err := c.offer(&b); err != nil {
					t.Fatal(err)
				}
				taken := drain(t, c)
				if read = append(read, taken...); len(taken) > 0 && coin() {
					break
				}
			}
		}
		for _, tx := range read {
			if reached[tx.Line] < tx.Version {
				t.Fatalf("seed %d: version %d came in the line %q, which ends at %d", seed, tx.Version, tx.Line, reached[tx.Line])
			}
		}
	}
}
