package write

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const postDDL = `
CREATE TABLE post (id int8 PRIMARY KEY, author int8, state text DEFAULT 'draft', body text, score numeric(5,2),
                   meta json);
CREATE TABLE seat (id int8 PRIMARY KEY, person int8, role text)`

const seedPosts = `TRUNCATE post, seat; INSERT INTO seat VALUES (1, 1, 'admin');
INSERT INTO post VALUES (1, 1, 'draft', 'a', 1.50, '{"a": 1}'), (2, 1, 'live', 'b', 0, NULL), (3, 2, 'draft', 'c', 0, NULL)`

const (
	isAuthor = `["author", "=", {"auth": "sub"}]`
	ownDraft = `{"and": [` + isAuthor + `, ["state", "=", "draft"]]}`
	anAdmin  = `{"exists": {"from": "seat", "where": ["role", "=", "admin"]}}`
)

func postSchema(rules string) *row.Schema {
	post := table("post", 1, "id int8", "author int8", "state text", "body text", "score numeric", "meta json")
	s := row.NewSchema([]*row.Table{row.Ledger(), post, table("seat", 1, "id int8", "person int8", "role text")})
	s.Rules = json.RawMessage(rules)
	return s
}

// Each case gives the verb, the row, and "" if the write is saved, or else a part of the rejection's message.
// Person 1 writes, and every case starts from seedPosts.
var verbCases = map[string][][3]string{
	// Drafts are edited or sent for review, and only drafts are made or deleted.
	`{"post": {"read": true, "insert": {"after": ` + ownDraft + `, "columns": ["author", "body"]}, "delete": ` + ownDraft + `,
		"update": {"before": ` + ownDraft + `, "after": ["state", "in", ["draft", "review"]], "columns": ["state", "body"]}}}`: {
		{"update post", `{"id": 1, "state": "review"}`, ""},
		{"update post", `{"id": 1, "state": "live"}`, "does not allow"},
		{"update post", `{"id": 2, "state": "draft"}`, "does not allow"},
		{"update post", `{"id": 1, "score": 9}`, `"score" unless rules.post.update.columns`},
		{"update post", `{"id": 1, "meta": {"a": 2}}`, `"meta"`},
		{"update post", `{"id": 1, "body": "x", "author": null}`, `"author"`},
		{"update post", `{"id": 1, "body": "x", "author": 1, "score": 1.5, "meta": {"a":1}}`, ""},
		{"update post", `{"id": 1, "body": "x", "score": 9}, "same": ["score"]`, ""},
		{"update post", `{"id": 1, "body": "x", "score": 9, "author": 2}, "same": ["score"]`, `"author"`},
		{"update post", `{"id": 3, "score": 9}`, "does not allow"},
		{"insert post", `{"id": 4, "author": 1, "body": "x"}`, ""},
		{"insert post", `{"id": 4, "author": 2}`, "does not allow"},
		{"insert post", `{"id": 4, "author": 1, "score": 9}`, `"score" unless rules.post.insert.columns`},
		{"upsert post", `{"id": 1, "author": 1, "state": "review"}`, ""},
		{"upsert post", `{"id": 1, "author": 1, "state": "live"}`, "does not allow"},
		{"upsert post", `{"id": 1, "author": 2}`, `"author" unless rules.post.update.columns`},
		{"upsert post", `{"id": 4, "author": 1, "body": "x"}`, ""},
		{"upsert post", `{"id": 4, "author": 1, "state": "draft"}`, `"state" unless rules.post.insert.columns`},
		{"upsert post", `{"id": 4, "author": 1, "score": 9}`, "does not allow"},
		{"delete post", `{"id": 1}`, ""},
		{"delete post", `{"id": 2}`, "does not allow"},
	},
	// A verb's own rule replaces the short form, and a verb with neither is denied.
	`{"post": {"read": true, ` + allColumns + `, "write": ` + isAuthor + `, "delete": false}, "seat": {"insert": {"after": true, "columns": "all"}}}`: {
		{"update post", `{"id": 1, "state": "live"}`, ""},
		{"delete post", `{"id": 1}`, "no write rule of post"},
		{"upsert seat", `{"id": 2, "person": 5}`, ""},
		{"upsert seat", `{"id": 1, "person": 5}`, "does not allow"},
		{"update seat", `{"id": 1, "person": 5}`, "no write rule of seat"},
	},
	// A user who cannot read a row cannot test a guess by writing it back.
	`{"post": {"update": {"before": true, "columns": ["body"]}}}`: {
		{"update post", `{"id": 1, "body": "x"}`, ""},
		{"update post", `{"id": 1, "author": 1}`, `"author"`},
		{"update post", `{"id": 1, "author": 2}`, `"author"`},
		{"update post", `{"id": 1, "author": 2}, "same": ["author"]`, `"author"`},
		{"upsert post", `{"id": 4, "body": "x"}`, "does not allow"},
	},
	// The last admin cannot step down, whichever verb is used, although anybody may insert.
	`{"seat": {"read": true, "insert": {"after": true, "columns": ["role"]},
		"update": {"before": true, "after": ` + anAdmin + `, "columns": ["role", "person"]}}}`: {
		{"update seat", `{"id": 1, "role": "guest"}`, "does not allow"},
		{"upsert seat", `{"id": 1, "role": "guest"}`, "does not allow"},
		{"upsert seat", `{"id": 1, "person": 5}`, ""},
		{"upsert seat", `{"id": 1}`, ""},
		{"upsert seat", `{"id": 2, "role": "guest"}`, ""},
	},
}

func TestEachVerbHasItsOwnRuleAndColumns(t *testing.T) {
	f := newFixture(t, postDDL)
	w, id := f.node(Config{}), uint64(0)
	const contents = "SELECT (SELECT array_agg(p ORDER BY id) FROM post p)::text || (SELECT array_agg(s) FROM seat s)::text"
	for rules, cases := range verbCases {
		schema := postSchema(rules)
		for _, c := range cases {
			f.exec(seedPosts)
			before := f.value(contents)
			verb, table, _ := strings.Cut(c[0], " ")
			id++
			p := pending{
				write:  ops(id, `{"`+verb+`": "`+table+`", "row": `+c[1]+`}`),
				claims: personOne, schema: func() *row.Schema { return schema },
			}
			if refusal := w.settle(f.Context(), ticket{Client: "c", Issued: time.Now(), ID: id, Settled: id - 1}, p); refusal != nil {
				t.Fatal(refusal)
			}
			switch got := f.rejections("c"); {
			case c[2] == "" && (len(got) > 0 || f.value(contents) == before && c[1] != `{"id": 1}`):
				t.Errorf("%s %s was not saved: %v", c[0], c[1], got)
			case c[2] != "" && (len(got) == 0 || got[0].Code != protocol.Forbidden || !strings.Contains(got[0].Message, c[2])):
				t.Errorf("%s %s: got %v, want %q", c[0], c[1], got, c[2])
			case c[2] != "" && f.value(contents) != before:
				t.Errorf("%s %s was rejected, but changed a row", c[0], c[1])
			}
		}
	}
}

// The rule names a column that was renamed, so a delete could reset it under its new name until the rule is mended.
func TestWritesWaitWhileARuleThatReadsTheirTableIsBroken(t *testing.T) {
	const broken = `{"post": {"read": {"exists": {"from": "seat", "where": ["rank", "=", "admin"]}}}, "seat": `
	promote := ops(1, `{"update": "seat", "row": {"id": 1, "role": "admin"}}`).Ops
	for rules, waits := range map[string]bool{
		`{"write": true, "insert": {"columns": ["person"]}, "update": false}}`: true,
		`{"update": {"before": true, "columns": ["person", "dropped"]}}}`:      false,
	} {
		p, _ := new(Writer).policyFor(postSchema(broken + rules))
		if err := p.Awaits(promote); errors.Is(err, row.ErrMigrating) != waits {
			t.Errorf("under %s: %v", rules, err)
		}
	}
}

func TestWritesWaitWhileTheirTablesReadRuleIsBroken(t *testing.T) {
	p, _ := new(Writer).policyFor(postSchema(`{"seat": {"read": ["renamed", "=", 1], "update": {"before": true, "columns": ["person"]}}}`))
	if err := p.Awaits(ops(1, `{"update": "seat", "row": {"id": 1, "person": 2, "role": "as it was"}}`).Ops); !errors.Is(err, row.ErrMigrating) {
		t.Errorf("got %v", err)
	}
}

// An older release stored such rules. Until others are applied, they neither allow a write nor reject it.
func TestWritesWaitUnderAStoredRuleWithNoColumns(t *testing.T) {
	p, _ := new(Writer).policyFor(postSchema(`{"seat": {"write": true}}`))
	if err := p.Awaits(ops(1, `{"update": "seat", "row": {"id": 1, "role": "admin"}}`).Ops); !errors.Is(err, row.ErrMigrating) {
		t.Errorf("got %v", err)
	}
}
