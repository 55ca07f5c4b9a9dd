package routing

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/route"
)

// State is what a view knows of the routes that it has registered.
type State struct {
	Keys   []route.Key  // sorted; all but those of windows
	Driven []DrivenSite // the sites that have a key for each row of a driver
	bounds route.Range

	templates TemplateSet // that it is sure to have used

	registered int32 // keys, since they were last replaced
	windows    int32 // how many of them were those of live windows then
	firstKeys  int32 // len(Keys) after hydration

	// wasted is the work that changes have cost which reached the view in vain. Once that is much, the view is hydrated again
	// and looks harder for narrow routes. narrowedAt is what wasted was when that last happened.
	wasted, narrowedAt int32

	axis    uint8 // on which the bounds lie; it is chosen at hydration
	drivers bool  // an access path or a route relies on a driver
}

// DrivenSite is a site of the root or of a driver, with the cover whose driver gives it its keys.
type DrivenSite struct {
	*site
	cover *access.Cover
}

func (s *State) addDriven(d DrivenSite) {
	if !slices.Contains(s.Driven, d) {
		s.Driven = append(s.Driven, d)
	}
}

// Emptied returns a State that has nothing but the memory of this one.
func (s *State) Emptied() State { return State{Keys: s.Keys[:0]} }

// Restarted is Emptied for a view that is hydrated again, which remembers what it has wasted.
func (s *State) Restarted() State {
	return State{Keys: s.Keys[:0], wasted: s.wasted, narrowedAt: s.narrowedAt}
}

// Registered returns how many keys the view has in the index.
func (s *State) Registered() int { return int(s.registered) }

// HasDrivers reports whether an access path or a route relies on a driver.
func (s *State) HasDrivers() bool { return s.drivers }

// Waste notes work that a change has cost in vain.
func (s *State) Waste(work int) { s.wasted = int32(min(int(s.wasted)+work, access.All)) }

// TooBroad reports whether the view has been hit in vain so often that hydrating it again, to look for narrower routes,
// costs little in comparison. Each further attempt may do more work, and waits for four times the waste.
func (s *State) TooBroad(root *Node, hydration int) bool {
	const lastAttempt = 1 << 14
	if root.Source.Busy() && !slices.ContainsFunc(s.Driven, func(d DrivenSite) bool { return d.node.IsRoot }) { // other views have shown that it pays
		hydration /= 16
	}
	return s.narrowedAt <= lastAttempt && int(s.wasted) > max(hydration, 4*int(s.narrowedAt))
}

// Narrow notes that the view is about to make such an attempt.
func (s *State) Narrow() { s.narrowedAt = s.wasted }

// Overgrown reports whether the view has looked up so many join values that most are likely to be stale.
func (s *State) Overgrown(slack int) bool { return len(s.Keys) > 2*int(s.firstKeys)+slack }

// Numbers is a State without its Keys and its Driven. Most of them are small.
type Numbers [9]int

// Numbers is for freezing.
func (s *State) Numbers() Numbers {
	flags := 2 * int(s.narrowedAt)
	if s.drivers {
		flags++
	}
	low, high := int(s.bounds.Low), int(^s.bounds.High) // both are 0 for route.Everything
	return Numbers{int(s.registered), int(s.windows), int(s.firstKeys), int(s.wasted), int(s.axis), flags, low, high, int(s.templates)}
}

// SetNumbers is for thawing.
func (s *State) SetNumbers(n *Numbers) {
	s.registered, s.windows, s.firstKeys, s.wasted, s.axis = int32(n[0]), int32(n[1]), int32(n[2]), int32(n[3]), uint8(n[4])
	s.narrowedAt, s.drivers = int32(n[5]/2), n[5]%2 == 1
	s.bounds, s.templates = route.Range{Low: uint64(n[6]), High: ^uint64(n[7])}, TemplateSet(n[8])
}
