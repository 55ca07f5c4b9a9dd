package observe

import (
	"maps"
	"testing"
)

func TestCountReads(t *testing.T) {
	before := map[string]int64{`COPY public.issue TO STDOUT`: 1, `SELECT * FROM issue WHERE id = $1`: 2}
	after := map[string]int64{
		`COPY public.issue TO STDOUT`:                           1,
		`SELECT * FROM issue WHERE id = $1`:                     5,
		`select 1 from x join only "public"."Order Line" l`:     7,
		`UPDATE /* levada-write */ "public"."issue" SET a = $1`: 11,
		`SELECT * FROM levada.record`:                           13,
		`SELECT record FROM issues`:                             17,
	}
	reads := countReads(before, after, []string{"issue", "Order Line", "record", "levada"})
	want := map[string]int64{`SELECT * FROM issue WHERE id = $1`: 3,
		`select 1 from x join only "public"."Order Line" l`: 7}
	if reads.ForWrites != 11 || !maps.Equal(reads.Others, want) {
		t.Errorf("got %+v", reads)
	}
}
