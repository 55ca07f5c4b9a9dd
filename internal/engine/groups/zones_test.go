package groups

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

const hour, day = 3600, 24 * 3600

func zoneName(i int) string { return fmt.Sprintf("area/%c%c", 'a'+i/26, 'a'+i%26) }

// madeUpZones has every name. Each zone jumps to any other offset every few days of early 2000, so its days even go
// backwards.
type madeUpZones struct{}

func (madeUpZones) Find(name string) (*zone.Rules, error) {
	random := rand.New(rand.NewPCG(protocol.Fingerprint(name, nil), 1))
	changes := []zone.Change{{At: zone.Start, Offset: random.Int64N(26*hour) - 12*hour}}
	for at := int64(-10 * day); at < 40*day; at += random.Int64N(10 * day) {
		changes = append(changes, zone.Change{At: at, Offset: random.Int64N(26*hour) - 12*hour})
	}
	return zone.New(name, changes), nil
}

// calendar is a node with one table of events, whose times are in seconds from 2000.
type calendar struct {
	*node
	advisor *access.Advisor
}

func newCalendar(t *testing.T, zones zone.Finder, tune ...func(*Config)) calendar {
	events := storetest.IntTable("event", 1, []string{"id", "calendar", "score"})
	instant := row.Type{Kind: row.Timestamp, Name: "timestamptz"}
	events.Columns = append(events.Columns, row.Column{Name: "at", Type: instant, Nullable: true})
	advisor := new(access.Advisor)
	return calendar{newNodeOf(t, `{"event": {"read": true}}`, []*row.Table{events}, append(tune, func(c *Config) {
		c.Views.Env.Advisor = advisor
		c.Compiler = func(schema *row.Schema) *compile.Compiler {
			compiler := compile.CompilerOf(schema, nil)
			compiler.Zones = zones
			return compiler
		}
	})...), advisor}
}

func (c calendar) event(kind row.OpKind, id, calendar, score int, at int64) row.Op {
	op := c.op(kind, "event", id, calendar, score)
	op.Row = op.Row.Append(row.AppendInt(nil, at*1e6))
	return op
}

// buildIndexes returns how many the node wants.
func (c calendar) buildIndexes() int {
	wanted := c.advisor.Wanted(0, c.Compiler().Schema())
	c.store.Want(wanted)
	c.commit()
	return len(wanted)
}

func eventsBy(unit, rest string) string {
	return `{"from": "event", "computed": {"day": {"expr": ["` + unit +
		`", ["col", "at"]], "zone": {"param": "p"}}}, ` + rest + `}`
}

var onDay = eventsBy("day", `"where": ["day", "=", "2000-03-01"], "order": [["score", "desc"]], "limit": 20`)

func TestUsersInEveryZoneShareTheirRoutesAndIndexes(t *testing.T) {
	const events, days, zones = 40_000, 200, 200
	const isDay, byDay = `"where": ["day", "=", "2000-03-01"], `, `"order": [["day", "desc"], ["score", "desc"]], `
	for text, mostReads := range map[string]int{
		onDay: 150,
		eventsBy("month", isDay+byDay+`"limit": 20`):                         150,
		eventsBy("day", isDay+`"aggregate": ["count"]`):                      3 * events / days,
		eventsBy("day", byDay+`"after": {"day": "2000-03-05"}, "limit": 20`): 5 * events / days,
	} {
		c := newCalendar(t, madeUpZones{})
		var ops []row.Op
		for i := range events {
			ops = append(ops, c.event(row.Insert, i, 0, i*7919%1000, int64(i)*days*day/events))
		}
		c.commit(ops...)
		open := func(from, to int) func() {
			return func() {
				for i := from; i < to; i++ {
					c.connect(i).open(text, zoneName(i))
				}
			}
		}
		c.readsOf(open(0, 10))
		c.buildIndexes()
		atMost(t, "reads for a further zone", c.readsOf(open(10, zones))/(zones-10), mostReads)
		atMost(t, "indexes", c.buildIndexes(), 1)

		repairs := c.stats.Repairs + c.stats.Hits
		c.commit(c.event(row.Insert, events, 0, 2000, 150*day))
		c.expect("polled views, and hits of another day",
			[]int64{c.stats.Polled, c.stats.Repairs + c.stats.Hits - repairs}, []int{0, 0})
	}
}

func TestAFewZonesGetAnExactIndexForAnOrderByYears(t *testing.T) {
	c := newCalendar(t, madeUpZones{}, func(c *Config) { c.Views.Env.Tuning.Greedy = true })
	for i := range 500 {
		c.commit(c.event(row.Insert, i, 0, i, 50*day+int64(i)*hour))
	}
	list := func(zone, limit int) int {
		text := eventsBy("year", fmt.Sprintf(`"order": [["day", "desc"], ["score", "desc"]], "limit": %d`, limit))
		return c.readsOf(func() { c.connect(zone).open(text, zoneName(zone)) })
	}
	for zone := range 30 {
		list(zone, 5)
		c.buildIndexes()
	}
	c.expect("indexes", c.buildIndexes(), 1+8)
	atMost(t, "reads in one of those zones", list(1, 6), 20)
}

func TestAListByDayReadsFewOfTheRowsThatHaveNone(t *testing.T) {
	c := newCalendar(t, madeUpZones{})
	ops := c.ops(row.Insert, "event", 20_000, func(i int) []int { return []int{i, 0, i} })
	for i := range ops {
		ops[i].Row = ops[i].Row.Append(nil)
	}
	c.commit(ops...)
	list := func(cursor string, zone int) int {
		text := eventsBy("day", `"order": [["day", "desc"], ["score", "asc"]], "limit": 20`+cursor)
		return c.readsOf(func() { c.connect(zone).open(text, zoneName(zone)) })
	}
	list("", 0)
	c.buildIndexes()
	atMost(t, "reads for the first page", list("", 1), 300)
	atMost(t, "reads for a later one", list(`, "after": {"day": null, "score": 10000}`, 2), 300)
}

func TestCountsInManyZonesLeaveOtherViewsTheShortcutsOfTheirTemplate(t *testing.T) {
	hitsWith := func(zones int) int64 {
		c := newCalendar(t, madeUpZones{})
		c.commit(c.event(row.Insert, 1, 0, 0, 0))
		for i := range 100 {
			d := c.connect(i)
			d.open(`{"from": "event", "where": {"and": [["calendar", "=", 0], ["id", "!=", {"param": "p"}]]},
				"aggregate": ["count"]}`, -i)
			d.open(eventsBy("day", `"where": ["calendar", "=", 7], "group": ["day"], "aggregate": ["count"]`),
				zoneName(i%zones))
		}
		c.wait(time.Second)
		c.commit(c.event(row.Update, 1, 0, 5, 0))
		return c.stats.Hits
	}
	atMost(t, "hits of a change that no query reads", hitsWith(100), hitsWith(1))
}

func TestOneUsersRareQueriesLeaveAPopularOneItsRoutes(t *testing.T) {
	c := newCalendar(t, madeUpZones{})
	d := c.connect(0)
	for i := range 2000 {
		if i%1000 == 999 {
			d = c.connect(0)
		}
		d.open(fmt.Sprintf(`{"from": "event", "computed": {"sum": {"expr": ["+", ["col", "score"], %d]}},
			"where": ["sum", "=", {"param": "p"}]}`, i/10), i)
	}
	c.wait(time.Second)
	polled := c.stats.Polled
	for i := range 200 {
		c.connect(1+i).open(`{"from": "event", "where": ["calendar", "=", {"param": "p"}], "limit": 5}`, i)
		c.wait(0)
	}
	if polled == 0 || c.stats.Polled > polled+1 {
		t.Errorf("%d views looked at every commit, and then %d", polled, c.stats.Polled)
	}
}

func randomEventQuery(random *rand.Rand) string {
	pick := func(options ...string) string { return options[random.IntN(len(options))] }
	date := func() string {
		return pick(`"2000-01-01"`, `"2000-01-03"`, `"2000-02-01"`, fmt.Sprintf(`"2000-01-%02d"`, 1+random.IntN(12)))
	}
	test := func() string {
		return pick(`["day", "=", `+date()+`]`, `["day", "`+pick("<", "<=", ">", ">=", "!=")+`", `+date()+`]`,
			`["day", "in", [`+date()+`, `+date()+`]]`, `["day", "is", null]`, `["calendar", "=", 1]`,
			`["calendar", "in", [0, 2]]`)
	}
	by := func(column string) string {
		return `["` + column + `", "` + pick("asc", "desc") + `"` + pick("", "", `, "nulls first"`, `, "nulls last"`) +
			`]`
	}
	order, cursor := by("day")+", "+by("score"), pick("", "", `{"day": `+date()+`}`,
		`{"day": `+pick(date(), "null")+`, "score": 3}`)
	if cursor != "" {
		cursor = `, "` + pick("after", "start") + `": ` + cursor
	} else {
		order = pick(order, order, order, by("day"), by("score"), by("calendar")+", "+order)
	}
	where := pick("true", "true", test(), test(), `{"`+pick("and", "or")+`": [`+test()+`, `+test()+`]}`)
	return eventsBy(pick("day", "day", "day", "week", "month", "quarter", "year"),
		fmt.Sprintf(`"where": %s, "order": [%s]%s, "limit": %d`, where, order, cursor, 1+random.IntN(8)))
}

// wantEvents compares a device's one list with a sort of all rows.
func (c calendar) wantEvents(d *device, all []row.Row) {
	c.Helper()
	template, err := query.Parse(c.Compiler().Schema(), d.queries[0].Query)
	c.must(err)
	q, err := template.BindIn(madeUpZones{}, d.queries[0].Params, nil)
	c.must(err)
	passing := slices.DeleteFunc(slices.Clone(all), func(r row.Row) bool { return !q.Where.Test(q.Table, r) })
	slices.SortFunc(passing, func(a, b row.Row) int { return q.Table.Compare(q.Order, a, b) })
	var got, want []int64
	for _, r := range passing[:min(len(passing), q.Limit)] {
		want = append(want, r.Cell(0).Int())
	}
	for item := range d.replica.Confirmed() {
		if item.Table == q.Table.ID {
			got = append(got, row.Row(item.Key).Cell(0).Int())
		}
	}
	slices.Sort(got)
	slices.Sort(want)
	c.expect(fmt.Sprintf("%s in %s", d.queries[0].Query, d.queries[0].Params["p"]), got, want)
}

// The oracle's few moments lie in no order across midnight, and are too few for a scan to end early.
func TestRandomListsByDayHaveTheRowsOfASort(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 2))
		c := newCalendar(t, madeUpZones{}, func(c *Config) {
			c.Views.Env.Tuning.Tuning = access.Tuning{Greedy: true, SortBatch: random.IntN(4), Whim: seed % 2 * seed}
		})
		all, days := make([]row.Row, 200), []int64{2, 4, 10}[seed/2%3]
		put := func(kind row.OpKind, id int) row.Op {
			op := c.event(kind, id, random.IntN(3), random.IntN(6),
				(random.Int64N(days*day)-day)*int64(1+3*random.IntN(2)))
			odd := []row.Cell{nil, row.AppendInt(nil, row.Infinity), row.AppendInt(nil, row.MinusInfinity),
				row.AppendInt(nil, 1<<60)}
			if i := random.IntN(int(2+seed%3*9) * len(odd)); i < len(odd) {
				op.Row = storetest.IntRow(id, 1, 3).Append(odd[i])
			}
			all[id] = op.Row
			return op
		}
		for id := range all {
			c.commit(put(row.Insert, id))
		}
		var devices []*device
		for range 4 {
			text := randomEventQuery(random)
			for i := range 8 {
				devices = append(devices, c.connect(len(devices)))
				devices[len(devices)-1].open(text, zoneName(random.IntN(600)))
				if c.wait(0); i == 0 {
					c.buildIndexes()
				}
			}
		}
		for step := 0; step < 100 && !t.Failed(); step++ {
			for i := 0; step%5 == 0 && i < len(devices); i++ {
				c.wantEvents(devices[i], all)
			}
			c.commit(put(row.Update, random.IntN(len(all))))
		}
	}
}

// slowPostgres reads a zone each time that it is sent an offset, and fails if that is negative.
type slowPostgres chan int64

func (slowPostgres) Names() ([]string, error) { return []string{zoneName(0)}, nil }

func (p slowPostgres) Changes(names iter.Seq[string], found func([]zone.Change)) error {
	for range names {
		offset := <-p
		if offset < 0 {
			return errors.New("it is down")
		}
		found([]zone.Change{{At: zone.Start, Offset: offset}})
	}
	return nil
}

func TestOnlyTheQueriesOfAZoneWaitForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		postgres := make(slowPostgres)
		book := zone.NewBook(postgres)
		c := newCalendar(t, book)
		settle := func() {
			for range 3 {
				synctest.Wait()
				c.wait(time.Second)
			}
		}
		answer := func(offset int64) { settle(); postgres <- offset; settle() }
		const all = `{"from": "event"}`
		plain, zoned := c.connect(1), c.connect(2)
		plain.open(all, 0)
		zoned.open(all, 0)
		settle()
		zoned.open(onDay, zoneName(0))
		refused := c.connect(3)
		refused.open(onDay, zoneName(0))
		settle()
		c.commit(c.event(row.Insert, 1, 0, 0, 60*day-hour))
		c.expect("while a new query waits",
			[]any{zoned.isCurrent(), len(zoned.states), refused.loaded, refused.patches}, "[true 1 1 0]")
		answer(-1)
		c.expect("without Postgres", []any{zoned.states[1].Code, refused.states[0].Code},
			[]any{protocol.Overloaded, protocol.Overloaded})

		zoned = c.connect(2)
		zoned.open(onDay, zoneName(0))
		answer(2 * hour)
		c.expect("the zone and the event", zoned.rows(), 2)
		for i, offset := range []int64{2 * hour, 0} {
			hydrations := c.stats.Hydrations
			book.Forget()
			c.ReviewZones()
			c.commit(c.event(row.Insert, 2+i, 0, 0, 60*day-hour))
			answer(-1)
			c.expect("who is current after a restart", []any{plain.isCurrent(), zoned.isCurrent(), zoned.complete()},
				"[true false 1]")
			answer(offset)
			c.expect("rows and new views", []any{zoned.isCurrent(), zoned.rows(), c.stats.Hydrations - hydrations},
				[]any{true, 3 - 2*i, i})
		}
	})
}
