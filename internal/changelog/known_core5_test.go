//go:build knownbugs

package changelog

import (
	"io/fs"
	"path/filepath"
	"testing"
)

// docs/sizing.md gives --log-mib as a log server's disk. If that fills first, nothing trims the stream again.
func TestTheLogsFolderStaysWithinItsBound(t *testing.T) {
	const bound = 64 << 20
	server := startServer(t, ServerConfig{})
	l := connect(t, Config{Server: server, MaxBytes: bound})
	s, most := startScript(t, l, "e", 1, 0), int64(0)
	for version := uint64(10); version < 10+2*bound>>19; version++ {
		s.send(commit(version, 1<<19))
		awaitStored(t, l, version)
		var bytes int64
		_ = filepath.WalkDir(server.config.Dir, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil {
				if info, err := entry.Info(); err == nil { // files come and go meanwhile
					bytes += info.Size()
				}
			}
			return nil
		})
		most = max(most, bytes)
	}
	if most > bound {
		t.Errorf("the log's folder took %d MiB beyond its bound", (most-bound)>>20)
	}
}
