package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// present stands for a position that has every commit so far.
const present = "now"

var errMoving = protocol.Errorf(protocol.Draining, "this node is handing its clients to others")

func (s *Server) read(q *request) error {
	s.reads.Add(1)
	o := q.options()
	live := prefersEvents(q.Header.Values("Accept"))
	if o.left.Has(liveOption) {
		live = o.flag(liveOption)
	}
	least := []string{q.Header.Get("Last-Event-ID"), o.one(positionOption)}
	in, err := s.instanceOf(q, o)
	if err != nil {
		return err
	}
	ctx, cancel := q.patiently()
	defer cancel()
	var wanted position
	for _, text := range least {
		if reached, err := s.reach(ctx, q, text); err != nil {
			return err
		} else if reached.version > wanted.version {
			wanted = reached
		}
	}
	r, err := s.readAt(ctx, q, in, wanted)
	if err != nil {
		return err
	} else if live {
		return s.follow(q, in, r)
	}
	_ = r.Close()
	return s.withPage(q, in, r, func(p page) error {
		q.w.Header().Set("Content-Type", "application/json")
		return q.sendRows("", p, "\n")
	})
}

// readAt returns a reader that has its rows, at a position or later.
func (s *Server) readAt(ctx context.Context, q *request, in instance, least position) (*reader, error) {
	for {
		r, err := s.newReader(q, in)
		if err != nil {
			return nil, err
		} else if err = r.awaitRows(ctx); err == nil && !r.at.isBefore(least) {
			return r, nil
		} else if r.forget(); err != nil {
			return nil, err
		}
	}
}

// reach waits until the node has a position, and returns the least at which to answer.
func (s *Server) reach(ctx context.Context, q *request, text string) (position, error) {
	if text == present && q.who.SignedOut {
		return position{}, protocol.Errorf(protocol.Unauthorized, "%s=%s needs a token", positionOption, present)
	} else if text == present {
		barrier := *q // its flight is not to take over the memory of the read
		barrier.share = &share{users: q.users, account: q.account, user: q.user}
		o, _, err := s.submit(ctx, &barrier, &submission{Write: protocol.Write{Barrier: true}})
		return o.at, err
	}
	wanted, err := parsePosition(text)
	if err != nil || text == "" {
		return wanted, err
	}
	line, _, _ := protocol.SplitBasis(wanted.basis)
	for {
		has, err := s.gateway.Reach(ctx, protocol.Position{Epoch: wanted.epoch, Version: wanted.version}, line)
		if has {
			return wanted, nil
		} else if reason, _ := errors.AsType[*protocol.Error](err); reason == nil || reason.Code != protocol.Behind || ctx.Err() != nil {
			return position{}, cmp.Or(context.Cause(ctx), err)
		}
	}
}

// reader is the Go client's core with one query, on one connection. Its clock stands still, so it never dials again.
type reader struct {
	*conn
	share *share
	core  *core.Core
	now   time.Time

	stepping        context.Context // of the present step
	replica, answer part
	weight          int // of the replica, when it was last weighed
	socket          uint64
	line            string
	complete        bool
	rows            []replica.Row
	at              position
}

func (s *Server) newReader(q *request, in instance) (_ *reader, err error) {
	r := &reader{share: q.share, replica: part{share: q.share}, answer: part{share: q.share}, now: time.Now()}
	r.core = core.New(core.Config{
		Addrs: []string{"this node"}, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0)), EarlyHello: true, Toll: r.payToll,
	}, r.now)
	r.core.SetToken(r.now, q.token)
	if _, err := r.core.Open(in.text, in.params); err != nil {
		if _, tooLarge := errors.AsType[*protocol.Error](err); !tooLarge {
			err = badRequest("%v", err)
		}
		return nil, err
	}
	dial := r.core.Take()
	if len(dial.Send) == 0 {
		return nil, protocol.Errorf(protocol.TokenExpired, "the token has expired")
	}
	first := dial.Send[0].(*protocol.Hello)
	if r.conn, err = s.connect(q.Request); err != nil {
		return nil, err
	}
	r.socket = dial.Socket
	r.core.Connected(r.now, r.socket)
	// It asks for nothing that only saves a network's time.
	hello := &protocol.Hello{Protocol: protocol.Version, Token: q.token, Queries: first.Queries, Subset: true, Once: true}
	if err := r.send(hello, protocol.MaxHelloBytes); err != nil {
		_ = r.Close()
		return nil, err
	}
	return r, nil
}

func (r *reader) awaitRows(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { _ = r.Close() })()
	for !r.complete {
		if _, err := r.step(ctx); err != nil && err != errMoving {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return nil
}

// step takes one frame, and reports whether the rows have changed.
func (r *reader) step(ctx context.Context) (changed bool, err error) {
	frame, m, err := r.next(r.makeRoom)
	if err != nil {
		return false, err
	}
	switch m := m.(type) {
	case *protocol.Welcome:
		r.line = m.Line
	case *protocol.Line:
		r.line = m.Line
	case *protocol.Move:
		return false, errMoving
	case nil:
		var p protocol.Patch
		_ = p.Decode(frame) // the core reports a bad patch
		if err := r.replica.keep(r.replica.bytes + bytesPerRow*p.PutCount); err != nil {
			return false, err
		} else if err := r.share.pay(ctx, len(frame)+bytesPerRow*(p.PutCount+len(r.rows)/8)); err != nil {
			return false, err
		}
	}
	var effects core.Effects
	r.stepping = ctx
	if err := untilStopped(func() {
		r.core.Receive(r.now, r.socket, frame, m == nil)
		effects = r.core.Take()
	}); err != nil {
		return false, err
	} else if effects.Hangup != nil {
		return false, protocol.Errorf(protocol.Internal, "%v", effects.Hangup)
	}
	r.at = positionAt(r.line, r.core.Status().Position)
	for _, change := range effects.Changed {
		switch result := change.Result; result.State {
		case core.Refused:
			return false, result.Reason
		case core.Complete:
			changed, r.complete, r.rows = !r.complete || !replica.Equal(r.rows, result.Rows), true, result.Rows
		}
	}
	return changed, nil
}

// makeRoom takes the rows of each patch for new ones, and weighs the replica whenever that count has doubled.
func (r *reader) makeRoom(patchBytes int) error {
	if r.replica.bytes <= 2*r.weight {
		return r.replica.keep(r.replica.bytes + patchBytes)
	}
	r.weight = 0
	for _, data := range r.core.Confirmed() {
		r.weight += len(data) + bytesPerRow
	}
	return r.replica.keep(r.weight + patchBytes)
}

var errRepeats = protocol.Errorf(protocol.OverBudget,
	"the answer repeats its rows too often: give its relations smaller limits")

// payToll is the replica.Toll. The query's budgets count each row once, so they do not bound the answer of a request
// that is alone.
func (r *reader) payToll(steps, rows int) {
	if bytesPerShown*rows > mostUserBytes+4*r.replica.bytes {
		stopAt(errRepeats)
	}
	stopAt(r.answer.keep(bytesPerShown * rows))
	stopAt(r.share.pay(r.stepping, bytesPerStep*steps))
}

// forget ends the reader, whose rows are no longer needed.
func (r *reader) forget() {
	_, _, _ = r.Close(), r.replica.keep(0), r.answer.keep(0)
}

// follow sends the rows as server-sent events, whenever they have changed. While one is being sent, the gateway merges patches.
func (s *Server) follow(q *request, in instance, r *reader) error {
	s.following.Add(1)
	defer s.following.Add(-1)
	defer r.Close()
	defer context.AfterFunc(q.Context(), func() { _ = r.Close() })()
	if q.who.SignedOut { // its session now counts against the limits
		defer s.gateway.Vouch(q.Request)()
	}
	h := q.w.Header()
	h.Set("Content-Type", "text/event-stream")
	h.Set("Cache-Control", "no-store, no-transform")
	h.Set("X-Accel-Buffering", "no")
	var sent position // which is ahead of the reader if a page has been read again
	due := false
	for changed, ended := true, error(nil); ; changed, ended = r.step(q.Context()) {
		var err error
		if due = due || changed; ended == nil && due && !r.at.isBefore(sent) {
			ended = s.withPage(q, in, r, func(p page) error {
				due, sent, err = false, p.at, q.sendRows("id: "+p.at.String()+"\ndata: ", p, "\n\n")
				return nil
			})
		} else if ended == nil {
			err = q.send([]byte(":\n\n"))
		}
		if ended != nil {
			text, _ := json.Marshal(problemOf(ended)) // it has only strings
			return q.send([]byte("event: error\ndata: " + string(text) + "\n\n"))
		} else if err = errors.Join(err, q.control.Flush()); err != nil {
			return err
		}
	}
}
