package changelog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// docs/sizing.md gives --log-mib as a log server's disk.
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

func TestAServerThatHasFilledItsDiskDropsItsOldestBatchesAndGoesOn(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerConfig{})
	l := connect(t, Config{Server: server})
	s, last := startScript(t, l, "e", 1, 0), uint64(10+100)
	for version := uint64(10); version <= last; version++ {
		s.send(commit(version, 1<<19))
	}
	awaitStored(t, l, last)
	// The probe finds no room for as long as the stream has its first file.
	first, probe := filepath.Join(streamFolder(server), "msgs", "1.blk"), filepath.Join(server.config.Dir, "room.probe")
	if err := errors.Join(os.MkdirAll(filepath.Join(probe, "taken"), 0o700), server.nats.Load().ShutdownJetStream()); err != nil {
		t.Fatal(err)
	}
	await(t, "the first file to go", func() bool { _, err := os.Stat(first); return err != nil })
	if err := os.RemoveAll(probe); err != nil {
		t.Fatal(err)
	}
	s.send(commit(last+1, 1))
	awaitStored(t, l, last+1)
	if sequence, err := l.stream.locate(t.Context(), "e", last-1); err != nil || sequence <= 1 {
		t.Errorf("the latest batches are at %d: %v", sequence, err)
	}
}
