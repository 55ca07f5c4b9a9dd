package check

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const ledgerSQL = `CREATE SCHEMA levada; CREATE TABLE levada.ledger (client text PRIMARY KEY, last bigint NOT NULL,
	rejected jsonb NOT NULL DEFAULT '[]', touched timestamptz NOT NULL DEFAULT now())`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// forger plays both a node and its client, to make histories that are right or wrong in chosen ways. Which rows a
// replica holds is spelled out by each test, so no code under test decides it.
type forger struct {
	t        *testing.T
	url      string
	conn     *pgx.Conn
	config   Config
	capture  *capture.Capture
	commits  chan capture.Commit
	recorder *history.Recorder
	schema   replica.Schema
	now      time.Time

	version  uint64
	position protocol.Position
	held     map[string]*replica.Row
	last     uint64
	code     protocol.Code  // of its rejections
	marked   capture.Commit // that followed the last migration
}

func newForger(t *testing.T, url, rules string) *forger {
	f := &forger{t: t, url: url, conn: pgtest.Connect(t, url), commits: make(chan capture.Commit, 100), now: time.Now(),
		code:   protocol.Forbidden,
		config: Config{Capture: t.TempDir(), Histories: t.TempDir(), Replay: url, Rules: []byte(rules), Workers: 2}}
	f.capture = must(capture.Start(t.Context(), capture.Config{Upstream: url, Dir: f.config.Capture, KeepBase: true,
		OnCommit: func(c capture.Commit) { f.commits <- c }}))
	f.recorder = must(history.NewRecorder(f.config.Histories, "ann", func() time.Time { return f.now }))
	return f
}

func (f *forger) commit(sql string) capture.Commit {
	f.t.Helper()
	pgtest.Exec(f.t, f.url, sql)
	select {
	case commit := <-f.commits:
		f.version = commit.End
		return commit
	case <-time.After(time.Minute):
		f.t.Fatal("the capture did not see", sql)
		return capture.Commit{}
	}
}

func (f *forger) send(m protocol.Message) { f.recorder.Sent(1, must(protocol.Marshal(m))) }

func token(claims string) string {
	return "e30." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".c2ln"
}

func (f *forger) describe(all pgdata.Catalog, revision uint64) json.RawMessage {
	var tables []any
	for _, t := range all {
		if !t.Own {
			tables = append(tables, map[string]any{
				"id": t.Index + 1, "revision": revision, "name": t.Name, "key": t.Key, "columns": t.Columns})
		}
	}
	described := must(json.Marshal(map[string]any{"tables": tables}))
	f.schema = must(replica.ParseSchema(described, all))
	return described
}

func (f *forger) connect(claims string, queries ...protocol.Query) {
	f.send(&protocol.Hello{Token: token(claims), Queries: queries, Parts: true})
	described := f.describe(f.capture.Manifest.Catalog, 0)
	welcome := &protocol.Welcome{Client: "g", Epoch: "e", SchemaID: "s", Schema: described,
		BeatMS: 3000, GraceMS: 30_000}
	f.recorder.Received(1, false, must(protocol.Marshal(welcome)))
}

// rows reads rows as they are now. Each selector is "TABLE: CONDITION".
func (f *forger) rows(selectors ...string) map[string]*replica.Row {
	rows := map[string]*replica.Row{}
	for _, selector := range selectors {
		name, condition, _ := strings.Cut(selector, ": ")
		t := must(f.schema.Named(name))
		found, _ := f.conn.Query(f.t.Context(), fmt.Sprintf("SELECT to_json(r) FROM %s r WHERE %s", t.SQL, condition))
		for _, values := range must(pgx.CollectRows(found, pgx.RowTo[map[string]json.RawMessage])) {
			cells, row := must(t.Literals(values)), &replica.Row{Table: t}
			for _, c := range cells {
				row.Data = pgdata.AppendCell(row.Data, c)
			}
			rows[t.Place(cells)] = row
		}
	}
	return rows
}

// patch takes the replica to these rows at the latest version, unless the patch says another.
func (f *forger) patch(patch protocol.Patch, rows map[string]*replica.Row) {
	patch.First, patch.FromVersion, patch.FromStep = f.position.Step == 0, f.position.Version, f.position.Step
	if patch.Version == 0 {
		patch.Version = f.version
	}
	if patch.First {
		patch.Ledger = &protocol.Ledger{}
	}
	for _, place := range slices.Sorted(maps.Keys(f.held)) {
		if rows[place] == nil {
			patch.Deletes, patch.DeleteCount = append(patch.Deletes, place...), patch.DeleteCount+1
		}
	}
	for _, row := range rows {
		patch.Puts, patch.PutCount = patch.Puts.Append(row.Table.ID, row.Data), patch.PutCount+1
		patch.Digest += protocol.Hash(row.Table.ID, row.Data)
	}
	f.recorder.Received(1, true, patch.Append(nil))
	f.held, f.position = rows, protocol.Position{Version: patch.Version, Step: f.position.Step + 1}
}

func states(state protocol.State, ids ...uint32) (patch protocol.Patch) {
	for _, id := range ids {
		patch.Queries = append(patch.Queries, protocol.QueryState{ID: id, State: state})
	}
	return patch
}

func (f *forger) write(expectRejected bool, ops string) {
	var parsed []protocol.Op
	if err := json.Unmarshal([]byte(ops), &parsed); err != nil {
		f.t.Fatal(err)
	}
	f.last++
	f.recorder.Wrote(f.last, "", parsed, expectRejected)
	f.send(&protocol.Write{ID: f.last, Ops: parsed})
}

// claim is SQL that claims the last write's id.
func (f *forger) claim(rejected bool) string {
	rejections := "[]"
	if rejected {
		rejections = fmt.Sprintf(`[{"id": %d, "code": %q}]`, f.last, f.code)
	}
	return fmt.Sprintf("INSERT INTO levada.ledger VALUES ('g', %d, '%s') ON CONFLICT (client) "+
		"DO UPDATE SET last = excluded.last, rejected = excluded.rejected;", f.last, rejections)
}

func (f *forger) settle(rejected bool, rows map[string]*replica.Row) {
	ledger, outcome := &protocol.Ledger{Last: f.last}, history.Saved
	if rejected {
		ledger.Rejected, outcome = []protocol.Rejection{{ID: f.last, Code: f.code}}, history.Rejected
	}
	f.patch(protocol.Patch{Ledger: ledger}, rows)
	f.recorder.Reported(f.last, outcome, "", nil)
}

func (f *forger) finish() *verdict.Result {
	f.t.Helper()
	if err := f.recorder.End(true); err != nil {
		f.t.Fatal(err)
	}
	if err := f.capture.Finish(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
	if f.config.Replay == f.url {
		if err := capture.Rewind(f.t.Context(), f.url, f.config.Capture); err != nil {
			f.t.Fatal(err)
		}
	}
	return must(Run(f.t.Context(), f.config))
}
