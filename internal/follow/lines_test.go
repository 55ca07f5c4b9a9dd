package follow

import (
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/pg/upstream"
)

func TestTheLinesThatWereFollowedOutliveTheProcess(t *testing.T) {
	path, line := filepath.Join(t.TempDir(), "lines"), upstream.Line{History: 7, Cut: 9}
	openLines(path).note("first", line)
	openLines(path).note("second", upstream.Line{History: 8, Cut: 10})
	if l := openLines(path); l.Of("first", 7) != line.String() || l.Of("second", 7) != "" || l.Of("first", 8) != "" {
		t.Error(*l.list.Load())
	}
}
