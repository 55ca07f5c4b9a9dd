package httpapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// Each client that writes has a row in the ledger, which every node keeps in memory. So a request borrows one of its user's
// clients. One that is idle keeps its connection for a while, and its id for as long as there is room.
const (
	idleTime        = 10 * time.Second
	mostIdle        = 512
	mostRemembered  = 100_000 // users
	mostConnections = 3       // that one request tries
)

// identity is a client that has no write under way.
type identity struct {
	client string
	last   uint64 // the id of its last write
}

// writer is a client that has no query, and one write at a time. It belongs to the request that has borrowed it.
type writer struct {
	*conn
	identity
	token  string
	expiry *time.Timer // while it is idle

	news    chan news   // closed, after err is set, when the connection has ended
	err     error       // why
	leaving atomic.Bool // it is not to be borrowed again
}

// news is a patch that somebody waits for.
type news struct {
	client string
	patch  *protocol.Patch
	at     position
}

type outcome struct {
	protocol.Result
	rejection *protocol.Error
	at        position
}

// deliver has a write settled by one of a caller's clients. It notes when the write may have been saved.
func (s *Server) deliver(ctx context.Context, q caller, write *submission, sent *atomic.Bool) (o outcome, err error) {
	for tries := 1; ; tries++ {
		w := s.writers.borrow(q.account)
		used := w.client != ""
		if err = s.prepare(ctx, q, w); err == nil {
			if err = write.sendOn(w); err != nil {
				s.writers.giveBack(q.account, w)
				return o, err
			}
			sent.Store(true)
			o, err = w.awaitOutcome(ctx)
		}
		if err == nil {
			s.writers.giveBack(q.account, w)
			return o, nil
		} else if w.conn != nil {
			_ = w.Close()
		}
		// A client from before may have had another token, or a history that has since been lost.
		reason, _ := errors.AsType[*protocol.Error](err)
		if ctx.Err() != nil || tries == mostConnections || !used && (reason == nil || reason.Code != protocol.NewEpoch) {
			return o, err
		} else if used {
			s.writers.forget(q.account)
		}
	}
}

// prepare connects a writer if it has no connection, and has the gateway take the request's token.
func (s *Server) prepare(ctx context.Context, q caller, w *writer) (err error) {
	var m protocol.Message = &protocol.Token{Token: q.token}
	if w.conn == nil {
		if w.conn, err = s.connect(q.from); err != nil {
			return err
		}
		w.news = make(chan news, 1)
		account := q.account
		go w.listen(func() { s.writers.dismiss(account, w) })
		m = &protocol.Hello{
			Protocol: protocol.Version, Token: q.token, Client: w.client, Settled: w.last, Subset: true, Once: true, Holds: true,
		}
	} else if w.token == q.token {
		return nil
	}
	if w.token, err = q.token, w.send(m, protocol.MaxMessageBytes); err != nil {
		return err
	}
	n, err := w.await(ctx, func(p *protocol.Patch) bool { return p.First || p.Claims })
	if err == nil && n.patch.First && n.patch.Ledger.Last > w.last { // then a restore has been undone
		return errClosed
	}
	w.client = n.client
	return err
}

func (w *writer) awaitOutcome(ctx context.Context) (o outcome, err error) {
	n, err := w.await(ctx, func(p *protocol.Patch) bool { return p.Ledger != nil && p.Ledger.Last > w.last })
	if err == nil {
		w.last, o.at = w.last+1, n.at
		o.Result, o.rejection = n.patch.Ledger.Outcome(w.last)
	}
	return o, err
}

func (w *writer) await(ctx context.Context, wanted func(*protocol.Patch) bool) (news, error) {
	for {
		select {
		case n, open := <-w.news:
			if !open {
				return n, w.err
			} else if wanted(n.patch) {
				return n, nil
			}
		case <-ctx.Done():
			return news{}, context.Cause(ctx)
		}
	}
}

// listen reads the connection until it ends. Only one patch is ever awaited, and no earlier one matters after it.
func (w *writer) listen(dismiss func()) {
	defer close(w.news)
	defer w.leaving.Store(true)
	defer w.Close()
	for welcome, awaited := new(protocol.Welcome), uint64(0); w.err == nil; {
		var frame []byte
		var m protocol.Message
		frame, m, w.err = w.next(func(int) error { return nil })
		switch m := m.(type) {
		case *protocol.Welcome:
			welcome = m
		case *protocol.Line:
			welcome.Line = m.Line
		case *protocol.Move:
			w.leaving.Store(true)
			dismiss()
		case nil:
			p := new(protocol.Patch)
			if w.err != nil {
				break
			} else if w.err = p.Decode(frame); w.err != nil || !p.First && !p.Claims && (p.Ledger == nil || p.Ledger.Last <= awaited) {
				break
			} else if p.Ledger != nil {
				awaited = p.Ledger.Last
			}
			select {
			case w.news <- news{welcome.Client, p, positionAt(welcome.Line, welcome.After(p))}:
			default:
				w.err = errClosed
			}
		}
	}
}

// writers has the clients that no request has borrowed. Any goroutine may use it.
type writers struct {
	mu        sync.Mutex
	idle      map[string][]*writer // by account, the latest last
	idleCount int
	// Those without a connection. When recent is half full it becomes older, whose users are then forgotten.
	recent, older map[string][]identity
}

// borrow returns a writer that may have no connection, and no id.
func (ws *writers) borrow(account string) *writer {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for len(ws.idle[account]) > 0 {
		w := ws.idle[account][len(ws.idle[account])-1]
		if ws.remove(account, w); !w.leaving.Load() {
			return w
		}
		ws.disconnect(account, w)
	}
	for _, remembered := range []map[string][]identity{ws.recent, ws.older} {
		if ids := remembered[account]; len(ids) > 0 {
			remembered[account] = ids[:len(ids)-1]
			return &writer{identity: ids[len(ids)-1]}
		}
	}
	return new(writer)
}

func (ws *writers) giveBack(account string, w *writer) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w.leaving.Load() || ws.idleCount >= mostIdle {
		ws.disconnect(account, w)
		return
	} else if ws.idle == nil {
		ws.idle = map[string][]*writer{}
	}
	ws.idle[account], ws.idleCount = append(ws.idle[account], w), ws.idleCount+1
	w.expiry = time.AfterFunc(idleTime, func() { ws.dismiss(account, w) })
}

// dismiss disconnects a writer if it is idle.
func (ws *writers) dismiss(account string, w *writer) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.remove(account, w) {
		ws.disconnect(account, w)
	}
}

// forget drops all of a user's clients, since what has ended one has likely ended the others.
func (ws *writers) forget(account string) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, w := range slices.Clone(ws.idle[account]) {
		ws.remove(account, w)
		_ = w.Close()
	}
	delete(ws.recent, account)
	delete(ws.older, account)
}

// remove reports whether the writer was idle.
func (ws *writers) remove(account string, w *writer) bool {
	i := slices.Index(ws.idle[account], w)
	if i < 0 {
		return false
	}
	w.expiry.Stop()
	ws.idleCount--
	if ws.idle[account] = slices.Delete(ws.idle[account], i, i+1); len(ws.idle[account]) == 0 {
		delete(ws.idle, account)
	}
	return true
}

func (ws *writers) disconnect(account string, w *writer) {
	_ = w.Close()
	if ws.recent == nil || len(ws.recent) >= mostRemembered/2 {
		ws.recent, ws.older = map[string][]identity{}, ws.recent
	}
	ws.recent[account] = append(ws.recent[account], w.identity)
}
