package cell_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/row"
)

const customTypes = `
	create type mood as enum ('z', 'a b', 'é', ''); alter type mood add value 'mid' before 'a b';
	create domain positive as numeric check (value > 0); create domain nested as positive;
	create domain tags as text[]; create domain feeling as mood;
	create extension citext; create extension hstore; create extension ltree; create extension cube;
	create type pair as (a int, b text); create domain pairs as pair[]; create schema of;
	do $$ begin execute format('alter database %I set intervalstyle = iso_8601; alter database %1$I set bytea_output = escape;
		alter database %1$I set extra_float_digits = -3', current_database()); end $$`

type typeCase struct {
	name   string
	edges  []string
	random string
}

// typeCases have, for each type, values at its edges and an expression for a random one.
var typeCases = []typeCase{
	{"boolean", []string{"t", "f"}, "random() < 0.5"},
	{"int2", []string{"0", "-1", "127", "128", "-128", "-129", "32767", "-32768"},
		"(random() - 0.5) * 2 ^ (random() * 15)"},
	{"int4", []string{"2147483647", "-2147483648"}, "(random() - 0.5) * 2 ^ (random() * 31)"},
	{"int8", []string{"9223372036854775807", "-9223372036854775808", "9007199254740993"},
		"(random() - 0.5) * 2 ^ (random() * 63)"},
	{"float4", []string{"0", "-0", "0.1", "NaN", "Infinity", "-Infinity", "1e-45", "3.4028235e38"},
		"(random() - 0.5) * 10 ^ (random() * 40 - 20)"},
	{"float8", []string{"0", "-0", "0.1", "NaN", "Infinity", "-Infinity", "5e-324", "-1.7976931348623157e308"},
		"(random() - 0.5) * 10 ^ (random() * 400 - 200)"},
	{"numeric", []string{"0", "0.000", "1.0", "1.00", "-0.00001", "10000", "9999.9999", "1e-300", "-1e300", "1e131071",
		"1e-16383", "100000000.00000001", "NaN", "Infinity", "-Infinity", "12345678901234567890.123456789012345678900"},
		"round(((random() - 0.5) * 10 ^ (random() * 30 - 15))::numeric, (random() * 30 - 8)::int)"},
	{"numeric(8,-2)", []string{"1234", "0"}, "random() * 1000"},
	{"nested", []string{"1.50"}, "1 + random()"},
	{"text", []string{"", " ", "a ", "a\nb", `"\`, "NULL", "\uffff", "😀", "日本語",
		strings.Repeat("long", 9000)}, randomText},
	{"varchar(10)", []string{"", "a "}, randomText},
	{"char(5)", []string{"", "a", " a", "a\t", "é"}, randomText},
	{"name", []string{"", "Name"}, randomText},
	{"citext", []string{"a", "A", "B"}, randomText},
	{"uuid", []string{"00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff"},
		"md5(random()::text)"},
	{"mood", []string{"z", "mid", "a b", "é", ""}, ""},
	{"feeling", []string{"z", "é"}, ""},
	{"date", []string{"2000-01-01", "1999-12-31", "4714-11-24 BC", "0001-01-01 BC", "5874897-12-31",
		"infinity", "-infinity"}, "date '2000-01-01' + ((random() - 0.5) * 2 ^ (random() * 22))::int"},
	{"time", []string{"00:00", "24:00", "23:59:59.999999"}, "time '00:00' + random() * interval '24 h'"},
	{"timestamp", []string{"1999-12-31 23:59:59.999999", "4714-11-24 00:00 BC", "294276-12-31 23:59:59.999999",
		"infinity", "-infinity"}, randomTimestamp},
	{"timestamptz", []string{"2026-03-29 02:30:00.000001+05:45", "infinity", "-infinity"}, randomTimestamp},
	{"bytea", []string{"", `\x00`, `\x0000`, `\x0001`, `\x00ff`, `\xff`},
		"substr(decode(md5(random()::text), 'hex'), 1, 2)"},
	{"json", []string{"null", ` {"a": 1,  "a": 2} `, `"\u0000"`}, ""},
	{"jsonb", []string{"null", `{"b": [1.0, 1e30], "__proto__": "é"}`}, ""},
	{"int4[]", []string{"{}", "{NULL}", "{{1,2},{3,NULL}}", "[-2:-1]={1,2}", "{{{{{{1}}}}}}"}, ""},
	{"text[]", []string{`{"",NULL,"NULL","a\"b"}`}, ""},
	{"char(3)[]", []string{`{a,""}`}, ""},
	{"tags", []string{"{a}"}, ""},
	{"mood[]", []string{`{z,"a b"}`}, ""},
	{"nested[]", []string{"{1.10,NULL}"}, ""},
	{"jsonb[]", []string{`{"{}",NULL,"null"}`}, ""},
	{"date[]", []string{"{infinity,2026-01-01}"}, ""},
	{"float4[]", []string{"{0.1,NaN}"}, ""},
	{"bytea[]", []string{`{"","\\x00"}`}, ""},
	{"timestamptz[]", []string{`[0:0][5:6]={{"0044-03-15 12:00+01 BC",-infinity}}`}, ""},
	{"uuid[]", []string{"{00000000-0000-0000-0000-0000000000ff}"}, ""},
	{"bool[]", []string{"{t,f}"}, ""},

	// These are synced as text.
	{"interval", []string{"0", "1 day", "24 hours", "1 mon", "30 days", "360 days", "1 year", "-1 day +1 us", "-0.5 s",
		"178000000 years", "-178000000 years -2147483648 days", "2562047788:00:54.775807"},
		`make_interval(0, (random() * 40 - 20)::int, 0, (random() * 60 - 30)::int, 0, 0, (random() - 0.5) * 10 ^ (random() * 8))`},
	{"inet", []string{"10.0.0.1", "10.0.0.1/8", "::", "::1", "::2", "::1:0", "::1.2.3.4", "::ffff:1.2.3.4", "1::/64",
		"1:0:0:1:0:0:1:1", "1:0:1:1:1:1:1:1"},
		`(select string_agg(to_hex((random() * 300)::int * (random() < 0.4)::int), ':') from generate_series(n, n + 7))`},
	{"cidr", []string{"10.0.0.0/8", "10.0.0.1", "::/0", "1::1"}, ""},
	{"macaddr", []string{"08-00-2B-01-02-03"}, ""},
	{"macaddr8", []string{"08002b0102030405"}, ""},
	{"bit(3)", []string{"010"}, ""},
	{"varbit", []string{"", "0", "00", "1"}, ""},
	{"oid", []string{"0", "4294967295"}, ""},
	{"xid8", []string{"0", "7"}, ""},
	{"pg_lsn", []string{"0/0", "16/b374d848"}, ""},
	{"ltree", []string{"", "a.b", "A.b"}, ""},
	{"money", []string{"1234.5", "$1,234.50", "-1", "(1)", "0", "-0.001", "-92233720368547758.08"},
		"((random() - 0.5) * 10 ^ (random() * 15))::numeric"},
	{"timetz", []string{"12:00+05:45", "06:15Z", "06:15:00.000+00", "24:00-00:30", "01:02:03.450-15"}, ""},
	{"int8range", []string{"[1,5]", "(0,6)", "[3,3)", "empty", "(,)", "(,-7]", "(8,]"}, ""},
	{"daterange", []string{"[2026-01-01,2026-01-31]", "[2026-1-1,2026-2-1)", "[-infinity,infinity)", "(,)"}, ""},
	{"tsvector", []string{"", "a:1 'fat cat':2A"}, ""},
	{"tsquery", []string{"a & !b"}, ""},
	{"xml", []string{"<a>é</a>"}, ""},
	{"point", []string{"(0.1234567890123456,2)"}, ""},
	{"cube", []string{"(1,2),(3,4)"}, ""},
	{"hstore", []string{"", "a=>NULL"}, ""},
	{"tstzrange", []string{"empty", "[2026-01-01 01:00+01,)"}, ""},
	{"int4multirange", []string{"{[1,2],[5,6]}"}, ""},
	{"pair", []string{"(,)", `(1,"a ""b""")`}, ""},
	{"inet[]", []string{"{10.0.0.1,NULL}"}, ""},
	{"box[]", []string{"{(1,1),(0,0);(2,2),(0,0)}"}, ""},
	{"pair[]", []string{`{"(,)","(1,\"a b\")"}`}, ""},
	{"pairs[]", []string{`{"{\"(1,a)\"}"}`}, ""},
}

const (
	randomText = `translate(substr(md5(random()::text), 1, (random() * 4)::int),
		'0123456', 'é😀 Z\' || chr(1) || chr(65533))`
	randomTimestamp = "timestamp '2000-01-01' + (random() - 0.5) * 2 ^ (random() * 57) * interval '1 us'"
)

var valueSeed = flag.Uint64("value-seed", 1, "for the random values of each type")

func TestEveryTypeIsExactAndOrderedAsInPostgres(t *testing.T) {
	firstAsText := slices.IndexFunc(typeCases, func(c typeCase) bool { return c.name == "interval" })
	t.Run("in a binary stream", func(t *testing.T) { checkTypes(t, typeCases[:firstAsText]) })
	t.Run("in a stream of text", func(t *testing.T) { checkTypes(t, typeCases) })
}

func TestEveryFormOfAValueAgreesOnWhetherItIsTooLong(t *testing.T) {
	conn := pgtest.Connect(t, pgtest.Database(t))
	harness.Follow(t, conn.Config().ConnString(), nil) // which installs the functions
	arrayOf := func(kind row.Kind, name string) row.Type {
		return row.Type{Kind: row.Array, Elem: &row.Type{Kind: kind, Name: name}}
	}
	for _, c := range []struct {
		of      row.Type
		sql     string
		largest int
	}{
		{row.Type{Kind: row.Bytes}, "repeat('x', %d)::bytea", cell.MaxValueBytes},
		{row.Type{Kind: row.JSON, Name: "jsonb"}, "to_jsonb(repeat('x', %d))", cell.MaxValueBytes - 2},
		{arrayOf(row.Bytes, "bytea"), "array[repeat('x', %d)::bytea]", cell.MaxValueBytes - cell.ArrayOverhead - cell.ElementOverhead},
		{arrayOf(row.Text, "bpchar"), "array_fill(''::char(1004), array[%d])", (cell.MaxValueBytes - cell.ArrayOverhead) / 1024},
		{arrayOf(row.Numeric, "numeric"), "array_fill(1e1003, array[%d])", (cell.MaxValueBytes - cell.ArrayOverhead) / 1024},
	} {
		for _, n := range []int{c.largest, c.largest + 1} {
			var binary, text []byte
			var tooLong bool
			table := &row.Table{Columns: []row.Column{{Name: "v", Type: c.of}}}
			err := conn.QueryRow(t.Context(), "select substr(record_send(t), 13), "+cell.TextSQL("v")+", "+cell.OversizeSQL(table)+
				" is not null from (select "+fmt.Sprintf(c.sql, n)+" v offset 0) t").Scan(&binary, &text, &tooLong)
			_, ofBinary := cell.AppendValue(nil, &c.of, binary)
			_, ofText := cell.AppendText(nil, &c.of, text)
			if want := n > c.largest; err != nil || tooLong != want || ofBinary != ofText || (ofText == cell.ErrTooLarge) != want {
				t.Errorf(c.sql+": too long in SQL: %v (%v); in binary: %v; as text: %v", n, tooLong, err, ofBinary, ofText)
			}
		}
	}
}

func checkTypes(t *testing.T, typeCases []typeCase) {
	url := pgtest.DatabaseWith(t, localpg.ByteOrder, customTypes)                              // the texts are random, and ICU has more rules than we
	conn := pgtest.Connect(t, url+"&intervalstyle=postgres&extra_float_digits=1&timezone=UTC") // as text is synced
	var names []string
	for _, c := range typeCases {
		names = append(names, "of."+c.name)
		pgtest.Exec(t, url, fmt.Sprintf("create table of.%q (id serial primary key, v %s)", c.name, c.name))
	}
	f := harness.Follow(t, url, harness.Tables(names...))
	_, err := conn.Exec(f.Ctx, "select setseed($1)", rand.New(rand.NewPCG(*valueSeed, 0)).Float64())
	f.Must(err)
	for _, c := range typeCases {
		_, err := conn.Exec(f.Ctx,
			fmt.Sprintf("insert into of.%q (v) select unnest($1::text[] || null::text)::%[1]s", c.name), c.edges)
		f.Must(err)
		if c.random != "" {
			_, err = conn.Exec(f.Ctx, fmt.Sprintf("insert into of.%q (v) select (%s)::%s from generate_series(1, 500) n",
				c.name, c.random, c.name))
			f.Must(err)
		}
	}
	f.Verify() // the stream and a copy agree
	for _, c := range typeCases {
		table := f.Tail.Epoch().Schema.Table("of." + c.name)
		cells := map[int64]row.Cell{}
		for id, r := range f.Copy {
			if id.Table == harness.Storage(table) {
				cells[r.Cell(0).Int()] = r.Cell(1)
			}
		}
		checkValues(f, conn, table, cells)
		if table.Type(1).CheckOrder() == nil {
			checkOrder(f, conn, table, cells)
		} else if table.Type(1).CheckEquality() == nil {
			checkEquality(f, conn, table, cells)
		}
	}
}

// sqlType returns the type that a table is named for.
func sqlType(table *row.Table) string { return strings.TrimPrefix(table.Name, "of.") }

// checkValues has Postgres read each cell's text, and compare it with what it has.
func checkValues(f *harness.Fixture, conn *pgx.Conn, table *row.Table, cells map[int64]row.Cell) {
	var ids []int64
	var texts []*string
	for id, cell := range cells {
		ids, texts = append(ids, id), append(texts, nil)
		if cell != nil {
			texts[len(texts)-1] = new(table.Type(1).Text(cell))
		}
	}
	differs := fmt.Sprintf("v::text is distinct from text::%s::text", sqlType(table))
	if slices.Contains([]row.Kind{row.Numeric, row.Text, row.Enum, row.JSON}, table.Type(1).Kind) {
		differs = "v::text is distinct from text"
	}
	if table.Type(1).Kind == row.Other {
		differs = strings.ReplaceAll(cell.TextSQL("v"), "%", "%%") + " is distinct from text"
	}
	rows, _ := conn.Query(f.Ctx, fmt.Sprintf(`select format('%%L came as %%L', v, text) from of.%q
		full join unnest($1::int8[], $2::text[]) got(id, text) using (id) where `+differs, sqlType(table)), ids, texts)
	wrong, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(wrong) > 0 {
		f.Errorf("%s: %v %.300q", table.Name, err, wrong)
	}
}

func checkOrder(f *harness.Fixture, conn *pgx.Conn, table *row.Table, cells map[int64]row.Cell) {
	t, order := table.Type(1), "v"
	if t.Kind == row.Text && t.Name != "citext" {
		order = `v::text collate "C"`
	}
	rows, _ := conn.Query(f.Ctx, fmt.Sprintf("select id, rank() over (order by %s) from of.%q", order, sqlType(table)))
	ranked, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ ID, Rank int64 }])
	f.Must(err)
	random := rand.New(rand.NewPCG(*valueSeed, 1))
	for i, a := range ranked {
		for _, b := range append(slices.Clone(ranked[max(i-2, 0):i+1]), ranked[random.IntN(len(ranked))]) {
			x, y, want := cells[a.ID], cells[b.ID], cmp.Compare(a.Rank, b.Rank)
			if t.Compare(x, y) != want || t.Equal(x, y) != (want == 0) ||
				bytes.Compare(t.AppendSortKey(nil, x, false), t.AppendSortKey(nil, y, false)) != want ||
				bytes.Compare(t.AppendSortKey(nil, x, true), t.AppendSortKey(nil, y, true)) != -want {
				f.Fatalf("%s: Postgres compares %.60q and %.60q as %d", table.Name, x, y, want)
			}
		}
	}
}

// checkEquality has Postgres group equal values, and checks that a query may name each as it is printed.
func checkEquality(f *harness.Fixture, conn *pgx.Conn, table *row.Table, cells map[int64]row.Cell) {
	var want int
	f.Must(conn.QueryRow(f.Ctx, fmt.Sprintf("select count(distinct v) from of.%q", sqlType(table))).Scan(&want))
	distinct := map[string]bool{}
	for _, cell := range cells {
		if err := table.Type(1).CheckSpelling(cell); err != nil {
			f.Error(err)
		} else if cell != nil {
			distinct[string(cell)] = true
		}
	}
	if len(distinct) != want {
		f.Errorf("%s has %d different cells for %d different values", table.Name, len(distinct), want)
	}
}

func TestCellsHaveTheProtocolsBytes(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, `create table t (id int8 primary key, a bool, b float4, c date, d date, e time,
			f timestamptz, g int2[], h text, i text);
		insert into t values (-129, true, 1.5, '1999-12-31', 'infinity', '00:00:00.000128',
			'2000-01-01 01:00:00.000001+01', '[0:1]={5,NULL}', '', null)`), harness.Tables("t"))
	want := "\x03\xff\x7f" + "\x02\x01" + "\x09\x3f\xf8\x00\x00\x00\x00\x00\x00" + "\x02\xff" +
		"\x09\x7f\xff\xff\xff\xff\xff\xff\xff" + "\x03\x00\x80" + "\x02\x01" + "\x07\x01\x02\x00\x02\x05\x00" +
		"\x01" + "\x00"
	if got := f.Copy[harness.RowID{Table: "t 0", Key: "\x03\xff\x7f"}]; string(got) != want {
		t.Fatalf("got  %q\nwant %q", got, want)
	}
}
