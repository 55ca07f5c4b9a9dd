package cases

import (
	"iter"
	"maps"
	"slices"
)

// Shrink returns the smallest case that it can reach and that still fails.
//
// It works on the JSON and knows nothing of its meaning: it drops items and fields, and puts a condition's parts in its
// place. Most of what that makes is no case at all, so fails must accept only the failure that is being chased.
func Shrink(c *Case, fails func(*Case) bool) *Case {
	var tree any
	_ = Decode(Encode(c), &tree) // it was just encoded
	for skip, progress := 0, false; ; {
		tried, found := 0, false
		for candidate := range smaller(tree) {
			tried++
			if tried <= skip {
				continue
			}
			next, err := ParseCase(Encode(candidate))
			if err == nil {
				next, err = ParseCase(next.JSON()) // what must fail is the case as its file will have it
			}
			if err == nil && len(Encode(next)) < len(Encode(c)) && fails(next) {
				c, tree, found = next, candidate, true
				break
			}
		}
		switch {
		case found:
			skip, progress = tried-1, true // what failed to shrink it before is left for the next pass
		case progress:
			skip, progress = 0, false
		default:
			return c
		}
	}
}

// smaller yields the trees that differ from this one by one cut, large cuts first.
func smaller(tree any) iter.Seq[any] {
	return func(yield func(any) bool) {
		switch t := tree.(type) {
		case []any:
			smallerLists(t, yield)
		case object:
			smallerObjects(t, yield)
		}
	}
}

func smallerLists(list []any, yield func(any) bool) {
	for size := len(list); size > 0; size /= 2 {
		for end := len(list); end >= size; end -= size {
			if !yield(slices.Delete(slices.Clone(list), end-size, end)) {
				return
			}
		}
	}
	for i, item := range list {
		for cut := range smaller(item) {
			if !yield(slices.Replace(slices.Clone(list), i, i+1, cut)) {
				return
			}
		}
	}
}

func smallerObjects(o object, yield func(any) bool) {
	parts := slices.Concat(Items(o["and"]), Items(o["or"]))
	if o["not"] != nil {
		parts = []any{o["not"]}
	}
	if parts != nil || o["exists"] != nil {
		parts = append(parts, true)
	}
	for _, part := range parts {
		if !yield(part) {
			return
		}
	}
	order := Names(o)
	if o["steps"] != nil { // every later attempt is faster once the steps are few
		order = append([]string{"steps"}, order...)
	}
	for _, name := range order {
		next := maps.Clone(o)
		delete(next, name)
		if !yield(next) {
			return
		}
		for cut := range smaller(o[name]) {
			next := maps.Clone(o)
			next[name] = cut
			if !yield(next) {
				return
			}
		}
	}
}
