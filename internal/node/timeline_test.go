package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/sys/checked"
)

func TestAnEarlierReleasesTimelineCountsFromWhenItWasNoted(t *testing.T) {
	path, noted := filepath.Join(t.TempDir(), "timeline"), time.Unix(1e9, 0)
	if err := errors.Join(checked.WriteFile(path, []byte(`{"timeline": 2}`)), os.Chtimes(path, noted, noted)); err != nil {
		t.Fatal(err)
	}
	if l := readTimeline(path); l.Timeline != 2 || l.Seen != noted.UnixMicro() {
		t.Errorf("read %+v", l)
	}
}
