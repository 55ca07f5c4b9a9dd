package restoremodel

import (
	"hash/maphash"
	"math/rand/v2"
	"strings"
)

func tell(history []string, broken string) string { return strings.Join(history, "; ") + ": " + broken }

// search tries every history, the shortest first. It returns one that breaks a promise, or "", and how many states it has seen.
func search(start world) (hole string, states int) {
	type link struct {
		from int32
		name string
	}
	type item struct {
		world
		at int32
	}
	salt, seen, links := maphash.MakeSeed(), map[uint64]bool{}, []link{{}}
	var es events
	for level := []item{{start, 0}}; len(level) > 0; {
		var next []item
		for i := range level {
			es = level[i].next(es[:0])
			for _, e := range es {
				w := level[i].world
				if broken := e.change(&w); broken != "" {
					history := []string{e.name}
					for at := level[i].at; at > 0; at = links[at].from {
						history = append([]string{links[at].name}, history...)
					}
					return tell(history, broken), len(seen)
				}
				if hash := maphash.Comparable(salt, w); !seen[hash] {
					seen[hash], links = true, append(links, link{level[i].at, e.name})
					next = append(next, item{w, int32(len(links) - 1)})
				}
			}
		}
		level = next
	}
	return "", len(seen)
}

// walk tries so many random histories. It returns one that breaks a promise, or "".
func walk(start world, seed uint64, histories int) (hole string) {
	const length, oftenWeight = 70, 6
	draw := rand.New(rand.NewPCG(seed, 2))
	var es events
	for range histories {
		w, history := start, []string{}
		for range length {
			var chosen event
			total, before := 0, w // an event may refer to the world that offered it
			es = before.next(es[:0])
			for _, e := range es {
				weight := oftenWeight
				if e.rare {
					weight = 1
				}
				if total += weight; draw.IntN(total) < weight {
					chosen = e
				}
			}
			if total == 0 {
				break
			}
			history = append(history, chosen.name)
			if broken := chosen.change(&w); broken != "" {
				return tell(history, broken)
			}
		}
	}
	return ""
}
