//go:build cgo

package sqlite

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/protocol"
)

var damageSeed = flag.Uint64("damage-seed", 1, "chooses the damage to a store's files")

// device is a client that never connects.
type device struct {
	*Store
	core *core.Core
}

func launch(directory string) (d device, err error) {
	if d.Store, err = Open(directory, "1"); err != nil {
		return d, err
	}
	parts, err := d.Load()
	if err == nil {
		config := core.Config{Addrs: []string{"a"}, Rand: rand.New(rand.NewPCG(1, 2)), Stored: true, User: "1"}
		d.core, err = core.RestoreParts(config, time.Now(), parts)
	}
	return d, err
}

// write stores a write, and some rows beside it.
func (d device) write(bytesLong int) error {
	text := fmt.Appendf(nil, `"%s"`, bytes.Repeat([]byte("x"), bytesLong))
	ref, err := d.core.Write([]protocol.Op{{Insert: "note", Row: map[string]json.RawMessage{"body": text}}})
	delta := d.core.Delta(nil)
	for i := range 20 {
		delta.Rows = append(delta.Rows, core.StoredRow{Table: 1, Key: fmt.Sprint(ref, i), Data: make([]byte, 200)})
	}
	delta.NewRows = false
	return errors.Join(err, d.Apply(delta), d.Flush())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// filesOf returns those of a store with some writes, as a kill or a close leaves them.
func filesOf(t *testing.T, writes int, killed bool) (folder string, files map[string][]byte) {
	d, err := launch(t.TempDir())
	for range writes {
		must(t, errors.Join(err, d.write(100)))
	}
	folder, files = d.folder.path, map[string][]byte{}
	defer d.Close()
	if !killed {
		must(t, d.Close())
	}
	names, _ := filepath.Glob(folder + "/*")
	for _, name := range names {
		files[filepath.Base(name)], err = os.ReadFile(name)
		must(t, err)
	}
	return filepath.Base(folder), files
}

// lay makes a store of some files.
func lay(t *testing.T, folder string, files map[string][]byte) (directory string) {
	directory = t.TempDir()
	must(t, os.Mkdir(filepath.Join(directory, folder), 0o700))
	for name, content := range files {
		must(t, os.WriteFile(filepath.Join(directory, folder, name), content, 0o600))
	}
	return directory
}

func damaged(random *rand.Rand, content []byte) (_ []byte, how string) {
	const page = 4096
	content, at := bytes.Clone(content), random.IntN(len(content))
	switch kind := random.IntN(6); kind {
	case 0:
		return content[:at/page*page], fmt.Sprint("a cut at ", at)
	case 1:
		clear(content[at/page*page : min(at/page*page+page, len(content))])
		return content, fmt.Sprint("a lost page at ", at)
	case 2, 3: // the heads of pages and the ends of the first, which has the schema, matter most
		at = min(random.IntN(3)*page+random.IntN([]int{110, 12}[kind-2]), at)
	case 4:
		at = min(page-1-random.IntN(300), at)
	}
	content[at] ^= 1 << random.IntN(8)
	return content, fmt.Sprint("a changed bit at ", at)
}

func TestNoDamageToOneFileCostsAWrite(t *testing.T) {
	const writes = 5
	random := rand.New(rand.NewPCG(*damageSeed, 0))
	for _, killed := range []bool{true, false} {
		folder, files := filesOf(t, writes, killed)
		names := []string{fileName, fileName, twinName, witnessName}
		if killed {
			names = append(names, fileName+"-wal", fileName+"-wal")
		}
		for range 400 {
			name, how := names[random.IntN(len(names))], ""
			sound := files[name]
			files[name], how = damaged(random, sound)
			directory := lay(t, folder, files)
			files[name] = sound
			for want := writes; want < writes+2; want++ {
				d, err := launch(directory)
				if err != nil || d.core.Status().Pending != want {
					t.Fatalf("after %s of %s, the store lacks some of %d writes: %v", how, name, want, err)
				} else if err := errors.Join(d.write(100), d.Close()); err != nil {
					t.Fatalf("after %s of %s: %v", how, name, err)
				}
			}
			must(t, os.RemoveAll(directory))
		}
	}
}

func TestAStoreWithoutATwinOpensAndNeverLosesAWriteInSilence(t *testing.T) {
	const writes = 5
	random := rand.New(rand.NewPCG(*damageSeed, 0))
	folder, files := filesOf(t, writes, false)
	delete(files, twinName)
	sound, how := files[fileName], "nothing"
	for trial := range 400 {
		d, err := launch(lay(t, folder, files))
		if err == nil && d.core.Status().Pending != writes {
			t.Fatalf("after %s, %d writes are left", how, d.core.Status().Pending)
		} else if err == nil {
			must(t, errors.Join(d.write(100), d.Close()))
		} else if trial == 0 || !errors.Is(err, core.ErrDamaged) && !errors.As(err, new(laterFormat)) {
			t.Fatalf("after %s: %v", how, err)
		}
		files[fileName], how = damaged(random, sound)
	}
}

func TestTheTwinStaysAboutAsLargeAsTheQueue(t *testing.T) {
	d, err := launch(t.TempDir())
	must(t, err)
	defer d.Close()
	must(t, d.write(100))
	for slot := range int64(50) {
		must(t, d.Apply(core.Delta{Entries: []core.Entry{{List: "queries", Slot: slot % 2, Text: make([]byte, twinSlack/8)}}}))
	}
	if info, err := os.Stat(d.twin.path); err != nil || info.Size() > 2*twinSlack || !isWhole(d.twin.read()) {
		t.Errorf("the twin has %d bytes, or is not whole: %v", info.Size(), err)
	}
}

func TestAWriteThatHasLeftTheQueueDoesNotReturnWithADamagedLog(t *testing.T) {
	d, err := launch(t.TempDir())
	d.core = core.New(core.Config{Addrs: []string{"a"}, Rand: rand.New(rand.NewPCG(1, 2))}, time.Now()) // with no user
	must(t, errors.Join(err, d.write(100)))
	defer d.Close()
	before, err := os.Stat(d.path() + "-wal")
	must(t, err)
	d.core.SetToken(time.Now(), protocol.SignedOut) // which rejects the write
	must(t, d.Apply(d.core.Delta(nil)))

	files := map[string][]byte{}
	for _, name := range []string{fileName, fileName + "-wal", twinName} {
		files[name], err = os.ReadFile(filepath.Join(d.folder.path, name))
		must(t, err)
	}
	files[fileName+"-wal"][before.Size()+100] ^= 1
	again, err := launch(lay(t, filepath.Base(d.folder.path), files))
	must(t, err)
	defer again.Close()
	if was, is := d.core.Status().Pending, again.core.Status().Pending; was != 0 || is != 0 {
		t.Errorf("%d writes were pending, and %d are", was, is)
	}
}
