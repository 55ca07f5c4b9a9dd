package slab

import (
	"unsafe"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

const (
	// arenaSize is how much is mapped for slabs at a time. One large reservation would fail under ulimit -v.
	arenaSize    = 64 << 20
	slabsPerPage = mapped.HugePage / slabSize
)

// pages is the memory of the small slabs, which lie in huge pages in the order of their numbers. Each block that a commit
// reaches is far from the others, and finding a small page takes longer than reading from it. The space's lock guards it.
type pages struct {
	arena []byte // the part of the latest mapping that is not yet a slab
	// holes counts the slabs of each page that have given their memory back. Such a page must not be huge, or the kernel
	// would fill it again.
	holes [mostSlabs / slabsPerPage]uint8
}

// carve returns the memory for the next number.
func (p *pages) carve(n number) (start uintptr) {
	if len(p.arena) == 0 {
		p.arena = mustMap(arenaSize + mapped.HugePage)
		p.arena = p.arena[-startOf(p.arena)%mapped.HugePage:][:arenaSize]
		if n == 1 {
			mapped.AdviseHuge(p.arena[mapped.HugePage:], true) // so that a process with few slabs stays small
		} else {
			mapped.AdviseHuge(p.arena, true)
		}
	}
	const half = mapped.HugePage / 2
	if len(p.arena) > mapped.HugePage && len(p.arena)%mapped.HugePage == half {
		go mapped.Populate(p.arena[half:][:mapped.HugePage]) // in a virtual machine, that can take 10 ms
	}
	start, p.arena = startOf(p.arena), p.arena[slabSize:]
	return start
}

// countHole notes that a slab has given its memory back, or is used again.
func (p *pages) countHole(n number, isHole bool) {
	holes := &p.holes[(n-1)/slabsPerPage]
	wasWhole := *holes == 0
	if isHole {
		*holes++
	} else {
		*holes--
	}
	if isWhole := *holes == 0; isWhole != wasWhole {
		page := unsafe.Slice((*byte)(unsafe.Add(nil, places[n].start&^(mapped.HugePage-1))), mapped.HugePage)
		mapped.AdviseHuge(page, isWhole)
	}
}
