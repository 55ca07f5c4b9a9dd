package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

var boxes = app{
	ddl: `
CREATE TABLE box (id int PRIMARY KEY, title text, meta jsonb, metas jsonb[], amounts numeric[], padded char(9000)[],
                  unsynced text);
CREATE TABLE other (id int PRIMARY KEY);
INSERT INTO box (id, title, meta) SELECT n, 'box', '{}' FROM generate_series(1, 50) n;
CREATE FUNCTION huge(n int) RETURNS text RETURN array_to_string(array_fill('1e131071'::text, ARRAY[n]), ',');`,
	config: `{"tables": {"box": {"columns": ["id", "title", "meta", "metas", "amounts", "padded"]}, "other": {}},
"rules": {"box": {"read": true, ` + allColumns + `, "write": true}, "other": {"read": true}}}`,
}

func repeated(item string, n int) json.RawMessage {
	return json.RawMessage("[" + strings.Repeat(item+",", n-1) + item + "]")
}

func TestAClientCannotWriteAValueThatExpands(t *testing.T) {
	t.Parallel()
	w := start(t, boxes, devcluster.Options{})
	u := w.connect(1, client.Options{})
	set := func(column string, value any) client.Op {
		return client.Update("box", client.Values{"id": 1, column: value})
	}
	u.refuse(protocol.BadWrite, "exponents", set("meta", repeated("1e131071", 9000)))
	u.refuse(protocol.BadWrite, "exponents", set("meta", repeated("0E-16000", 1)))
	u.refuse(protocol.BadWrite, "exponents", set("metas", repeated(`{"a\"": 1e+9000}`, 2)))
	u.refuse(protocol.BadWrite, "not a valid", set("amounts", repeated(`"1\u0065999"`, 50_000)))
	u.refuse(protocol.BadWrite, "16 MiB", set("padded", repeated(`""`, 2000)))
	var many, small []client.Op
	for range 100 {
		many, small = append(many, set("amounts", repeated("1e999", 1))), append(small, set("title", "short"))
	}
	u.refuse(protocol.BadWrite, "exponents", many...)
	u.save(set("meta", json.RawMessage(`[1e300, 1e-300, true, "1e131071"]`)), set("amounts", repeated("1", 50_000)),
		set("padded", repeated(`""`, 100)))
	u.refuse(protocol.BadWrite, "16 MiB", small...) // each would make every node handle the long row again
}

// peakMemory returns the most memory that a process has had, in MiB, or 0 where /proc does not say.
func peakMemory(p *devcluster.Process) int { return memory(p, "VmHWM") }

func memory(p *devcluster.Process, kind string) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	for _, kib := range find(string(status), kind+`:\s+(\d+)`) {
		n, _ := strconv.Atoi(kib)
		return n >> 10
	}
	return 0
}

// The backend stores a value that is too long to sync. All else must go on, and the column must come back by itself.
func TestAValueThatIsTooLongHidesOnlyItsColumnUntilItIsMended(t *testing.T) {
	t.Parallel()
	const (
		wholeRows = "SELECT id, title, meta, metas, amounts, padded FROM box ORDER BY id"
		mostMiB   = 400 // less than any of the values
	)
	for _, c := range []struct {
		name, column, value string
		firstCopy           bool
	}{
		{name: "in the stream", column: "meta", value: "('[' || huge(4000) || ']')::jsonb"},
		{name: "numerics in the stream", column: "amounts", value: "('{' || huge(9000) || '}')::numeric[]"},
		{name: "in a first copy", column: "meta", value: "('[' || huge(4000) || ']')::jsonb", firstCopy: true},
		{name: "that Postgres cannot send", column: "meta", value: "('[' || huge(9000) || ']')::jsonb"},
	} {
		t.Run(c.name, func(t *testing.T) { // in turn, since Postgres needs a gigabyte for each
			a, poison := boxes, fmt.Sprintf("UPDATE box SET title = 'long', %s = %s WHERE id = 30;", c.column, c.value)
			if c.firstCopy {
				a.ddl += poison
			}
			w := start(t, a, devcluster.Options{})
			node, epoch := w.Nodes[0], w.value("SELECT id FROM levada.epoch")
			u := w.connect(1, client.Options{})
			all, others := u.complete(`{"from": "box"}`, nil), u.complete(`{"from": "other"}`, nil)
			if !c.firstCopy {
				w.exec(poison)
			}
			w.untilStatus(node, "box."+c.column+" is hidden", "key (30)", "shorten the value")
			w.until("the log names the column", func() bool { return strings.Contains(node.Output(), "table=box column="+c.column) })

			w.exec("UPDATE box SET title = 'meanwhile', meta = '[1]' WHERE id IN (1, 40); INSERT INTO other VALUES (1)")
			u.agree(others, "SELECT * FROM other")
			u.agree(all, strings.Replace(wholeRows, c.column+", ", "", 1))
			if peak := peakMemory(node); peak > mostMiB {
				t.Errorf("the node took %d MiB", peak)
			}

			node.Kill() // a node that comes with an empty disk must copy around the row
			w.must(node.Wipe())
			w.restart(node)
			w.exec("UPDATE box SET " + c.column + " = NULL WHERE id = 30")
			u.agree(all, wholeRows)
			w.untilStatus(node, "All is well")
			if w.value("SELECT id FROM levada.epoch") != epoch {
				t.Error("a new epoch began")
			}
		})
	}
}

// No value of the row is too long, but together they are more than a node reads, or even than Postgres can send.
func TestARowThatIsTooLongIsNamedAndAwaited(t *testing.T) {
	t.Parallel()
	for _, width := range []int{30, 36} {
		t.Run(fmt.Sprint(width, " values of 30 MiB"), func(t *testing.T) { // in turn, since Postgres needs gigabytes
			var columns, poison []string
			for i := range width {
				columns = append(columns, fmt.Sprintf("c%d jsonb", i))
				poison = append(poison, fmt.Sprintf("c%d = ('[' || huge(240) || ']')::jsonb", i))
			}
			a := boxes.but(`"other": {}`, `"other": {}, "broad": {}`)
			a.ddl += "CREATE TABLE broad (id int PRIMARY KEY, " + strings.Join(columns, ", ") + "); INSERT INTO broad VALUES (1)"
			w := start(t, a, devcluster.Options{})
			node, u := w.Nodes[0], w.connect(1, client.Options{})
			others := u.complete(`{"from": "other"}`, nil)
			w.exec("UPDATE broad SET " + strings.Join(poison, ", ") + "; INSERT INTO other VALUES (1)")
			w.untilStatus(node, "copying broad", "shorten or delete that row")
			u.agree(others, "SELECT * FROM other ORDER BY id") // the other tables go on meanwhile
			w.exec("DELETE FROM broad; INSERT INTO other VALUES (2)")
			u.agree(others, "SELECT * FROM other ORDER BY id")
			t.Log(peakMemory(node))
			if peak := peakMemory(node); peak > 2048 || !strings.Contains(node.Output(), "shorten or delete that row") {
				t.Errorf("the node took %d MiB, and logged:\n%s", peak, node.Output())
			}
		})
	}
}

// Postgres leaves an update's unchanged long values out of the stream, so only a node can tell how long such a row is.
func TestARowThatIsTooLongOnlyWithItsUnchangedValuesIsNamedAndAwaited(t *testing.T) {
	t.Parallel()
	const fitting = 8
	for _, more := range []int{1, 4} {
		t.Run(fmt.Sprint(more, " too many in one commit"), func(t *testing.T) { // in turn, since each takes gigabytes
			ddl := "CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE broad (id int PRIMARY KEY); INSERT INTO broad VALUES (1), (2);"
			var updates []string
			for i := range fitting + more {
				ddl += fmt.Sprintf("ALTER TABLE broad ADD c%d text;", i)
				updates = append(updates, fmt.Sprintf("UPDATE broad SET c%d = repeat('x', 31 << 20) WHERE id = 1; INSERT INTO other VALUES (%[1]d);", i))
			}
			w := start(t, openTables(ddl, "other", "broad"), devcluster.Options{})
			node, u := w.Nodes[0], w.connect(1, client.Options{})
			others, short := u.complete(`{"from": "other"}`, nil), u.complete(`{"from": "broad", "where": ["id", "=", 2]}`, nil)
			for _, commit := range append(updates[:fitting:fitting], strings.Join(updates[fitting:], "")) {
				w.exec(commit + "UPDATE broad SET c0 = concat(c0, 'x') WHERE id = 2")
				u.agree(others, "SELECT * FROM other ORDER BY id")
			}
			w.untilStatus(node, "copying broad", "key (1)", "shorten or delete that row")
			w.exec("DELETE FROM broad WHERE id = 1")
			u.agree(short, "SELECT * FROM broad")
			t.Log(peakMemory(node))
			if !strings.Contains(node.Output(), "shorten or delete that row") {
				t.Errorf("the node logged:\n%s", node.Output())
			}
		})
	}
}

func TestALongValueInAnUnsyncedColumnChangesNothing(t *testing.T) {
	t.Parallel()
	w := start(t, boxes, devcluster.Options{})
	u := w.connect(1, client.Options{})
	all := u.complete(`{"from": "box", "where": ["id", "=", 1]}`, nil)
	w.exec(`ALTER TABLE box REPLICA IDENTITY FULL; UPDATE box SET unsynced = repeat('x', 40 << 20) WHERE id = 1;
		SELECT pg_logical_emit_message(true, 'of the app', repeat('x', 33 << 20));
		UPDATE box SET title = 'after' WHERE id = 1`)
	u.agree(all, "SELECT id, title, meta, metas, amounts, padded FROM box WHERE id = 1")
	if strings.Contains(w.Nodes[0].Output(), "filling") {
		t.Errorf("the table was filled again:\n%s", w.Nodes[0].Output())
	}
}

// The update is a few bytes for each row, but the rows take several ticks.
func TestASmallUpdateOfManyLargeRowsArrivesWhole(t *testing.T) {
	t.Parallel()
	w := start(t, openTables(`CREATE TABLE t (id int PRIMARY KEY, n int, body text);
		INSERT INTO t SELECT i, 0, repeat('x', 1 << 20) FROM generate_series(1, 80) i`, "t"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	changed := u.complete(`{"from": "t", "where": ["n", "in", [1, 33, 34, 35, 80]]}`, nil)
	w.exec("UPDATE t SET n = id")
	u.agree(changed, "SELECT * FROM t WHERE n IN (1, 33, 34, 35, 80) ORDER BY id")
}

func TestAStatusThatCannotLearnWhatBackfillsWaitForSaysSo(t *testing.T) {
	t.Parallel()
	w := start(t, boxes, devcluster.Options{})
	w.untilStatus(w.Nodes[0], "All is well")
	unlock := w.begin("LOCK levada.fill")
	w.untilStatus(w.Nodes[0], "did not say in time whether a backfill is stuck")
	unlock()
	w.untilStatus(w.Nodes[0], "All is well")
}
