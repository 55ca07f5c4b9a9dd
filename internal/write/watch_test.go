package write

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

// forgetful is a TCP proxy that can forget its present connections, as a firewall does: their bytes are acknowledged and
// lost, and neither end is told. New connections work.
type forgetful struct {
	net.Listener
	generation atomic.Int64
	// spared is how many bytes towards the server each forgotten connection still passes on.
	spared atomic.Int64
}

func newForgetful(t *testing.T, to string) *forgetful {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	p := &forgetful{Listener: listener}
	go func() {
		for in, err := p.Accept(); err == nil; in, err = p.Accept() {
			if out, err := net.Dial("tcp", to); err == nil {
				context.AfterFunc(t.Context(), func() { in.Close(); out.Close() })
				go p.carry(out, in, p.generation.Load(), true)
				go p.carry(in, out, p.generation.Load(), false)
			}
		}
	}()
	return p
}

func (p *forgetful) carry(to, from net.Conn, generation int64, toServer bool) {
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if p.generation.Load() != generation {
			if toServer {
				_, _ = to.Write(buffer[:min(int64(n), p.spared.Load())])
			}
			_, _ = io.Copy(io.Discard, from)
			return
		}
		if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
			to.Close()
			return
		}
	}
}

func (f *fixture) running(config Config) *Writer {
	w := f.node(config)
	go w.Run(f.Context())
	return w
}

// promptly fails if a write takes as long as the timeouts that would end it in any case.
func (f *fixture) promptly(w *Writer, write *protocol.Write) {
	f.Helper()
	began := time.Now()
	if code := f.settle(w, "c", began, write); code != "" || time.Since(began) > 5*time.Second {
		f.Errorf("the write gave %q after %v", code, time.Since(began))
	}
}

func TestASilentConnectionToPostgresIsReplacedWithinFiveSeconds(t *testing.T) {
	// With 250 bytes, Postgres gets the write's first statement, and then holds the ledger's lock while it waits.
	for name, spared := range map[string]int64{"before the write": 0, "in its midst": 250, "before the answer": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			database, _ := url.Parse(f.url)
			proxy := newForgetful(t, database.Host)
			database.Host = proxy.Addr().String()
			f.url = database.String()
			w := f.running(Config{})
			long := func(id uint64) *protocol.Write {
				return ops(id, strings.Repeat(`{"update": "doc", "row": {"id": 1, "title": "x"}},`, 20)+`{"insert": "event", "row": {"n": 1}}`)
			}
			f.promptly(w, long(1))
			proxy.spared.Store(spared)
			proxy.generation.Add(1)
			f.promptly(w, long(2))
			f.want("SELECT count(*) FROM event", "2")
			f.want("SELECT rejected FROM levada.ledger", "[]")
		})
	}
}

const slowEvents = `
CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(NEW.n); RETURN NEW; END $$;
CREATE TRIGGER dawdle BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION dawdle();`

func TestASlowWriteKeepsItsConnectionAndIsReported(t *testing.T) {
	f := newFixture(t, slowEvents)
	w := f.running(Config{})
	q, _ := f.open(w, "c")
	q.Submit(ops(1, `{"insert": "event", "row": {"n": 4}}`), personOne)
	f.until("the wait shows", func() bool { return w.Trouble().LongestWait > time.Second })
	f.untilLast("c", "1")
	if stats := w.Stats(); stats["write_connections_replaced"]+stats["write_retries"] > 0 {
		t.Errorf("got %v", stats)
	}
}

func (f *fixture) wantGivenUp(client, why string) {
	f.Helper()
	f.untilLast(client, "2")
	list := f.rejections(client)
	if len(list) != 1 || list[0].ID != 1 || list[0].Code != protocol.GaveUp || !strings.Contains(list[0].Message, why) {
		f.Errorf("the rejections of %s are %+v", client, list)
	}
}

func TestAWriteThatAlwaysTimesOutIsGivenUpAndTheNextGoesAhead(t *testing.T) {
	f := newFixture(t, slowEvents)
	w := f.node(Config{giveUpAfter: time.Nanosecond})
	w.pool.config.RuntimeParams["statement_timeout"] = "1s"
	q, _ := f.open(w, "c")
	q.Submit(ops(1, `{"insert": "event", "row": {"n": 1000}}`), personOne)
	q.Submit(ops(2, `{"insert": "event", "row": {"n": 0}}`), personOne)
	f.wantGivenUp("c", "took too long in Postgres")
	f.want("SELECT array_agg(n) FROM event", "{0}")
}

// moodyBackend runs mutators that do what their names say. While it is broken, it answers everything with that status.
type moodyBackend struct {
	*httptest.Server
	requests, broken atomic.Int64
}

func (f *fixture) moodyBackend() *moodyBackend {
	b := new(moodyBackend)
	b.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request mutator.Request
		_ = json.NewDecoder(r.Body).Decode(&request)
		b.requests.Add(1)
		switch {
		case b.broken.Load() != 0:
			w.Header().Set("Levada-Time-In", "postgres") // so that only the probe tells the outage from a slow mutator
			w.WriteHeader(int(b.broken.Load()))
		case r.Method != http.MethodPost:
			w.WriteHeader(http.StatusMethodNotAllowed)
		case request.Mutator == "times out":
			w.Header().Set("Levada-Time-In", "postgres")
			w.WriteHeader(http.StatusGatewayTimeout)
		case request.Mutator == "crashes":
			w.WriteHeader(http.StatusInternalServerError)
		default:
			conn, err := pgx.Connect(r.Context(), f.url)
			if err != nil {
				return
			}
			defer conn.Close(f.Context())
			_, _ = conn.Exec(r.Context(), "SELECT levada.claim($1), pg_sleep($2)", request.Ticket,
				map[string]float64{"is slow": 1.5 * mutator.HedgeAfter.Seconds()}[request.Mutator])
			_ = json.NewEncoder(w).Encode(mutator.Answer{Outcome: "done"})
		}
	}))
	f.Cleanup(b.Close)
	return b
}

func TestASilentConnectionToTheBackendIsReplacedButASlowMutatorRunsOnce(t *testing.T) {
	f := newFixture(t)
	b := f.moodyBackend()
	proxy := newForgetful(t, b.Listener.Addr().String())
	w := f.running(Config{MutatorURL: "http://" + proxy.Addr().String()})
	f.promptly(w, &protocol.Write{ID: 1, Mutator: "works"})
	proxy.generation.Add(1)
	f.promptly(w, &protocol.Write{ID: 2, Mutator: "works"})
	f.settle(w, "c", time.Now(), &protocol.Write{ID: 3, Mutator: "is slow"})
	f.want("SELECT last || ' ' || rejected FROM levada.ledger", "3 []")
	if n := b.requests.Load(); n != 3 {
		t.Errorf("the backend got %d requests for 3 writes", n)
	}
}

func TestAMutatorIsGivenUpOnlyWhileTheBackendIsWell(t *testing.T) {
	f := newFixture(t)
	b := f.moodyBackend()
	w := f.running(Config{MutatorURL: b.URL, giveUpAfter: time.Nanosecond})
	submit := func(client, mutator string) {
		q, _ := f.open(w, client)
		q.Submit(&protocol.Write{ID: 1, Mutator: mutator}, personOne)
		q.Submit(&protocol.Write{ID: 2, Mutator: "works"}, personOne)
	}
	for _, status := range []int64{500, 504} {
		b.broken.Store(status)
		client, retries := "through "+http.StatusText(int(status)), w.retried.Load()
		submit(client, "works")
		f.until("it has failed often", func() bool { return w.retried.Load() > retries+2*mostOwnFailures })
		b.broken.Store(0)
		f.untilLast(client, "2")
		if list := f.rejections(client); len(list) > 0 {
			t.Errorf("an outage with status %d cost a write: %+v", status, list)
		}
	}

	submit("crasher", "crashes")
	f.until("it has failed", func() bool { return w.Trouble().LastError != "" })
	submit("sleeper", "times out")
	f.wantGivenUp("sleeper", "took too long in the backend")
	f.wantGivenUp("crasher", "while it ran others")
}
