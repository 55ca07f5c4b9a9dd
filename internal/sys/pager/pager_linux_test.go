package pager

import (
	"os"
	"path/filepath"
	"testing"
)

const budget, size = 1 << 20, 64 << 20

func mapHoles(t *testing.T, p *Pager) *File {
	file, err := os.Create(filepath.Join(t.TempDir(), "holes"))
	if err == nil {
		defer file.Close()
		err = file.Truncate(size)
	}
	f := new(File)
	if err == nil {
		_, err = f.Map(p, file, size)
	}
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestPagesInUseStayWhileOthersPassThrough(t *testing.T) {
	const hot = budget / 8
	p := New(budget)
	f := mapHoles(t, p)
	f.Need(nil, 0, hot)
	lost := 0
	for at := uint64(hot); at < 8*budget; at += pageSize {
		if !f.pagesOf(0, hot).use(false) {
			lost++
		}
		f.Need(nil, 0, hot)
		f.Need(nil, at, at+1)
		if p.Review(); p.Room() < 0 {
			t.Fatalf("%+v", p.Stats())
		}
	}
	if lost > 1 { // the clock's first round finds every page used
		t.Errorf("the hot pages were evicted %d times", lost)
	}
	if f.Close(); p.Stats().Resident != 0 || p.Turn() != nil {
		t.Errorf("a closed file leaves %+v", p.Stats())
	}
}

func TestABackgroundReaderEvictsOnlyItsOwnPages(t *testing.T) {
	p := New(size / 2)
	f, turn := mapHoles(t, p), NewTurn(Background)
	defer f.Close()
	f.Need(nil, 0, budget)
	for at := uint64(0); at < size; at += budget / 2 {
		f.Need(turn, at, at+budget)
	}
	if p.Review(); !f.pagesOf(0, budget).use(false) || p.Room() < size/8 {
		t.Errorf("%+v", p.Stats())
	}
}

func TestAFileThatFitsNeedsNoTurnOnceItIsRead(t *testing.T) {
	p := New(size)
	f := mapHoles(t, p)
	defer f.Close()
	before := f.Paged()
	if err := f.ReadAll(func([]byte) error { return nil }); err != nil || !before || f.Paged() || p.Turn() != nil {
		t.Errorf("it was paged: %v; it is now: %v; %v", before, f.Paged(), err)
	}
}
