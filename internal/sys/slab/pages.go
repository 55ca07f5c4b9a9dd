package slab

import (
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// arenaSize is how much is mapped for slabs at a time. One large reservation would fail under ulimit -v.
const arenaSize = 64 << 20

// pages is the memory of the small slabs, which lie in huge pages. Each block that a commit
// reaches is far from the others, and finding a small page takes longer than reading from it. The space's lock guards it.
type pages struct {
	arena []byte // the part of the latest mapping that is not yet a slab
	// holes counts the slabs of each page that have given their memory back. Such a page must not be huge, or the kernel
	// would fill it again.
	holes map[uintptr]int
}

// carve returns the memory for a further slab.
func (p *pages) carve() (start uintptr) {
	if len(p.arena) == 0 {
		p.arena = mustMap(arenaSize + mapped.HugePage)
		p.arena = p.arena[-startOf(p.arena)%mapped.HugePage:][:arenaSize]
		if p.holes == nil {
			p.holes = map[uintptr]int{}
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
func (p *pages) countHole(start uintptr, isHole bool) {
	page := start &^ (mapped.HugePage - 1)
	wasWhole := p.holes[page] == 0
	if isHole {
		p.holes[page]++
	} else {
		p.holes[page]--
	}
	if isWhole := p.holes[page] == 0; isWhole != wasWhole {
		mapped.AdviseHuge(memoryAt(page, mapped.HugePage), isWhole)
	}
}
