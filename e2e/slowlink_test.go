package e2e

import (
	"bytes"
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// slowLink is slow towards the client, behind a balancer that buffers all it gets and gives each socket to the next node.
type slowLink struct {
	addr           string
	bytesPerSecond atomic.Int64 // 0 is no bound
	life           atomic.Int64 // the bytes that a socket brings before it is cut, or 0
	sockets, bytes atomic.Int64
	bytesUp        atomic.Int64
	deaf           atomic.Int64 // the number of the socket whose messages are lost
	upPerSecond    atomic.Int64 // as bytesPerSecond, towards the node
}

func (w *world) startSlowLink() *slowLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	w.Cleanup(func() { listener.Close() })
	link, nodes := &slowLink{addr: listener.Addr().String()}, w.Addrs()
	go func() {
		turn := 0
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			turn++
			go link.carry(near, nodes[turn%len(nodes)])
		}
	}()
	return link
}

// Write counts what the client sends, and its sockets, apart from spares that only watch.
func (l *slowLink) Write(sent []byte) (int, error) {
	if bytes.HasPrefix(sent, []byte("GET /sync")) && !bytes.HasPrefix(sent, []byte("GET /sync?watch=")) {
		l.sockets.Add(1)
	}
	l.bytesUp.Add(int64(len(sent)))
	if rate := l.upPerSecond.Load(); rate > 0 {
		time.Sleep(time.Duration(len(sent)) * time.Second / time.Duration(rate))
	}
	return len(sent), nil
}

// upward is a connection to a node, which loses what is written to it while it is its link's deaf one.
type upward struct {
	net.Conn
	link   *slowLink
	number int64
}

func (u *upward) Write(sent []byte) (int, error) {
	if u.number == 0 && bytes.HasPrefix(sent, []byte("GET /sync?watch=")) {
		u.number = -1
	} else if u.number == 0 {
		u.number = u.link.sockets.Load()
	} else if u.number == u.link.deaf.Load() {
		return len(sent), nil
	}
	return u.Conn.Write(sent)
}

func (l *slowLink) carry(near net.Conn, node string) {
	defer near.Close()
	far, err := net.Dial("tcp", node)
	if err != nil {
		return
	}
	defer far.Close()
	go func() { _, _ = io.Copy(&upward{Conn: far, link: l}, io.TeeReader(near, l)); far.Close() }()
	packets := make(chan []byte, 1<<14)
	go func() {
		defer close(packets)
		for {
			packet := make([]byte, 1460)
			n, err := far.Read(packet)
			if err != nil {
				return
			}
			packets <- packet[:n]
		}
	}()
	brought := int64(0)
	for packet := range packets {
		n, err := near.Write(packet)
		l.bytes.Add(int64(n))
		if brought += int64(n); err != nil || 0 < l.life.Load() && l.life.Load() <= brought {
			return
		}
		if rate := l.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		}
	}
}

const (
	allDocs  = `{"from": "doc"}`
	docsInPG = "SELECT id, body FROM doc ORDER BY id"
	noise    = "(SELECT string_agg(md5(random() || ' ' || id || word), '') FROM generate_series(1, 6) word)"
)

func startWithDocs(t *testing.T) (*world, *slowLink) {
	w := start(t, openTables(`CREATE TABLE doc (id int PRIMARY KEY, body text); CREATE TABLE todo (id int PRIMARY KEY);
		INSERT INTO doc SELECT id, `+noise+` FROM generate_series(1, 6000) id`, "doc", "todo"), devcluster.Options{Nodes: 2, LogServers: 1})
	return w, w.startSlowLink()
}

func TestAWriteIsSavedThoughItTakesLongerToSendThanATokenLasts(t *testing.T) {
	w, link := startWithDocs(t)
	link.upPerSecond.Store(32_000)
	token := func(context.Context) (string, error) { return sign(1, 10*time.Second, nil), nil }
	u := w.connect(1, client.Options{Addrs: []string{link.addr}, Token: token})
	u.save(client.Insert("doc", client.Values{"id": 0, "body": strings.Repeat("x", 400_000)}))
}

func TestAClientLeavesASocketThatLosesItsMessages(t *testing.T) {
	t.Parallel()
	w := start(t, openTables("CREATE TABLE todo (id int PRIMARY KEY)", "todo"), devcluster.Options{})
	link := w.startSlowLink()
	u := w.connect(1, client.Options{Addrs: []string{link.addr}})
	u.save(client.Insert("todo", client.Values{"id": 1}))
	link.deaf.Store(link.sockets.Load())
	if u.save(client.Insert("todo", client.Values{"id": 2})); !strings.Contains(u.closed(), "does not get the client's messages") {
		t.Errorf("its sockets ended with %s", u.closed())
	}
}

func TestALongFirstLoadComesOverOneSocket(t *testing.T) {
	w, link := startWithDocs(t)
	link.bytesPerSecond.Store(80_000)
	u := w.connect(1, client.Options{Addrs: []string{link.addr}})
	if u.agree(u.complete(allDocs, nil), docsInPG); link.sockets.Load() != 1 {
		t.Errorf("it took %d sockets", link.sockets.Load())
	}
}

func TestAnInterruptedLoadOrChangeGoesOnWhereItStopped(t *testing.T) {
	w, link := startWithDocs(t)
	whole := w.startSlowLink()
	w.connect(2, client.Options{Addrs: []string{whole.addr}}).complete(allDocs, nil)
	link.life.Store(whole.bytes.Load() / 4)
	u := w.connect(1, client.Options{Addrs: []string{link.addr}, Observer: client.Observer{
		Shown: func(s *client.Snapshot, _ []uint32) {
			for _, result := range s.Results {
				if n := len(result.Rows); n != 0 && n != 6000 {
					t.Errorf("%d rows were shown", n)
				}
			}
		},
	}})
	wantBounded := func(what string) {
		t.Helper()
		if bytes, sockets := link.bytes.Swap(0), link.sockets.Swap(0); sockets < 4 || bytes > whole.bytes.Load()*12/10 {
			t.Errorf("%s took %d sockets and %d bytes, and without cuts %d", what, sockets, bytes, whole.bytes.Load())
		}
	}
	docs := u.complete(allDocs, nil)
	u.agree(docs, docsInPG)
	wantBounded("the load")
	w.exec("UPDATE doc SET body = " + noise)
	w.must(u.CatchUp(w.ctx()))
	u.agree(docs, docsInPG)
	wantBounded("the change")
	if bad := u.Stats().BadPatches; bad > 0 {
		t.Errorf("%d patches were bad", bad)
	}
}

func TestACutCostsLittleEvenIfRowsAreShort(t *testing.T) {
	w := start(t, openTables(`CREATE TABLE tick (id int PRIMARY KEY, n int8);
		INSERT INTO tick SELECT id, random() * 2^40 FROM generate_series(1, 48000) id`, "tick"), devcluster.Options{Nodes: 2, LogServers: 1})
	whole, cut := w.startSlowLink(), w.startSlowLink()
	w.connect(2, client.Options{Addrs: []string{whole.addr}}).complete(`{"from": "tick"}`, nil)
	cut.life.Store(whole.bytes.Load() * 2 / 5)
	u := w.connect(1, client.Options{Addrs: []string{cut.addr}})
	u.agree(u.complete(`{"from": "tick"}`, nil), "SELECT id, n FROM tick ORDER BY id")
	if bytes := cut.bytes.Load() + cut.bytesUp.Load(); cut.sockets.Load() < 3 || bytes > whole.bytes.Load()*12/10 {
		t.Errorf("%d sockets took %d bytes both ways, and without cuts %d", cut.sockets.Load(), bytes, whole.bytes.Load())
	}
}

func TestAWriteIsSavedWhileALargeResumeIsOnItsWay(t *testing.T) {
	w, link := startWithDocs(t)
	options := client.Options{Addrs: []string{link.addr}, Storage: client.File(filepath.Join(t.TempDir(), "state"))}
	u := w.connect(1, options)
	u.complete(allDocs, nil)
	u.Close()
	w.exec("UPDATE doc SET body = " + noise)
	w.settled()
	link.bytesPerSecond.Store(2000) // the resume would take minutes
	u = w.connect(1, options)
	docs := u.open(allDocs, nil)
	for id := range 2 {
		_, err := u.Write(client.Insert("todo", client.Values{"id": id}))
		w.must(err)
	}
	direct := w.connect(2, client.Options{})
	todos := direct.open(`{"from": "todo"}`, nil)
	direct.await("both writes are saved", func(*client.Snapshot) bool { return len(todos.Result().Rows) == 2 })
	link.bytesPerSecond.Store(0)
	w.must(u.CatchUp(w.ctx()))
	if u.agree(docs, docsInPG); len(u.KeptWrites()) > 0 {
		t.Errorf("it keeps %v", u.KeptWrites())
	}
}

func TestWritesAndSmallQueriesPassLoadsWhichComeByPriority(t *testing.T) {
	w, link := startWithDocs(t)
	link.bytesPerSecond.Store(20_000)
	u := w.connect(1, client.Options{Addrs: []string{link.addr}})
	opened, err := u.OpenAll([]client.Spec{
		{Query: `{"from": "doc", "where": ["id", ">", 3200]}`},
		{Query: `{"from": "doc", "where": ["id", "<=", 3200]}`, Priority: 1},
	})
	w.must(err)
	u.save(client.Insert("todo", client.Values{"id": 1}))
	u.agree(u.complete(`{"from": "todo"}`, nil), "SELECT id FROM todo")
	w.exec("UPDATE doc SET body = 'new' WHERE id % 100 = 0; DELETE FROM doc WHERE id % 101 = 0")
	w.must(u.CatchUp(w.ctx()))
	u.await("progress is shown", func(s *client.Snapshot) bool { return s.Progress.Received > 0 })
	if s := u.Snapshot(); len(opened[0].Result().Rows)+len(opened[1].Result().Rows) > 0 || s.Progress.Total < 6000*190 {
		t.Errorf("rows are shown, or the progress is %+v", s.Progress)
	}

	link.bytesPerSecond.Store(100_000)
	_, err = opened[1].Complete(w.ctx())
	if w.must(err); opened[0].Result().State == client.Complete {
		t.Error("the query with the higher priority did not come first")
	}
	link.bytesPerSecond.Store(0)
	_, err = opened[0].Complete(w.ctx())
	w.must(err)
	u.agree(opened[0], "SELECT id, body FROM doc WHERE id > 3200 ORDER BY id")
	u.agree(opened[1], "SELECT id, body FROM doc WHERE id <= 3200 ORDER BY id")
	if s := u.Snapshot(); s.Progress != (client.Progress{}) || link.sockets.Load() != 1 {
		t.Errorf("after %d sockets, the progress is %+v", link.sockets.Load(), s.Progress)
	}
}
