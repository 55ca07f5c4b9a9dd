package follow

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/levada-sync/levada/internal/sys/checked"
)

// A copy of format 10 has no line, by which Postgres could say that it has the copy's commits. A file beside it names the last
// commit that the node showed, and a run of Postgres that had that.

func (f *Follower) beside(suffix string) string { return filepath.Clean(f.config.Dir) + suffix }

// shownIn returns that run if the copy is at that very commit, and otherwise 0.
func (f *Follower) shownIn() (history uint64) {
	var epoch string
	var version uint64
	var committed int64
	_, err := fmt.Sscan(string(checked.ReadFile(f.beside(".shown"))), &epoch, &history, &version, &committed)
	if err != nil || epoch != f.copy.Origin().Epoch.ID || version != f.copy.Version() || committed != f.copy.Committed().UnixMicro() {
		return 0
	}
	return history
}

// dropEarlierFiles follows the copy's first commit under this release. A file that stays does no harm.
func (f *Follower) dropEarlierFiles() {
	for _, suffix := range []string{".shown", ".lines"} {
		_ = os.Remove(f.beside(suffix))
	}
}
