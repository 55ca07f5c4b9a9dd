package write

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

// The bases of an installed fixture.
const (
	sound       = "g.1.a:100"
	lostVersion = "g.1.a:101"
	lostLine    = "g.1.b:5"
	foreign     = "f.1.a:100"
)

// newInstalled returns a fixture with the whole of Levada installed, in which a line has been fenced up to the basis sound.
func newInstalled(t *testing.T, ddl ...string) *fixture {
	t.Parallel()
	url := pgtest.Database(t, append([]string{appDDL}, ddl...)...)
	db, err := pg.New(url, []pg.Table{{Name: "event", SyncNewColumns: true}}, slog.New(slog.DiscardHandler))
	if err == nil {
		_, err = install.New(db).Install(t.Context())
	}
	if err == nil {
		err = Install(t.Context(), url)
	}
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{T: t, url: url, conn: pgtest.Connect(t, url)}
	f.exec("UPDATE levada.seal SET generation = 'g'; INSERT INTO levada.fence (line, upto) VALUES ('g.1.a', 100)")
	schema := *testSchema
	schema.Applied, f.schema = f.value("SELECT applied FROM levada.meta"), &schema
	return f
}

// following returns a node that follows the fixture's Postgres, and whose backend runs a mutator's arguments as SQL.
func (f *fixture) following(config Config) *Writer {
	var history uint64
	var number uint32
	if err := f.conn.QueryRow(f.Context(), "SELECT "+pg.HistorySQL+", "+seal.LedgerSQL).Scan(&history, &number); err != nil {
		f.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request mutator.Request
		_ = json.NewDecoder(r.Body).Decode(&request)
		conn, err := pgx.Connect(r.Context(), f.url)
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		defer conn.Close(context.Background())
		_ = json.NewEncoder(w).Encode(answerInSQL(r.Context(), conn, request))
	}))
	f.Cleanup(server.Close)
	config.MutatorURL, config.History, config.Ledger = server.URL, func() uint64 { return history }, func() uint32 { return number }
	return f.node(config)
}

// answerInSQL takes a request in each of its forms. Unless it is called "sql", a mutator may share a transaction,
// and so must write only events. If it is called "forgetful", its claims are not set there.
func answerInSQL(ctx context.Context, conn *pgx.Conn, request mutator.Request) mutator.Answer {
	decoded := func(texts []string) []mutator.Request {
		calls := make([]mutator.Request, len(texts))
		for i, text := range texts {
			_ = json.Unmarshal([]byte(text), &calls[i])
		}
		return calls
	}
	commit := func(ticket string, calls ...mutator.Request) (claimed bool, err error) {
		err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			err := tx.QueryRow(ctx, "SELECT levada.claim($1)", ticket).Scan(&claimed)
			for _, call := range calls {
				if claimed && err == nil && call.JWT != "" && call.Mutator != "forgetful" {
					_, err = tx.Exec(ctx, "SELECT set_config('request.jwt.claims', $1, true)", call.JWT)
				}
				if sql := ""; claimed && err == nil && json.Unmarshal(call.Args, &sql) == nil {
					_, err = tx.Exec(ctx, sql)
				}
			}
			if claimed && err == nil && request.Together != nil {
				_, err = tx.Exec(ctx, `SELECT levada.report($1, '{"written": [{"table": "public.event", "deletes": false}], "results": []}')`, ticket)
			} else if !claimed && err == nil {
				return pgx.ErrTxCommitRollback
			}
			return err
		})
		return err == nil, err
	}
	answer := mutator.Answer{Outcome: "done", Plain: request.Mutator != "sql"}
	if request.Together != nil {
		answer.Together, _ = commit(request.Tickets, decoded(request.Together)...)
		answer.Plain = true
		return answer
	}
	for _, call := range append([]mutator.Request{request}, decoded(request.More)...) {
		committed, err := commit(call.Ticket, call)
		if err != nil && err != pgx.ErrTxCommitRollback {
			answer.Outcome, answer.Message, answer.Refused = "rejected", err.Error(), true
		}
		if !committed {
			break
		}
		answer.Committed++
	}
	return answer
}

func sqlMutator(name, sql string) *protocol.Write {
	args, _ := json.Marshal(sql)
	return &protocol.Write{Mutator: name, Args: args}
}

// A kindOfWrite makes a write that inserts an event with a number. With 0, the write fails.
type kindOfWrite func(n int) *protocol.Write

func mutatorCalled(name string) kindOfWrite {
	return func(n int) *protocol.Write {
		return sqlMutator(name, fmt.Sprintf("INSERT INTO event (n) VALUES (%d * %[1]d / %[1]d)", n))
	}
}

var kindsOfWrite = map[string]kindOfWrite{
	"event": func(n int) *protocol.Write {
		if n == 0 {
			return ops(0, `{"update": "event", "row": {"id": -1, "n": 0}}`)
		}
		return ops(0, fmt.Sprintf(`{"insert": "event", "row": {"n": %d}}`, n))
	},
	"sql": mutatorCalled("sql"), "plain": mutatorCalled("plain"),
}

// device is a client that can hold writes.
type device struct {
	*fixture
	w    *Writer
	name string
	kind kindOfWrite
	last uint64

	claims query.Values // in place of personOne
}

func forEachKind(t *testing.T, config Config, test func(*testing.T, *device)) {
	t.Parallel()
	for name, kind := range kindsOfWrite {
		t.Run(name, func(t *testing.T) {
			f := newInstalled(t)
			test(t, &device{fixture: f, w: f.following(config), name: "a", kind: kind})
		})
	}
}

// write returns a stored write whose origin and event have the same number.
func (d *device) write(n int, basis string, bases ...string) *protocol.Write {
	write := d.kind(n)
	write.Origin, write.Run, write.Basis, write.Bases = fmt.Sprint("zz_run.", n), "zz_run", basis, bases
	return write
}

func (d *device) failing(n int, basis string) *protocol.Write {
	write := d.write(0, basis)
	write.Origin = fmt.Sprint("zz_run.", n)
	return write
}

func retry(write *protocol.Write) *protocol.Write {
	write.Retry = true
	return write
}

// copy returns a backup of the device that has been given another client id.
func (d *device) copy(name string) *device {
	return &device{fixture: d.fixture, w: d.w, name: name, kind: d.kind}
}

func (d *device) queue(writes []*protocol.Write) *Queue {
	q := d.w.Open(Socket{Client: d.name, User: "1", Issued: time.Now(), Schema: func() *row.Schema { return d.schema },
		Fail: func(e *protocol.Error) { d.Error(e) }})
	d.Cleanup(q.Close)
	claims := personOne
	if d.claims != nil {
		claims = d.claims
	}
	q.cancel = func() {} // as if its goroutine were busy, so that the writes wait together
	for _, write := range writes {
		d.last++
		write.ID = d.last
		q.Submit(write, claims)
	}
	return q
}

// send has some writes settled, and compares their codes.
func (d *device) send(want string, writes ...*protocol.Write) {
	d.Helper()
	d.queue(writes).run(d.Context())
	d.wantOutcomes(want)
}

// wantOutcomes compares the codes of the device's latest writes.
func (d *device) wantOutcomes(want string) {
	d.Helper()
	d.want("SELECT last FROM levada.ledger WHERE client = '"+d.name+"'", fmt.Sprint(d.last))
	codes := make([]string, len(strings.Fields(want)))
	for i := range codes {
		codes[i] = "saved"
		for _, entry := range d.rejections(d.name) {
			if entry.ID == d.last-uint64(len(codes)-1-i) {
				codes[i] = string(entry.Code)
			}
		}
	}
	if got := strings.Join(codes, " "); got != want {
		d.Errorf("the writes are %s, want %s: %v", got, want, d.rejections(d.name))
	}
}

func (f *fixture) wantEvents(want string) {
	f.Helper()
	f.want("SELECT string_agg(n::text, ' ' ORDER BY id) FROM event", want)
}
