package folder

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/levada-sync/levada/internal/store/run"
)

// Saved is how a run's death marks are saved, so that a flush writes what has changed and not all that is dead.
//
// The latest records are in the manifest. When those have grown, they move to the end of a file beside the run. When that
// has grown to twice what all the marks would take, a second file takes its place, and so on in turn. The manifest says
// which file counts and how much of it, and those bytes never change while it does.
type Saved struct {
	filed  FiledMarks
	latest []byte
	Dead   int64 // the run's DeadCells as the flush began
}

// FiledMarks says which file has marks, and how much of it counts.
type FiledMarks struct {
	File uint8 // 0 or 1
	Seal run.Seal
}

const marksSuffix = ".dead"

// MarksPath names one of the two files.
func (id RunID) MarksPath(dir string, file uint8) string {
	return fmt.Sprintf("%s.%d%s", strings.TrimSuffix(id.Path(dir), RunSuffix), file, marksSuffix)
}

// SaveMarks brings a run's saved marks up to a flush's tick. After an error the copy must not be saved again.
func (f *Folder) SaveMarks(id RunID, r *run.Run, m *Saved, tick uint64) error {
	if m.latest = r.AppendNewMarks(m.latest, tick); len(m.latest) <= f.manifestMarks {
		return nil
	}
	if int(m.filed.Seal.Size)+len(m.latest) > 2*r.MostMarkBytes() {
		m.filed, m.latest = FiledMarks{File: m.filed.File ^ 1}, r.AppendMarks(nil, tick)
	}
	file, err := os.OpenFile(id.MarksPath(f.Path, m.filed.File), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(m.latest, m.filed.Seal.Size); err == nil && f.Durable {
		err = file.Sync()
	}
	was := m.filed.Seal
	m.filed.Seal, m.latest = run.Seal{Size: was.Size + int64(len(m.latest)), Sum: run.Checksum(was.Sum, m.latest)}, nil
	return errors.Join(err, file.Close())
}

// allMarks returns a run's records: those in its file, and then those in the manifest.
func (r Run) allMarks(dir string) ([]byte, error) {
	if r.Filed.Seal.Size == 0 {
		return r.Latest, nil
	}
	file, err := os.Open(r.ID.MarksPath(dir, r.Filed.File))
	if errors.Is(err, os.ErrNotExist) {
		return nil, run.Damaged("%v", err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	filed, err := io.ReadAll(io.LimitReader(file, r.Filed.Seal.Size))
	if err != nil || r.Filed.Seal != (run.Seal{Size: int64(len(filed)), Sum: run.Checksum(0, filed)}) {
		return nil, run.Damaged("%s is not what was written (%v)", file.Name(), err)
	}
	return append(filed, r.Latest...), nil
}
