package observe

import (
	"maps"
	"testing"
	"time"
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
	calls := map[string]int64{}
	reading{calls: after}.addSince(reading{calls: before}, calls)
	reads := countReads(calls, []string{"issue", "Order Line", "record", "levada"})
	want := map[string]int64{`SELECT * FROM issue WHERE id = $1`: 3,
		`select 1 from x join only "public"."Order Line" l`: 7}
	if reads.ForWrites != 11 || !maps.Equal(reads.Others, want) {
		t.Errorf("got %+v", reads)
	}
}

func TestReadsAddUpAcrossACrash(t *testing.T) {
	total, last := map[string]int64{}, reading{calls: map[string]int64{"a": 1}}
	for _, next := range []reading{
		{calls: map[string]int64{"a": 2, "b": 1}}, {calls: map[string]int64{"a": 4}, since: time.Unix(1, 0)},
	} {
		next.addSince(last, total)
		last = next
	}
	if want := map[string]int64{"a": 5, "b": 1}; !maps.Equal(total, want) {
		t.Errorf("got %v", total)
	}
}
