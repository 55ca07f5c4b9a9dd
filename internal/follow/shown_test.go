package follow

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

type hangingFile struct {
	*os.File
	back chan struct{}
}

func (f hangingFile) WriteAt(text []byte, at int64) (int, error) {
	<-f.back
	return f.File.WriteAt(text, at)
}

func TestAHangingDiskDelaysOneShownCommitAndThenGetsTheLatest(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shown")
	expectInFile := func(version uint64) {
		read := openLastShown(path)
		if read.file.Close(); read.version != version {
			t.Errorf("the file has version %d, not %d", read.version, version)
		}
	}
	synctest.Test(t, func(*testing.T) {
		l, back, began := openLastShown(path), make(chan struct{}), time.Now()
		defer l.file.Close()
		show := func(version uint64) { l.set(shownCommit{"epoch", 1, version, 1}) }
		show(1)
		expectInFile(1)

		l.file = hangingFile{l.file.(*os.File), back}
		show(2)
		show(3)
		show(4)
		close(back)
		synctest.Wait()
		expectInFile(4)

		show(5)
		expectInFile(5)
		if waited := time.Since(began); waited != shownPatience {
			t.Errorf("the commits waited for %v", waited)
		}
	})
}
