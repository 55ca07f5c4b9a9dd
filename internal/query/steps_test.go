package query

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestALongListHasTheSameMembersOnceItIsSorted(t *testing.T) {
	spelled := func(formats ...string) func(int) row.Cell {
		return func(i int) row.Cell { return fmt.Appendf(nil, formats[i%len(formats)], i/len(formats)) }
	}
	for of, value := range map[*row.Type]func(int) row.Cell{
		{Kind: row.Int}: func(i int) row.Cell { return row.AppendInt(nil, int64(i*i*i-300)) },
		{Kind: row.Float}: func(i int) row.Cell {
			return row.AppendFloat(nil, []float64{float64(i), math.NaN(), 0}[i%3])
		},
		{Kind: row.Numeric}:                    spelled("%d", "%d.0", "%d.5"),
		{Kind: row.Text, Collated: true}:       spelled("é%d", "e%d", "E%d"),
		{Kind: row.Text, Fold: row.FoldSimple}: spelled("é%d", "É%d", "e%d"),
		row.Scalar:                             spelled(`"%d`, "%d", "%d.0"),
	} {
		random, list, lists := rand.New(rand.NewPCG(1, 2)), row.Row{}.Append(nil), new(Lists)
		for range 100 {
			list = list.Append(value(random.IntN(600)))
		}
		for i := range 600 {
			want := slices.ContainsFunc(slices.Collect(list.All()), func(c row.Cell) bool {
				return of.Equal(value(i), c)
			})
			if listed(of, list, value(i), &Steps{Left: math.MaxInt, Lists: lists}) != want {
				t.Errorf("%q of the kind %v: want %t", value(i), of.Kind, want)
			}
		}
		if (*lists)[0].values == nil {
			t.Error("the list was never sorted")
		}
	}
}
