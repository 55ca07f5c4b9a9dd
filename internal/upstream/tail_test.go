package upstream

import (
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

const simpleTable = "create table t (id int primary key, v text); insert into t values (1, 'a'), (2, 'b')"

// large is too long and too random to stay in its row.
const large = "(select string_agg(md5(i::text), '') from generate_series(1, 500) i)"

func TestKeysChangeUnderEveryReplicaIdentity(t *testing.T) {
	for _, identity := range []string{"default", "full", "using index wide"} {
		t.Run(identity, func(t *testing.T) {
			f := follow(t, pgtest.Database(t, `create schema "Odd ""one"""; set search_path = "Odd ""one""";
				create table "a.B c" (big text, "Select" int, n int not null, "k""2" text, primary key ("k""2", "Select"));
				create unique index wide on "a.B c" (n, "Select", "k""2");
				alter table "a.B c" replica identity `+identity+`;
				insert into "a.B c" values (`+large+`, 1, 0, 'x'), (null, 2, 0, '')`), tables(`Odd "one".a.B c`))
			const name = `"Odd ""one"""."a.B c"`
			f.exec("update "+name+` set n = 1 where "Select" = 1`, "update "+name+` set "Select" = 3 where "Select" = 1`,
				"delete from "+name+` where "Select" = 2`)
			ops := f.catchUp()
			key := func(text string, n byte) row.Row { return row.Row{}.Append([]byte(text)).Append([]byte{n}) }
			if len(ops) != 3 || ops[0].Key != nil || !slices.Equal(ops[1].Key, key("x", 1)) ||
				!slices.Equal(ops[1].Kept, []int{0}) || !slices.Equal(ops[2].Key, key("", 2)) {
				t.Fatalf("got %+v", ops)
			}
			f.verify()
		})
	}
}
