// Package threshold has the sizes at which the engine takes another path to the same answer. A test's few rows would never
// reach them, so a test lowers them by a seed, and then asks which it has crossed. A node never changes them.
//
// Declare every such size with New, in a variable of its package. The oracle then fails until its cases cross it.
// See journal/1440-thresholds-that-a-seed-lowers.md. Any goroutine may use the package.
package threshold

import (
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/invariants"
)

// Path is a way through the code that random tests must take. It is noted only under the tag "invariants".
type Path struct {
	name  string
	taken atomic.Int64
}

// Size is one threshold.
type Size struct {
	value, usual   int
	name           string
	low            []int
	within, beyond *Path
}

// These are complete before main begins.
var (
	paths []*Path
	sizes []*Size
)

// NewPath declares a path that no Size leads to.
func NewPath(name string) *Path {
	paths = append(paths, &Path{name: name})
	return paths[len(paths)-1]
}

// Take notes that the path is taken.
func (p *Path) Take() {
	if invariants.Enabled {
		p.taken.Add(1)
	}
}

// New declares a threshold, and the values that a seed may give it instead.
func New(name string, usual int, low ...int) *Size {
	s := &Size{usual, usual, name, low, NewPath("few " + name), NewPath("many " + name)}
	sizes = append(sizes, s)
	return s
}

// Value returns the threshold.
func (s *Size) Value() int { return s.value }

// ExceededBy reports whether n is above the threshold, and notes that path.
func (s *Size) ExceededBy(n int) bool {
	if n > s.value {
		s.beyond.Take()
		return true
	}
	s.within.Take()
	return false
}

// Taken returns how often the process has taken each path, by its name.
func Taken() map[string]int {
	counts := map[string]int{}
	for _, p := range paths {
		counts[p.name] = int(p.taken.Load())
	}
	return counts
}

// Invariant: while there are users, every Size has the value that the seed gives it.
var (
	released  = sync.NewCond(new(sync.Mutex))
	seedInUse uint64
	users     int
)

// Lower lowers about half of the thresholds, or none if the seed is 0. What the engine builds is valid only under the
// thresholds that it was built with. So Lower waits until nobody has another seed, and the caller must close its engines
// and copies before it calls release.
func Lower(seed uint64) (release func()) {
	released.L.Lock()
	defer released.L.Unlock()
	for users > 0 && seedInUse != seed {
		released.Wait()
	}
	users++
	draw(seed)
	return func() {
		released.L.Lock()
		defer released.L.Unlock()
		if users--; users == 0 {
			draw(0)
			released.Broadcast()
		}
	}
}

// Lowers reports whether a seed lowers the threshold of that name.
func Lowers(seed uint64, name string) bool { return seed != 0 && roll(seed, name)%2 == 0 }

// roll goes by a threshold's name, so a kept case keeps its meaning when another threshold is declared.
func roll(seed uint64, name string) int {
	return rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(name))))).Int()
}

func draw(seed uint64) {
	if seed == seedInUse {
		return
	}
	seedInUse = seed
	for _, s := range sizes {
		if s.value = s.usual; Lowers(seed, s.name) {
			s.value = s.low[roll(seed, s.name)/2%len(s.low)]
		}
	}
}
