package ivm

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
)

// A pass may pause, and its view may then lose its ticks. So a new way from Input to a row needs its place in Input.RetainIn.
func TestEveryRowThatAnInputLeadsToHasAKeeper(t *testing.T) {
	const amongSets, none = "they are in the sets before and after", "a measure shows no row"
	keepers := map[string]string{
		".Feeds": "Input.RetainIn", ".Steps.after": "Input.RetainIn",
		".Steps.diffs.after":  "it is among Steps.after",
		".Steps.diffs.before": "it is among the view's feeds, or an earlier step's",

		".Steps.diffs.changed.new": amongSets, ".Steps.diffs.changed.old": amongSets,
		".Steps.diffs.gained.new": amongSets, ".Steps.diffs.gained.old": amongSets,

		".Loans.totals.Touched.Shown": none, ".Loans.totals.Whole.Shown": none, ".Loans.totals.groups.Shown": none,
		".Loans.totals.board.listed.all.group.Shown": none, ".Loans.totals.board.others.all.group.Shown": none,
	}
	found := pathsToRows(reflect.TypeFor[Input](), "", nil)
	if slices.Sort(found); !slices.Equal(found, slices.Sorted(maps.Keys(keepers))) {
		t.Errorf("the ways are %q, and their keepers %q", found, keepers)
	}
}

func pathsToRows(of reflect.Type, path string, within []reflect.Type) (paths []string) {
	if of == reflect.TypeFor[rows.Set]() || of == reflect.TypeFor[rows.Row]() {
		return []string{path}
	} else if slices.Contains(within, of) || of == reflect.TypeFor[Node]() {
		return nil
	}
	switch within = append(within, of); of.Kind() {
	case reflect.Map:
		return append(pathsToRows(of.Key(), path, within), pathsToRows(of.Elem(), path, within)...)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return pathsToRows(of.Elem(), path, within)
	case reflect.Struct:
		for field := range of.Fields() {
			paths = append(paths, pathsToRows(field.Type, path+"."+field.Name, within)...)
		}
	}
	return paths
}
