package pager

import (
	"math"
	"math/bits"
	"os"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// File is a mapped file that never changes.
type File struct {
	data  []byte
	paged atomic.Bool

	pager    *Pager
	path     string
	words    []word
	resident atomic.Int64 // bytes

	mu     sync.Mutex
	closed bool
}

// word is the state of some consecutive pages.
type word struct {
	present atomic.Uint64
	used    atomic.Uint64 // since the clock last came by
}

const pagesInWord = 64

var pageShift = bits.TrailingZeros64(pageSize)

// Map maps a file, of which nothing is yet taken to be in memory. Without a pager, all is left to the kernel.
func (f *File) Map(p *Pager, file *os.File, size int64) (data []byte, err error) {
	if f.data, err = mapped.File(file, int(size)); err == nil && p != nil {
		f.pager, f.path, f.words = p, file.Name(), make([]word, uint64(size-1)/pageSize/pagesInWord+1)
		mapped.AdviseRandom(f.data, true)
		p.add(f)
	}
	return f.data, err
}

// Close unmaps the file, if Map has mapped it.
func (f *File) Close() {
	if f.pager != nil {
		f.pager.remove(f)
		f.forget()
		f.whileMapped(func() { f.closed = true })
	}
	mapped.Free(f.data)
}

// Paged reports whether a reader must say what it needs: because some pages are missing, or so that the clock can tell which
// are in use.
func (f *File) Paged() bool { return f.paged.Load() }

func (f *File) size() int64 { return int64((uint64(len(f.data)) + pageSize - 1) &^ (pageSize - 1)) }

// Missing returns how many bytes are not in memory.
func (f *File) Missing() int64 {
	if f.pager == nil {
		return 0
	}
	return f.size() - f.resident.Load()
}

// pages is a range of a file's pages.
type pages struct {
	file     *File
	from, to uint64
}

// pagesOf returns those that some bytes lie in. The offsets may be guesses, or come from damaged bytes.
func (f *File) pagesOf(from, to uint64) pages {
	if to = min(to, uint64(len(f.data))); from >= to {
		return pages{file: f}
	}
	return pages{f, from >> pageShift, (to-1)>>pageShift + 1}
}

func (s pages) size() int64 { return int64(s.to-s.from) << pageShift }

func (s pages) bytes() []byte {
	end := uint64(len(s.file.data))
	return s.file.data[min(s.from<<pageShift, end):min(s.to<<pageShift, end)]
}

// words gives each word that has some of the pages, with their bits.
func (s pages) words(yield func(*word, uint64) bool) {
	for at := s.from; at < s.to; {
		n := min(s.to-at, pagesInWord-at%pagesInWord)
		if !yield(&s.file.words[at/pagesInWord], (1<<n-1)<<(at%pagesInWord)) {
			return
		}
		at += n
	}
}

// use reports whether all the pages are in memory, and tells the clock if they are to stay.
func (s pages) use(keep bool) (present bool) {
	present = true
	for w, mask := range s.words {
		if present = present && w.present.Load()&mask == mask; keep && w.used.Load()&mask != mask {
			w.used.Or(mask)
		}
	}
	return present
}

func (s pages) setPresent() {
	added := 0
	for w, mask := range s.words {
		added += bits.OnesCount64(mask &^ w.present.Or(mask))
	}
	s.file.count(added)
}

func (f *File) count(pages int) {
	f.resident.Add(int64(pages) << pageShift)
	f.pager.resident.Add(int64(pages) << pageShift)
}

func (f *File) forget() {
	lost := 0
	for i := range f.words {
		lost += bits.OnesCount64(f.words[i].present.Swap(0))
	}
	f.count(-lost)
}

// Cached says that the file is in the kernel's cache from an offset onwards, having just been written.
func (f *File) Cached(from int64) {
	s := f.pagesOf(uint64(from), math.MaxUint64)
	if from == 0 {
		defer f.adviseWhole()()
	}
	mapped.Await(s.bytes())
	if f.pager != nil {
		f.pager.change(s.setPresent)
		f.pager.keepBudget()
	}
}

// adviseWhole has faults bring in huge pages, which spare most TLB misses, until the function that it returns is called.
// A page that is evicted later should come back alone, and not with 2 MB.
func (f *File) adviseWhole() (undo func()) {
	mapped.AdviseRandom(f.data, false)
	mapped.AdviseHuge(f.data, true)
	return func() {
		mapped.AdviseHuge(f.data, false)
		mapped.AdviseRandom(f.data, f.Paged())
	}
}

// ReadAll brings the whole file into memory, behind all other readers. It gives each part in turn to visit, whose error
// ends it.
func (f *File) ReadAll(visit func(part []byte) error) error {
	defer f.adviseWhole()()
	for at := uint64(0); at < uint64(len(f.data)); at += mapped.HugePage {
		s := f.pagesOf(at, at+mapped.HugePage)
		if f.pager != nil && at > 0 && !mapped.MostlyCached(s.bytes()) {
			f.pager.disk.giveWay()
		}
		if mapped.Await(s.bytes()); f.pager != nil {
			s.setPresent()
		}
		if err := visit(s.bytes()); err != nil {
			return err
		}
	}
	if f.pager != nil {
		f.pager.change(func() {})
	}
	return nil
}

// ReadEnd brings the last bytes of the file into memory, behind all other readers, until stop returns an error.
func (f *File) ReadEnd(bytes int64, stop func() error) {
	const step = 1 << 20
	end := uint64(len(f.data))
	for at := end - min(uint64(max(bytes, 0)), end); at < end && stop() == nil; at += step {
		f.Need(NewTurn(Background), at, at+step) // one turn for all would drop what it has passed
	}
}

// Recheck finds out whether the kernel has dropped part of a file that was wholly in memory. If so, nothing of the file is
// taken to be there until it has been asked for again.
func (f *File) Recheck() {
	if f.pager != nil && f.Missing() == 0 && !mapped.MostlyCached(f.data) {
		mapped.AdviseRandom(f.data, true)
		f.pager.change(f.forget)
	}
}
