package zones_test

import (
	"errors"
	"flag"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/zones"
	"github.com/levada-sync/levada/internal/row/zone"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

var all = flag.Bool("all-zones", false, "compare every zone that Postgres has, which takes a minute")

// awkward zones have skipped a day, have changes that are days apart, save half an hour, or list changes far ahead.
var awkward = []string{
	"UTC", "Etc/GMT-14", "America/New_York", "europe/dublin", "Pacific/Apia", "Asia/Manila", "Australia/Lord_Howe", "Asia/Gaza",
	"Africa/Casablanca", "Africa/Freetown", "America/Boa_Vista", "America/Argentina/Tucuman", "America/Nuuk", "Antarctica/Troll",
}

// moments are each change with the second before it, and some that are spread over all the years.
func moments(changes []zone.Change) (all []int64) {
	for _, c := range changes {
		all = append(all, c.At-1, c.At)
	}
	const year = 31_556_952
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		all = append(all, random.Int64N(200*year)-100*year, random.Int64N(9998*year)-1998*year)
	}
	return all
}

func TestRulesGivePostgresOffsets(t *testing.T) {
	url := pgtest.Database(t)
	db, err := pg.New(url, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	source, conn := zones.Source{Context: t.Context(), DB: db}, pgtest.Connect(t, url)
	names, err := source.Names()
	if err != nil || !slices.Contains(names, "Europe/Paris") {
		t.Fatalf("%d names: %v", len(names), err)
	}
	if !*all {
		names = awkward
	}
	for _, name := range names {
		if errors.Is(zone.CheckName(name), zone.ErrUnknown) && *all {
			continue
		}
		var both [][]zone.Change
		err := source.Changes(slices.Values([]string{"Asia/Tehran", name}), func(c []zone.Change) {
			both = append(both, c)
		})
		if err != nil {
			t.Fatal(name, err)
		}
		at, rules := moments(both[1]), zone.Read(zone.New(name, both[1]).Row())
		rows, _ := conn.Query(t.Context(), `SELECT extract(epoch FROM timezone($1, to_timestamp(at + $3)))::int8 - at - $3
			FROM unnest($2::int8[]) WITH ORDINALITY moments(at, n) ORDER BY n`, name, at, int64(zone.Epoch))
		want, err := pgx.CollectRows(rows, pgx.RowTo[int64])
		if err != nil {
			t.Fatal(name, err)
		}
		for i := range at {
			if got := rules.Offset(at[i]); got != want[i] {
				t.Errorf("%s at %d has the offset %d, and in Postgres %d", name, at[i], got, want[i])
				break
			}
		}
	}
}
