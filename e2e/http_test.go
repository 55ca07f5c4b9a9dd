package e2e

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/jackc/pgx/v5"
	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// tracker is the app of docs/http.md, with a table of every kind of value. Only user 1 sees project 7.
var tracker = app{
	ddl: `
CREATE TABLE issue (id bigserial PRIMARY KEY, project_id int8 NOT NULL, title text NOT NULL CHECK (title <> 'bad'),
  status int4 NOT NULL DEFAULT 0, priority int4 NOT NULL DEFAULT 0, updated_at timestamptz NOT NULL DEFAULT now());
INSERT INTO issue (project_id, title, status, updated_at)
VALUES (7, 'Fix the login', 1, '2026-01-31 09:30:00.25Z'), (7, 'Write the manual', 3, '2026-01-30Z');
CREATE TABLE sample (id int8 PRIMARY KEY, issue_id int8, amount numeric, ratio float8, done bool, at timestamptz, day date,
  data bytea, doc json, ids int8[], words text);`,
	config: `{"tables": {"issue": {}, "sample": {}},
"rules": {
  "issue": {"read": ` + mayUseProject + `, ` + allColumns + `, "write": ` + mayUseProject + `},
  "sample": {"read": true, ` + allColumns + `, "write": true}},
"queries": {
  "issues": {"from": "issue", "where": {"and": [["project_id", "=", {"param": "project"}],
      {"optional": ["status", "in", {"param": "statuses", "max": 4}]}, {"optional": ["title", "search", {"param": "search"}]},
      {"optional": ["priority", ">", 0]}]},
    "orders": [[["updated_at", "desc"]], [["priority", "desc"]]], "limit": 50, "paged": true},
  "counts": {"from": "issue", "aggregate": ["count"], "group": ["status"]},
  "most": {"from": "issue", "aggregate": ["max", "id"], "group": ["id"], "top": {"order": [["max", "desc"]], "limit": 3}},
  "unsampled": {"from": "issue", "where": {"not": {"exists": {"from": "sample", "on": {"issue_id": "id"}}}}, "limit": 5},
  "samples": {"from": "sample", "related": {"issue": {"from": "issue", "on": {"id": "issue_id"}, "select": ["title"]}},
    "where": {"and": [{"optional": ["done", "=", {"param": "done"}]}, {"optional": ["at", "=", {"param": "at"}]},
      {"optional": ["words", "is", {"param": "words"}]}, {"optional": ["ids", "contains", {"param": "ids"}]}]}}}}`,
}

const mayUseProject = `{"or": [["project_id", "!=", 7], [{"auth": "sub"}, "=", 1]]}`

// startTracker has a backend whose one mutator closes an issue, and raises its priority each time.
func startTracker(t *testing.T, options devcluster.Options) (w *world) {
	t.Parallel()
	backend := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var request struct {
			Ticket string
			Args   struct{ ID int }
		}
		err := errors.Join(json.NewDecoder(r.Body).Decode(&request), pgx.BeginFunc(r.Context(), w.db, func(tx pgx.Tx) error {
			var claimed bool
			if err := tx.QueryRow(r.Context(), "SELECT levada.claim($1)", request.Ticket).Scan(&claimed); !claimed {
				return err
			}
			_, err := tx.Exec(r.Context(), `WITH closed AS (UPDATE issue SET status = 9, priority = priority + 1 WHERE id = $2)
				SELECT levada.report($1, '{"value": "closed"}')`, request.Ticket, request.Args.ID)
			return err
		}))
		if err != nil {
			http.Error(out, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprint(out, `{"outcome": "done"}`)
	}))
	t.Cleanup(backend.Close)
	w = start(t, tracker.with("mutators", fmt.Sprintf(`{"url": %q, "secret": "s"}`, backend.URL)), options)
	return w
}

// caller makes plain requests to one node.
type caller struct {
	*world
	node, token string
}

func (w *world) caller(person, node int) caller {
	return caller{w, "http://" + w.Nodes[node].Addr, sign(person, time.Hour, nil)}
}

type reply struct {
	status int
	text   string

	Rows           []map[string]json.RawMessage
	Position, Next string
	Error          struct{ Code, Message string }
}

// open takes headers as names and values in turn.
func (c caller) open(method, path, body string, headers ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(c.ctx(), method, c.node+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	} else if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	return http.DefaultClient.Do(request)
}

// do returns the status 0 if there is no answer.
func (c caller) do(method, path, body string, headers ...string) (r reply) {
	response, err := c.open(method, path, body, headers...)
	if err != nil {
		return reply{text: err.Error()}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if r.text = strings.TrimSpace(string(text)); err == nil && json.Unmarshal(text, &r) == nil {
		r.status = response.StatusCode
	}
	return r
}

func (c caller) get(path string) reply { return c.do("GET", path, "") }

func (c caller) post(path, key, body string) reply {
	return c.do("POST", path, body, "Idempotency-Key", key)
}

func (c caller) want(r reply, status int, says string) reply {
	c.Helper()
	if r.status != status || !strings.Contains(r.text, says) {
		c.Errorf("got %d %s, want %d with %s", r.status, r.text, status, says)
	}
	return r
}

func (r reply) column(name string) string {
	var values []string
	for _, row := range r.Rows {
		values = append(values, strings.Trim(string(row[name]), `"`))
	}
	return strings.Join(values, " ")
}

// follow returns a function that gives the next event, whose status is 0 at the end of the stream.
func (c caller) follow(path string, headers ...string) func() reply {
	response, err := c.open("GET", path, "", append(headers, "Accept", "text/event-stream")...)
	c.must(err)
	c.Cleanup(func() { response.Body.Close() })
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, 16<<20)
	return func() (r reply) {
		for lines.Scan() {
			if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
				c.must(json.Unmarshal([]byte(data), &r))
				r.status, r.text = response.StatusCode, data
				break
			}
		}
		return r
	}
}

func insertIssue(project int, title string) string {
	return fmt.Sprintf(`{"ops": [{"insert": "issue", "row": {"project_id": %d, "title": %q}}]}`, project, title)
}

func TestTheExamplesOfTheHTTPManualWork(t *testing.T) {
	w := startTracker(t, devcluster.Options{})
	c := w.caller(1, 0)
	s := w.shell("NODE="+c.node, "TOKEN="+c.token)
	examples := regexp.MustCompile("(?s)```sh\n(curl .*?)\n```\n\n(?:```json\n(.*?)\n)?").FindAllStringSubmatch(w.file("docs/http.md"), -1)
	if len(examples) != 4 {
		t.Fatalf("the page has %d examples", len(examples))
	}
	for _, example := range examples {
		if example[2] == "" {
			follower := s.command(example[1])
			events, err := follower.StdoutPipe()
			w.must(errors.Join(err, follower.Start()))
			if line, _ := bufio.NewReader(events).ReadString('}'); !strings.Contains(line, `data: {"rows":[{"id":"1"`) {
				t.Errorf("a stream began with %q", line)
			}
			_, _ = follower.Process.Kill(), follower.Wait()
			continue
		}
		want := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(example[2]), "…", `[^"]+`) + "\n$")
		for range 2 {
			if got := s.run(example[1]).text; !want.MatchString(got) {
				t.Errorf("%s\ngave %s", example[1], got)
			}
		}
	}
	c.want(c.get("/query/issues"), 400, w.example("docs/http.md", "bad_request")[0])
	w.expect("SELECT string_agg(concat(id, ':', priority), ' ' ORDER BY id) FROM issue", "1:1 2:0 3:0")
}

func TestPlainReadsFollowTheRulesAndTheDeclarations(t *testing.T) {
	w := startTracker(t, devcluster.Options{})
	w.exec(`INSERT INTO issue (project_id, title, priority) SELECT 8, 'issue ' || n, n % 3 FROM generate_series(1, 120) n;
		INSERT INTO sample (id, issue_id) VALUES (1, 1), (2, 4)`)
	c, other := w.caller(1, 0), w.caller(2, 0)
	c.want(c.get("/query/counts?_position=now"), 200, `[{"status":0,"count":"120"},{"status":1,"count":"1"},{"status":3,"count":"1"}]`)
	other.want(other.get("/query/counts"), 200, `[{"status":0,"count":"120"}]`)
	other.want(other.get("/query/issues?project=7"), 200, `"rows":[]`)
	for path, want := range map[string]string{
		"issues?project=7": "1 2", "issues?project=7&statuses=3": "2", "issues?project=7&search=LOGIN": "1",
		"issues?project=7&_filter=3": "", "issues?project=8&_order=1&_limit=2": "4 7", "unsampled": "2 3 5 6 7", "most?_limit=1": "122",
	} {
		if got := c.want(c.get("/query/"+path), 200, "").column("id"); got != want {
			t.Errorf("%s has %s, want %s", path, got, want)
		}
	}
	var pages []string
	for r := (reply{}); len(pages) == 0 || r.Next != ""; pages = append(pages, r.column("id")) {
		r = c.want(c.get("/query/issues?project=8&_order=1&_after="+r.Next), 200, "")
	}
	w.expect("SELECT string_agg(id::text, ' ' ORDER BY priority DESC, id) FROM issue WHERE project_id = 8", strings.Join(pages, " "))
	if records := w.value("SELECT count(*) FROM levada.ledger"); records != "1" {
		t.Errorf("the ledger has %s rows, want one for the barrier", records)
	}
}

func TestAPlainRequestThatIsWrongIsToldWhy(t *testing.T) {
	w := startTracker(t, devcluster.Options{})
	c := w.caller(2, 0)
	for path, says := range map[string]string{
		"issues?project=x": "not a valid int8", "issues?project=7&projekt=7": "but only project, search, statuses",
		"issues?project=7&project=8": "only once", "issues?project=7&_limit=51": "at most 50", "issues?project=7&_order=2": "from 0 to 1",
		"issues?project=7&_after=x": "page before", "issues?project=7&_position=x": "not the position", "counts?a=%zz": "encode each value",
		"counts?_live=perhaps": "true or false", "samples?words=%ff": "not UTF-8",
		"issues?project=7" + strings.Repeat("&statuses=1", 5): "at most 4",
	} {
		c.want(c.get("/query/"+path), 400, says)
	}
	c.want(c.get("/query/nothing"), 404, "no query is declared")
	c.want(c.get("/write"), 405, "use POST")
	for token, code := range map[string]string{"": "unauthorized", "x": "unauthorized", sign(1, -time.Hour, nil): "token_expired"} {
		stranger := caller{w, c.node, token}
		c.want(stranger.get("/query/nothing"), 401, code)
		c.want(stranger.post("/write", "k", insertIssue(8, "a")), 401, code)
	}
	for i, x := range []struct {
		body   string
		status int
		says   string
	}{
		{insertIssue(7, "a"), 403, "forbidden"}, {insertIssue(8, "bad"), 409, "constraint"},
		{`{"ops": [{"update": "sample", "row": {"id": 5, "done": true}}]}`, 404, "not_found"},
		{`{"ops": [{"insert": "issue", "row": {"project_id": 8, "tilte": ""}}]}`, 400, "tilte"},
		{"", 400, "must be like"}, {"[]", 400, "must be like"}, {`{"op": []}`, 400, "unknown field"}, {"ops=1", 400, "not JSON"},
		{insertIssue(8, strings.Repeat("x", protocol.MaxWriteBytes)), 413, "2 MiB"},
		{insertIssue(8, strings.Repeat("x", protocol.MaxWriteBytes-90)), 413, "2 MiB"},
		{"\uFEFF" + insertIssue(8, "'; --") + "\r\n", 200, `"table":"issue"`},
	} {
		c.want(c.post("/write", fmt.Sprint(i), x.body), x.status, x.says)
	}
	c.want(c.post("/write", "", insertIssue(8, "a")), 400, "Idempotency-Key")
}

func TestValuesGoThroughHTTPExactlyAndAsOpenAPIDescribesThem(t *testing.T) {
	w := startTracker(t, devcluster.Options{})
	c := w.caller(1, 0)
	const values = `"id":"9223372036854775807","issue_id":"1","amount":"12345678901234567890.10","ratio":"NaN","done":true,` +
		`"at":"2026-01-31T09:30:00.000001Z","day":"infinity","data":"\\x00ff","doc":%s,"ids":["-9007199254740993",null],"words":"a\nb"`
	row := fmt.Sprintf(values, `{"$json": "{\"n\":\r\n1.50}"}`)
	c.want(c.post("/write", "k", `{"ops": [{"insert": "sample", "row": {`+row+`}}, {"insert": "sample", "row": {"id": 1}}]}`), 200, "")
	want := fmt.Sprintf(`{`+values+`,"issue":[{"id":"1","title":"Fix the login"}]}`, `{"n":  1.50}`)
	for _, params := range []string{"done=true", "at=2026-01-31T10:30:00.000001+01:00", "ids=-9007199254740993", "words=a%0Ab"} {
		c.want(c.get("/query/samples?"+params), 200, `{"rows":[`+want+`]`)
	}
	c.want(c.follow("/query/samples")(), 200, want)
	c.want(c.do("POST", "/query/samples", `{"words": null}`), 200, `{"rows":[{"id":"1",`)

	file := filepath.Join(t.TempDir(), "openapi.json")
	w.levada("generate", "--upstream", w.Upstream, "--openapi", file).want(0)
	w.levada("generate", "--upstream", w.Upstream, "--openapi", file, "--check").want(0)
	api, err := openapi3.NewLoader().LoadFromFile(file)
	w.must(err)
	w.must(api.Validate(w.ctx()))
	for path, r := range map[string]reply{
		"/query/samples": c.get("/query/samples"), "/query/counts": c.get("/query/counts"), "/query/unsampled": c.get("/query/unsampled?x"),
		"/query/issues": c.get("/query/issues?project=7&_limit=1"),
		"/write":        c.post("/write", "w", insertIssue(7, "a")), "/mutate/{name}": c.post("/mutate/close", "m", `{"id": 1}`),
	} {
		for _, operation := range api.Paths.Value(path).Operations() {
			response := operation.Responses.Default()
			if r.status == 200 {
				response = operation.Responses.Status(200)
			}
			var answer any
			w.must(json.Unmarshal([]byte(r.text), &answer))
			if err := w.asJSONSchema(response.Value.Content.Get("application/json").Schema.Value).Validate(answer); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
	if p := api.Paths.Value("/query/issues").Get.Parameters; !p.GetByInAndName("query", "project").Required ||
		!p.GetByInAndName("query", "statuses").Schema.Value.Items.Value.Type.Is("integer") {
		t.Error("the params of issues are described wrongly")
	}
}

// asJSONSchema reads "nullable" as OpenAPI 3.0.3 defines it: it adds null to the "type" beside it.
func (w *world) asJSONSchema(described *openapi3.Schema) *jsonschema.Schema {
	text, err := json.Marshal(described)
	w.must(err)
	tree, err := jsonschema.UnmarshalJSON(bytes.NewReader(text))
	w.must(err)
	var convert func(tree any)
	convert = func(tree any) {
		parts, _ := tree.([]any)
		fields, _ := tree.(map[string]any)
		if fields["nullable"] == true {
			fields["type"] = []any{fields["type"], "null"} // which does not compile if there is none
		}
		for _, part := range slices.AppendSeq(parts, maps.Values(fields)) {
			convert(part)
		}
	}
	convert(tree)
	compiler := jsonschema.NewCompiler()
	w.must(compiler.AddResource("answer.json", tree))
	schema, err := compiler.Compile("answer.json")
	w.must(err)
	return schema
}

func TestAWriteWithAKeyRunsOnceWhereverAndHoweverOftenItIsSent(t *testing.T) {
	w := startTracker(t, devcluster.Options{Nodes: 3, LogServers: 1, Tailers: 1})
	const keys = 30
	var calls sync.WaitGroup
	var mu sync.Mutex
	outcomes := map[int]map[string]bool{}
	for key := range keys {
		outcomes[key] = map[string]bool{}
	}
	for key := range keys {
		for first := range w.Nodes {
			calls.Go(func() {
				path, body := "/write", insertIssue(8, []string{fmt.Sprint("key ", key), "bad"}[key%3%2])
				if key%3 == 2 {
					path, body = "/mutate/close", `{"id": 2}`
				}
				var r reply
				for try := first; (r.status == 0 || r.status > 500) && t.Context().Err() == nil && try < 1000; try++ {
					r = w.caller(1, try%3).post(path, fmt.Sprint(key), body)
				}
				mu.Lock()
				defer mu.Unlock()
				outcomes[key][fmt.Sprint(r.status, strings.Replace(r.text, r.Position, "", 1))] = true
			})
		}
		if key == keys/2 {
			w.until("the first node is writing", func() bool { return w.stat("write_round_trips", w.Nodes[0]) > 5 })
			w.Nodes[0].Kill()
		}
	}
	calls.Wait()
	for key, all := range outcomes {
		for outcome := range all {
			if len(all) != 1 || !strings.HasPrefix(outcome, []string{"200", "409", "200"}[key%3]) {
				t.Errorf("the key %d got %v", key, all)
			}
		}
	}
	w.expect("SELECT concat_ws(' ', count(*), count(DISTINCT title), sum(priority)) FROM issue", "12 12 10")

	c := w.caller(1, 1)
	c.want(c.post("/write", "0", `{"ops":[{"row": {"title": "key 0", "project_id": 8}, "insert": "issue"}]}`), 200, `"ids"`)
	c.want(c.post("/write", "0", insertIssue(8, "another")), 422, "key_reused")
	c.want(c.post("/mutate/open", `"2"`, `{"id": 2}`), 422, "key_reused")
	c.want(w.caller(2, 1).post("/write", "0", insertIssue(8, "key 0")), 200, "")
	w.expect("SELECT count(*) FROM issue", "13")
}

func TestOneUsersPlainWritesShareARowOfTheLedgerButNotTheirClaims(t *testing.T) {
	t.Parallel()
	const isEditor = `[{"auth": "role"}, "=", "editor"]`
	w := start(t, app{forum.ddl, strings.ReplaceAll(forum.config, `"write": true`, `"write": `+isEditor)}, devcluster.Options{})
	for i := range 20 {
		c := w.caller(1, 0)
		c.token = sign(1, time.Hour, map[string]json.RawMessage{"role": []byte([]string{`"editor"`, `"guest"`}[i%2])})
		c.want(c.do("POST", "/write", `{"ops": [{"insert": "thread"}]}`), []int{200, 403}[i%2], "")
		if i == 10 {
			w.until("the idle connection has closed", func() bool { return w.stat("sockets") == 0 })
		}
	}
	w.expect("SELECT concat_ws(' ', count(*), sum(last)) FROM levada.ledger", "1 20")
}

func TestAPlainWriteOutlastsItsCallerAndAnswersWithItsRowsOwnID(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE note (org int4 DEFAULT 7000, id serial, PRIMARY KEY (org, id));
CREATE TABLE memo (org int4 DEFAULT 7, id int4 DEFAULT 8, PRIMARY KEY (org, id))`,
		config: `{"tables": {"note": {}, "memo": {}}, "queries": {"notes": {"from": "note"}}, "rules": {
			"note": {"read": true, "write": true, ` + allColumns + `}, "memo": {"read": true, "write": true, ` + allColumns + `}}}`,
	}, devcluster.Options{})
	c := w.caller(1, 0)
	if r := c.want(c.post("/write", "memo", `{"ops": [{"insert": "memo"}]}`), 200, ""); strings.Contains(r.text, "ids") {
		t.Errorf("it has guessed which column is the id: %s", r.text)
	}
	for id := 1; id <= 3; id++ {
		lock, err := w.db.Begin(w.ctx())
		w.must(err)
		_, err = lock.Exec(w.ctx(), "LOCK note IN SHARE MODE")
		w.must(err)
		const body = `{"ops": [{"insert": "note"}]}`
		conn, err := net.Dial("tcp", w.Nodes[0].Addr)
		w.must(err)
		fmt.Fprintf(conn, "POST /write HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %d\r\nContent-Length: %d\r\n\r\n%s",
			c.token, id, len(body), body)
		w.until("the write waits for the lock", func() (waits bool) {
			w.must(lock.QueryRow(w.ctx(), "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'note'::regclass AND NOT granted").Scan(&waits))
			return waits
		})
		w.must(errors.Join(conn.Close(), lock.Rollback(w.ctx())))
		c.want(c.post("/write", fmt.Sprint(id), body), 200, fmt.Sprintf(`"id":"%d"`, id)) // the lock comes before the sequence
	}
	w.expect("SELECT string_agg(right(client, 5), ' ') FROM levada.ledger", protocol.RequestsSuffix)
}

func TestAPlainReadWaitsForAWriteThatItsNodeHasYetToHearOf(t *testing.T) {
	w := startTracker(t, devcluster.Options{Nodes: 2, LogServers: 1, Tailers: 1})
	writer, reader := w.caller(1, 0), w.caller(1, 1)
	next := writer.follow("/query/issues?project=9")
	writer.want(next(), 200, `"rows":[]`)
	for i := range 20 {
		title := fmt.Sprint("round ", i)
		w.Nodes[1].Pause()
		saved := writer.want(writer.post("/write", title, insertIssue(9, title)), 200, "")
		event := writer.want(next(), 200, title)
		w.Nodes[1].Resume()
		if i%2 == 0 {
			reader.want(reader.get("/query/issues?project=9&_position="+url.QueryEscape(saved.Position)), 200, title)
		} else {
			reader.want(reader.follow("/query/issues?project=9", "Last-Event-ID", event.Position)(), 200, title)
		}
	}
}

func TestAFollowedQueryOutlastsAMigrationAndEndsWithItsToken(t *testing.T) {
	w := startTracker(t, devcluster.Options{})
	c := w.caller(1, 0)
	next := c.follow("/query/issues?project=7")
	c.want(next(), 200, "Fix the login")
	w.exec("ALTER TABLE issue ALTER priority TYPE int8")
	w.exec("UPDATE issue SET project_id = 8 WHERE id = 1")
	for r := next(); r.column("id") != "2" || !strings.Contains(r.text, `"priority":"0"`); r = next() {
		if r.Error.Code != "" || r.status == 0 {
			t.Fatalf("the stream ended: %s", r.text)
		}
	}
	w.until("the token has been taken in time", func() bool {
		c.token = sign(1, 2*time.Second, nil)
		next = c.follow("/query/issues?project=7")
		return next().status == 200
	})
	c.want(next(), 200, "token_expired")
	if r := next(); r.status != 0 {
		t.Errorf("after the error came %s", r.text)
	}
}

func TestAKeyIsLostWithItsWriteAndAPositionGuardsAgainstALostID(t *testing.T) {
	t.Parallel()
	retitle := `{"ops": [{"update": "book", "row": {"id": 2, "title": "edited"}}]}`
	add := func(title string) string { return `{"ops": [{"insert": "book", "row": {"title": "` + title + `"}}]}` }
	for name, only := range map[string]string{"whole": "", "partial": "-n public"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, run := startLibrary(t)
			c := w.caller(1, 0)
			c.want(c.post("/write", "kept", add("kept")), 200, `"id":"1"`)
			run(`pg_dump -Fc -f dump "$APP" ` + only)
			lost := c.want(c.post("/write", "lost", add("lost")), 200, `"id":"2"`)
			w.pause()
			run(inPlace)
			w.exec("INSERT INTO book (title) VALUES ('new')")
			w.resume(wordOn(only)...)
			settle := func(path, key, body string) (r reply) {
				w.until("the write is settled", func() bool { r = c.post(path, key, body); return r.status < 500 })
				return r
			}
			c.want(settle("/write?_position="+lost.Position, "edit", retitle), 409, `"held"`)
			if only == "" {
				c.want(settle("/write", "kept", add("kept")), 200, `"id":"1"`)
				c.want(settle("/write", "lost", add("lost")), 200, "")
				w.expect(titlesSQL, "kept lost new")
			} else {
				c.want(settle("/write", "kept", add("kept")), 409, `"restored"`)
				c.want(settle("/write", "lost", add("lost")), 409, `"restored"`)
				w.expect(titlesSQL, "kept new")
			}
		})
	}
}

func TestAUsersPlainRequestsCountAsItsSockets(t *testing.T) {
	t.Parallel()
	w := start(t, tracker.with("limits", `{"sockets_per_user": 3}`), devcluster.Options{})
	c := w.caller(1, 0)
	w.connect(1, client.Options{}).complete(`{"from": "issue", "aggregate": ["count"], "group": ["status"]}`, nil)
	for range 2 {
		c.want(c.follow("/query/counts")(), 200, "count")
	}
	c.want(c.get("/query/counts"), 503, "as many sockets")
	c.want(w.caller(2, 0).get("/query/counts"), 200, "")
}

func TestWatchAndExplainTakeADeclaredName(t *testing.T) {
	w := startTracker(t, devcluster.Options{})
	w.levada("watch", "--addrs", w.Nodes[0].Addr, "--once", "issues", "project=7", "statuses=[3]").want(0, "Write the manual", "rows: 1 ")
	w.levada("watch", "--addrs", w.Nodes[0].Addr, "--once", "issues").want(1, `give the param "project"`)
	w.levada("explain", "--admin", w.Nodes[0].Admin, "--admin-token", w.Secret, "issues", "project=7").want(0, "issue")
}
