package check

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/protocol"
)

const everyTypeSQL = `
CREATE TYPE "Mood" AS ENUM ('sad', 'ok');
CREATE DOMAIN feeling AS "Mood";
CREATE TABLE "It's" ("a""b" text, u uuid, m feeling, n numeric(12, 3), f4 float4, f8 float8, c char(4), b bytea,
	yes bool, d date, t time, at timestamp, tz timestamptz, j json, jb jsonb, words text[], grid int2[], big text,
	twice numeric GENERATED ALWAYS AS (n * 2) STORED, PRIMARY KEY (u, "a""b"));
ALTER TABLE "It's" ALTER big SET STORAGE EXTERNAL;
INSERT INTO "It's" VALUES (E'tab\t\\', md5('')::uuid, 'ok', 1.5, 0.1, '-0', 'ab', '', true, '0044-03-15 BC', '24:00',
	'1999-12-31 23:59:59.999999', '2026-01-31 12:00+05:30', '{"a" : 1}', '{"b": [1.50]}', '{"q\"", NULL, ""}',
	'{{1,-129},{128,4}}', repeat('wide', 5000));
INSERT INTO "It's" ("a""b", u, n, f8, d, tz, words)
	VALUES ('', md5('x')::uuid, 'NaN', 'NaN', 'infinity', '-infinity', '{}');
CREATE TABLE part (id int8 GENERATED ALWAYS AS IDENTITY PRIMARY KEY, v int) PARTITION BY HASH (id);
CREATE TABLE part0 PARTITION OF part FOR VALUES WITH (MODULUS 1, REMAINDER 0);
INSERT INTO part (v) VALUES (1), (2)`

func TestEveryTypeAndKindOfChangeIsReplayed(t *testing.T) {
	t.Parallel()
	f := newForger(t, pgtest.Database(t, ledgerSQL, everyTypeSQL), `{"It's": {"read": true}, "part": {"read": true}}`)
	f.connect(`{}`, protocol.Query{ID: 1, Query: []byte(`{"from": "It's", "order": [["m", "desc"], ["c", "asc"]]}`)},
		protocol.Query{ID: 2, Query: []byte(`{"from": "part"}`)})
	patch := states(protocol.Complete, 1, 2)
	for _, sql := range []string{
		`UPDATE part SET v = v + 1`,
		`UPDATE "It's" SET n = 7 WHERE yes`,
		`UPDATE "It's" SET "a""b" = 'moved' WHERE yes`,
		`TRUNCATE part; INSERT INTO part (v) VALUES (3)`,
		`DELETE FROM "It's" WHERE yes IS NULL`,
	} {
		f.commit(sql)
		f.patch(patch, f.rows("It's: true", "part: true"))
		patch.Queries = nil
	}
	commit := f.commit(`UPDATE "It's" SET big = 'short', "a""b" = 'again'`)
	f.patch(patch, f.rows("It's: true", "part: true"))
	if len(commit.Rows) != 2 || commit.Rows[0].Op != 'D' || commit.Rows[1].Op != 'I' {
		t.Errorf("a change of key gave %+v", commit.Rows)
	}
	if r := f.finish(); !r.Passed() || r.CheckedRows != 19 {
		t.Fatal(r)
	}
}

func TestAKeyWithPaddingNamesTheSameRowEverywhere(t *testing.T) {
	t.Parallel()
	const codes = `CREATE TABLE code (id char(5) PRIMARY KEY, v int); INSERT INTO code VALUES ('a', 1), ('a b', 2)`
	f := newForger(t, pgtest.Database(t, ledgerSQL, codes), `{"code": {"read": true}}`)
	f.connect(`{}`, protocol.Query{ID: 1, Query: []byte(`{"from": "code"}`)})
	f.commit(`UPDATE code SET v = v + 1`)
	f.patch(states(protocol.Complete, 1), f.rows("code: true"))
	if r := f.finish(); !r.Passed() || r.CheckedRows == 0 {
		t.Fatal(r)
	}
}

func TestOnlyACharWithALengthIsPadded(t *testing.T) {
	t.Parallel()
	url := pgtest.Database(t, `CREATE DOMAIN free AS bpchar; CREATE DOMAIN fixed AS char(3); CREATE DOMAIN fixeds AS char(3)[];
		CREATE DOMAIN again AS fixed;
		CREATE TABLE t (free1 bpchar PRIMARY KEY, free2 bpchar[], free3 free, free4 free[],
			padded1 char(3), padded2 char(3)[], padded3 fixed, padded4 fixed[], padded5 fixeds, padded6 again)`)
	tables, err := pgdata.LoadCatalog(t.Context(), pgtest.Connect(t, url))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range tables[0].Columns {
		if padded := c.Type.Padded || c.Type.Elem != nil && c.Type.Elem.Padded; padded != (c.Name[0] == 'p') {
			t.Errorf("%s is taken for padded: %v", c.Name, padded)
		}
	}
}

// These bytes were worked out by hand from protocol/README.md; the other tests only go there and back.
func TestCellsAreAsDocumented(t *testing.T) {
	for _, test := range []struct{ kind, literal, cell, text string }{
		{"int", `"-129"`, "\xff\x7f", "-129"},
		{"int", `128`, "\x00\x80", "128"},
		{"float", `"-Infinity"`, "\xff\xf0\x00\x00\x00\x00\x00\x00", "-Inf"},
		{"date", `"1999-12-31"`, "\xff", "1999-12-31"},
		{"time", `"00:00:00.0005"`, "\x01\xf4", "00:00:00.000500"},
		{"timestamp", `"2000-01-01T01:00:00.000002+01:00"`, "\x02", "2000-01-01 00:00:00.000002+00"},
		{"bytes", `"\\x00ff"`, "\x00\xff", `\x00ff`},
		{"array", `[7, null]`, "\x01\x02\x02\x02\x07\x00", `[1:2]={"7",NULL}`},
	} {
		kind := &pgdata.Type{Kind: test.kind, Elem: &pgdata.Type{Kind: "int"}}
		c := must(kind.Literal([]byte(test.literal)))
		if text := must(kind.Text(c)); string(c) != test.cell || text != test.text {
			t.Errorf("%s %s gives %x and %s", test.kind, test.literal, c, text)
		}
	}
}

func TestPrintedArraysAreTheirLiterals(t *testing.T) {
	texts := &pgdata.Type{Kind: "array", Elem: &pgdata.Type{Kind: "text"}}
	for printed, literal := range map[string]string{
		`{}`: `[]`, `{{a,NULL},{"NULL","\"\\"}}`: `[["a", null], ["NULL", "\"\\"]]`, `{""}`: `[""]`,
	} {
		if got, want := must(texts.Parse(printed)), must(texts.Literal([]byte(literal))); !bytes.Equal(got, want) {
			t.Errorf("%s gives %x, not %x", printed, got, want)
		}
	}
}

func FuzzCells(f *testing.F) {
	f.Add([]byte("\x01\x02\x02\x02\x07\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, kind := range pgdata.Kinds {
			_, _ = (&pgdata.Type{Kind: kind}).Text(data)
			_, _ = (&pgdata.Type{Kind: "array", Elem: &pgdata.Type{Kind: kind}}).Text(data)
		}
	})
}

func TestTheCaptureRidesOutRestartsButNotALostSlot(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	url := server.URL("postgres")
	pgtest.Exec(t, url, ledgerSQL, notesSQL)
	f := newForger(t, url, notesRules)
	f.connect(`{"sub": "ann"}`, oneNote)
	patch := states(protocol.Complete, 2)
	for i, stop := range []func(){server.Shutdown, server.Kill, server.Shutdown} {
		stop()
		if err := server.Restart(t.Context()); err != nil {
			t.Fatal(err)
		}
		f.conn = pgtest.Connect(t, url)
		commit := f.commit(fmt.Sprintf(`INSERT INTO "Note" VALUES (%d, 1);
			SELECT pg_logical_emit_message(true, '%s', 'hot')`, 300+i, capture.MarkPrefix))
		if len(commit.Rows) != 1 || !bytes.Equal(commit.Rows[0].Key, []byte{3, 1, byte(44 + i)}) ||
			commit.Marks[0] != "hot" {
			t.Fatalf("after restart %d: %+v", i, commit)
		}
		f.patch(patch, f.rows("Note: id = 5"))
	}

	pgtest.Exec(t, url, `DO $$ BEGIN LOOP BEGIN
		PERFORM pg_terminate_backend(active_pid) FROM pg_replication_slots;
		PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots;
		EXIT;
	EXCEPTION WHEN object_in_use THEN END; END LOOP; END $$`, `DELETE FROM "Note" WHERE id = 5`)
	f.patch(protocol.Patch{Version: f.version + 100}, nil)
	r := f.finish()
	if r.Passed() || r.ViolationCount != 0 || r.CheckedStates != 3 || r.StatesBeyondGap != 1 ||
		!strings.Contains(r.Gap, "slot") {
		t.Fatal(r)
	}
}
