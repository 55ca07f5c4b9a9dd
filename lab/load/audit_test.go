package load

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// tableOf reads "a=1 b=2" as a table with a key and those columns, and its one row.
func tableOf(text string) (names []string, data row.Row, cells []part.Content) {
	for field := range strings.FieldsSeq("key=k " + text) {
		name, value, _ := strings.Cut(field, "=")
		names, data, cells = append(names, name), data.Append([]byte(value)), append(cells, cellOf(name, value))
	}
	return names, data, cells
}

// sent is a patch to a version. A new revision, or a put, sends the row.
type sent struct {
	version  uint64
	revision int
	row      string
	put      bool
}

func serve(t *testing.T, patches []sent) *replica {
	r, revision := new(replica), -1
	for _, s := range patches {
		names, data, _ := tableOf(s.row)
		var columns []any
		for _, name := range names {
			columns = append(columns, map[string]any{"name": name, "type": map[string]any{"kind": "text"}})
		}
		text, _ := json.Marshal(map[string]any{"tables": []any{
			map[string]any{"id": 1, "name": "t", "key": []int{0}, "revision": s.revision, "columns": columns}}})
		n, err := (&crowd{clock: measure.NewClock()}).welcomed(&protocol.Welcome{Epoch: "e", SchemaID: string(text), Schema: text})
		if err != nil {
			t.Fatal(err)
		}
		p := &protocol.Patch{Reset: revision < 0, FromVersion: r.position.Version, FromStep: r.position.Step,
			Version: s.version, Digest: r.digest}
		if s.put || s.revision != revision {
			p.Puts, p.Digest, revision = p.Puts.Append(1, data), protocol.Hash(1, data), s.revision
		}
		if _, err := r.apply(p, n); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

func TestRowsAreFollowedThroughMigrations(t *testing.T) {
	line := newTimeline(measure.NewTally())
	for i, text := range []string{"a=12 b=x", "a=12.00 b=x", "a=12.00 b=y", "b=y c=12.00"} {
		names, _, cells := tableOf(text)
		op := []part.Op{part.Update, part.Migrate}[i%2]
		line.add([]part.Commit{{
			Version: uint64(i + 1), Time: measure.Second(i + 1).Start(),
			Layouts: []part.Layout{{Columns: names, Synced: names}},
			Touches: []part.Touch{
				{Row: part.NewRowID(part.TableID("t"), keyOf("k")), Op: op, Layout: int32(i), Cells: cells}},
		}})
	}
	first := sent{version: 1, row: "a=12 b=x"}
	for name, c := range map[string]struct {
		patches []sent
		stayed  bool
		blamed  uint64 // the version
	}{
		"before":                       {patches: []sent{first}},
		"rewritten":                    {patches: []sent{first, {2, 1, "a=12.00 b=x", false}}},
		"not rewritten":                {patches: []sent{first, {2, 0, "a=12 b=x", false}}, blamed: 2},
		"hidden":                       {patches: []sent{first, {2, 1, "b=x", false}}},
		"wrong while hidden":           {patches: []sent{first, {3, 1, "b=x", false}}, blamed: 3},
		"nameless":                     {patches: []sent{first, {2, 0, "=12 b=x", false}}},
		"put while nameless":           {patches: []sent{first, {2, 0, "=1 b=x", false}, {3, 0, "=7 b=y", true}}},
		"not put while nameless":       {patches: []sent{first, {3, 0, "=12 b=x", false}}, blamed: 3},
		"wrong before it was nameless": {patches: []sent{{1, 0, "a=1 b=x", false}, {2, 0, "=1 b=x", false}}, blamed: 1},
		"renamed, in another order":    {patches: []sent{first, {4, 1, "c=12.00 b=y", false}}, stayed: true},
		"values under swapped names":   {patches: []sent{first, {4, 1, "b=12.00 c=y", false}}, blamed: 4},
		"an old name kept":             {patches: []sent{first, {4, 1, "a=12.00 b=y c=12.00", false}}, blamed: 4},
		"hidden for ever":              {patches: []sent{first, {4, 1, "b=y", false}}, stayed: true, blamed: 4},
		"never migrated":               {patches: []sent{{3, 0, "a=12.00 b=y", false}}, stayed: true, blamed: 4},
	} {
		until, blamed := measure.Time(0), uint64(0)
		if c.stayed {
			until = measure.Second(9).Start()
		}
		for _, commit := range line.stale(serve(t, c.patches), until, c.stayed) {
			blamed = commit.version
		}
		if blamed != c.blamed {
			t.Errorf("%s: version %d is blamed, want %d", name, blamed, c.blamed)
		}
	}
}

func TestARowIsFollowedThroughARenameThatDoesNotSendItAgain(t *testing.T) {
	for name, c := range map[string]struct {
		sent, third string // as the client got the row at version 1, and as Postgres has it at 3
		blamed      uint64
	}{
		"right":                    {"a=1 b=x", "z=1 b=x", 0},
		"wrong before":             {"a=2 b=x", "z=1 b=x", 1},
		"its later change is lost": {"a=1 b=x", "z=2 b=x", 3},
	} {
		line := newTimeline(measure.NewTally())
		for i, text := range []string{"a=1 b=x", "z=1 b=x", c.third} {
			names, _, cells := tableOf(text)
			op := []part.Op{part.Update, part.Migrate}[i%2]
			line.add([]part.Commit{{
				Version: uint64(i + 1), Layouts: []part.Layout{{Columns: names, Synced: names}},
				Touches: []part.Touch{{Row: part.NewRowID(part.TableID("t"), keyOf("k")), Op: op, Layout: int32(i), Cells: cells}},
			}})
		}
		blamed := uint64(0)
		for _, commit := range line.stale(serve(t, []sent{{1, 0, c.sent, false}, {3, 0, "z=1 b=x", false}}), 0, false) {
			blamed = commit.version
		}
		if blamed != c.blamed {
			t.Errorf("%s: version %d is blamed, want %d", name, blamed, c.blamed)
		}
	}
}

// Column a is renamed to z at version 2, and back at 3. The client was sent the row in between, mostly with a cell that had
// no name. When it resumes by content at 3, a row with the right bytes is kept, and regains the column without being sent.
// It then gets a patch to version 4 that has no row.
func TestARowThatIsKeptByContentMayRegainAColumn(t *testing.T) {
	const hidden, same = "=1 b=x", "a=1 b=x"
	for name, c := range map[string]struct {
		sent, resumed string // as the client has the row at versions 2 and 3
		third, fourth string // as Postgres has it
		live          bool   // the schema changes on a live socket, and not in a resume by content
		blamed        uint64
	}{
		"kept rightly":                   {sent: hidden, resumed: same, third: same, fourth: same},
		"kept through a rename":          {sent: "z=1 b=x", resumed: same, third: same, fourth: same},
		"kept beside a dropped column":   {sent: "=1 b=x =0", resumed: "a=1 b=x =0", third: same, fourth: same},
		"another cell differs":           {sent: hidden, resumed: same, third: "a=1 b=y", fourth: "a=1 b=y", blamed: 3},
		"the regained cell differs":      {sent: hidden, resumed: same, third: "a=2 b=x", fourth: "a=2 b=x", blamed: 3},
		"the renamed cell differs":       {sent: "z=1 b=x", resumed: same, third: "a=2 b=x", fourth: "a=2 b=x", blamed: 3},
		"its later change is lost":       {sent: hidden, resumed: same, third: same, fourth: "a=2 b=x", blamed: 4},
		"lost beside a dropped column":   {sent: "=1 b=x =0", resumed: "a=1 b=x =0", third: same, fourth: "a=2 b=x", blamed: 4},
		"regained with no resume at all": {sent: hidden, resumed: same, third: same, fourth: same, live: true, blamed: 4},
	} {
		line := newTimeline(measure.NewTally())
		for i, text := range []string{same, "z=1 b=x", c.third, c.fourth} {
			names, _, cells := tableOf(text)
			line.add([]part.Commit{{
				Version: uint64(i + 1), Layouts: []part.Layout{{Columns: names, Synced: names}},
				Touches: []part.Touch{
					{Row: part.NewRowID(part.TableID("t"), keyOf("k")), Op: part.Migrate, Layout: int32(i), Cells: cells}},
			}})
		}
		r := serve(t, []sent{{version: 2, row: c.sent}})
		resume := &protocol.Patch{FromVersion: 2, FromStep: 1, Version: 3, Digest: r.digest}
		if !c.live {
			resume.First, resume.ByContent, resume.Kept = true, true, protocol.NewBitmap(1)
			resume.Kept.Set(0)
		}
		next := &node{Welcome: protocol.Welcome{Epoch: "e"}, schema: serve(t, []sent{{version: 3, row: c.resumed}}).schema}
		for _, p := range []*protocol.Patch{resume, {FromVersion: 3, FromStep: 2, Version: 4, Digest: r.digest}} {
			if _, err := r.apply(p, next); err != nil {
				t.Fatal(err)
			}
		}
		var blamed uint64
		for _, commit := range line.stale(r, measure.Second(9).Start(), true) {
			blamed = commit.version
		}
		if blamed != c.blamed {
			t.Errorf("%s: version %d is blamed, want %d", name, blamed, c.blamed)
		}
	}
}

// Column a is rewritten at version 2, and again at 6. Version n is committed in second n.
func TestAReplicaMayLackOnlyWhatAMigrationIsHiding(t *testing.T) {
	line := newTimeline(measure.NewTally())
	for version := range uint64(9) {
		c := part.Commit{Version: version, Time: measure.Second(version).Start()}
		if version == 0 || version == 2 || version == 6 {
			c.Tables = []part.Table{{Name: "t", Version: version, Synced: map[string]uint64{"a": version, "b": 0}}}
		}
		line.add([]part.Commit{c})
	}
	const both, hidden = "a=1 b=2", "=1 b=2"
	live := func(rows map[uint64]string) (terms []term) {
		for _, version := range slices.Sorted(maps.Keys(rows)) {
			s := serve(t, []sent{{version: version, row: rows[version]}}).schema
			terms = served(terms, s, protocol.Position{Version: version})
		}
		return terms
	}
	other := []*schema{live(map[uint64]string{3: both})[0].schema}
	for name, c := range map[string]struct {
		rows      map[uint64]string
		until     measure.Second
		wrong     string
		isOverdue bool
	}{
		"hidden twice":           {rows: map[uint64]string{1: both, 2: hidden, 4: both, 6: hidden}, until: 9},
		"missing before":         {rows: map[uint64]string{1: "b=2", 4: both}, wrong: "t.a, from version 1 on"},
		"another column missing": {rows: map[uint64]string{2: "a=1"}, wrong: "t.b, from version 2 on"},
		"lost again": {rows: map[uint64]string{2: hidden, 4: both, 5: hidden},
			wrong: "t.a, from version 5 on"},
		"only just due": {rows: map[uint64]string{4: hidden}, until: 2},
		"overdue":       {rows: map[uint64]string{4: hidden}, until: 3, isOverdue: true},
	} {
		terms := live(c.rows)
		wrong := strings.Join(line.wronglyLacked(terms), ";")
		owed := line.overdueColumn(terms[len(terms)-1], other, c.until.Start())
		if wrong != c.wrong || (owed != nil) != c.isOverdue {
			t.Errorf("%s: wrong is %q, and overdue %v", name, wrong, owed)
		}
	}
}

// Column a is hidden at version 2, and another client has it again at 3. It is hidden once more at 6, of which the lab's
// slot has not heard when a client leaves that never had it.
func TestAClientThatIsAheadOfTheLabsSlotIsJudgedOnceThatHasCaughtUp(t *testing.T) {
	for version, misses := range map[uint64]int64{4: 1, 6: 0} {
		synctest.Test(t, func(t *testing.T) {
			c := &crowd{ctx: t.Context(), clock: measure.NewClock(), tally: measure.NewTally()}
			line := newTimeline(c.tally)
			go line.run(c.ctx, nil)
			deliver := func(version, altered uint64) {
				table := part.Table{Name: "t", Version: version, Synced: map[string]uint64{"a": altered}}
				line.call(c.ctx, func() { line.add([]part.Commit{{Version: version, Tables: []part.Table{table}}}) })
			}
			deliver(2, 2)
			deliver(4, 2)
			other := serve(t, []sent{{version: 3, row: "a=1"}})
			c.schemas.Store("other", served(nil, other.schema, other.position)[0].schema)
			u := &user{crowd: c, replica: *serve(t, []sent{{version: version, row: "=1"}})}
			u.terms = served(nil, u.replica.schema, u.replica.position)

			var leaving sync.WaitGroup
			leaving.Go(func() { line.audit(u, false) })
			synctest.Wait()
			deliver(6, 6)
			leaving.Wait()
			if got := c.tally.Total(always, measure.NeverArrived); got != misses {
				t.Errorf("a client at version %d has %d misses, want %d", version, got, misses)
			}
		})
	}
}

// The node reaches version 2 without the change of a, and sends that with version 3. Every digest agrees.
func TestARowThatWasStaleForOnePatchIsFound(t *testing.T) {
	type rows = map[string]string
	for violations, patches := range [][]rows{
		{{"a": "1", "b": "1"}, {"b": "2"}},
		{{"b": "1"}, {"a": "1", "b": "2"}},
	} {
		s, r, tally := newSource(t), new(replica), measure.NewTally()
		line := newTimeline(tally)
		line.add(commitsOf("", "a=1 b=1", "b=2"))
		_, _ = r.apply(s.patch(1, rows{"a": "0", "b": "0"}), s.node)
		for _, changed := range patches {
			p := s.patch(s.version+1, changed)
			changes, err := r.apply(p, s.node)
			if err != nil {
				t.Fatal(err)
			}
			line.sample(delivery{from: p.FromVersion, to: p.Version, changes: changes, continues: true})
		}
		if len(tally.Violations) != violations {
			t.Errorf("%v gave %v", patches, tally.Violations)
		}
	}
}
