package check

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// client follows one history by the protocol's rules, and checks all that needs no SQL.
type client struct {
	*checker
	name string

	states  []*state
	current *state
	socket  *socket
	inboxes inboxes
	tabs    tabs
	schemas map[string]*description
	now     time.Time

	dialed    string
	throttled bool
	lagged    time.Time // when it last did

	group     string // the protocol's client id
	base      uint64 // the app's writes that came before this group's first
	expired   bool
	writes    []*write
	ids       idCheck
	watches   map[int]*translate.Asked
	lastShown protocol.Position
}

// socket is what has been said on the client's latest socket.
type socket struct {
	number, tab            int
	addr                   string
	epoch, history         string
	content                protocol.Content // the latest that the client gave
	schema                 *description
	welcomed, patchedUnder *description // the first of those, and that of the last patch
	grace                  time.Duration
	clock                  nodeClock
	patched                bool
	offer                  *protocol.Hello
	hello                  []uint32
	opens                  int
	queries                map[uint32]*opening
	claims                 map[string]json.RawMessage // that patches follow
	latest                 map[string]json.RawMessage // of the last token sent
}

type opening struct {
	*translate.Asked
	number  int // among the socket's, from 1
	mayLoad bool
	sent    time.Time
	closed  closing
	since   uint64       // the replica's version when it was opened
	under   *description // its schema then; nil for the welcome's
}

func (c *client) violate(promise verdict.Promise, row, format string, args ...any) {
	c.findings.Add(verdict.Violation{Promise: promise, Client: c.name, Version: c.current.position.Version,
		Row: row, Detail: fmt.Sprintf(format, args...)})
}

func (k *checker) readClient(path string) (*client, error) {
	c := &client{checker: k, name: strings.TrimSuffix(filepath.Base(path), history.Extension),
		schemas: map[string]*description{}, watches: map[int]*translate.Asked{}}
	c.ids = idCheck{client: c, inserters: map[string]*write{}}
	c.current = c.emptyState()
	ended := false
	for event, err := range history.Read(path) {
		if err == nil {
			ended = event.Kind == history.Ended
			err = c.take(event)
		}
		if err != nil {
			return nil, fmt.Errorf("the history of %s: %w", c.name, err)
		}
	}
	if !ended {
		return nil, fmt.Errorf("the history of %s has no end: its recorder was not closed", c.name)
	}
	return c, nil
}

func (c *client) emptyState() *state {
	return &state{client: c, rows: replica.NewRowSet(), complete: map[uint32]*translate.Asked{}}
}

func (c *client) take(event *history.Event) error {
	c.now = time.UnixMicro(cmp.Or(event.Arrived, event.Time))
	switch event.Kind {
	case history.Sent, history.Received:
		return c.frame(event)
	case history.Elected:
		c.tabs.elected(event.Tab)
	case history.Deposed:
		c.tabs.resigned(event.Tab)
	case history.Left:
		return c.left(event.Message)
	case history.Dialed:
		c.dialed = event.Addr
	case history.Throttled:
		c.throttled = true
	case history.Lagged:
		c.lagged = c.now
	case history.Wrote:
		return c.wrote(event)
	case history.Reported:
		return c.reported(event)
	case history.Watched:
		c.watches[event.Watch] = c.queries.Ask(event.Query, event.Params)
	case history.Showed:
		return c.showed(event)
	case history.Ended:
		if event.Stayed && c.manifest.Gap == "" {
			c.converged()
		}
	}
	return nil
}

func (c *client) frame(event *history.Event) error {
	if event.Kind == history.Received {
		if whole, err := c.inboxes.join(event); err != nil {
			c.violate(verdict.RightPatches, "", "the next patch is wrong: %v", err)
			return nil
		} else if !whole {
			return nil
		}
	}
	var message protocol.Message
	if event.Patch == nil {
		var err error
		if message, err = protocol.Unmarshal(event.Message); err != nil {
			return err
		}
	}
	hello, isHello := message.(*protocol.Hello)
	if isHello {
		c.inboxes.hello(event.Socket, hello)
		c.helloFromTab(event.Tab, event.Socket)
	}
	if b := c.tabs.deposed[event.Socket]; b != nil {
		defer c.follow(b)()
	}
	if isHello {
		c.hello(event, hello)
	}
	if c.socket == nil || c.socket.number != event.Socket {
		return nil // a client ignores a socket that it has left
	}
	if event.Kind == history.Received && message != nil {
		c.describe(event.Message)
	}
	switch m := message.(type) {
	case nil:
		c.patch(event.Patch)
	case *protocol.Welcome:
		c.welcome(m)
	case *protocol.Have:
		c.socket.content = m.Content
	case *protocol.Open:
		c.open(m.Queries, c.current.position.Version)
	case *protocol.Close:
		c.close(m.IDs, event.Queued)
	case *protocol.Beat:
		c.socket.clock.beat()
	case *protocol.Token:
		if !m.Extend {
			c.socket.latest = claimsOf(m.Token)
		}
	case *protocol.Write:
		c.sentWrite(m)
	case *protocol.Error:
		c.checkError(m)
		if c.socket = nil; m.Code == protocol.ClientExpired {
			c.expire()
		}
	}
	if event.Kind == history.Received && c.socket != nil {
		c.checkGrace(false)
	}
	return nil
}

func claimsOf(token string) map[string]json.RawMessage {
	var claims map[string]json.RawMessage
	if parts := strings.Split(token, "."); len(parts) == 3 {
		payload, _ := base64.RawURLEncoding.DecodeString(parts[1])
		_ = json.Unmarshal(payload, &claims) // a token that cannot be read has no claims
	}
	return claims
}

func (c *client) open(opened []protocol.Query, version uint64) {
	s := c.socket
	for _, q := range opened {
		s.opens++
		s.queries[q.ID] = &opening{Asked: c.queries.Ask(q.Query, q.Params), number: s.opens, sent: c.now,
			since: version, under: s.patchedUnder, mayLoad: q.MayLoad}
	}
}

// hello also goes back to the state that the client says it has, since it may not have kept the last patches.
func (c *client) hello(event *history.Event, hello *protocol.Hello) {
	claims := claimsOf(hello.Token)
	c.socket = &socket{number: event.Socket, tab: event.Tab, addr: c.dialed, offer: hello, content: hello.Content,
		queries: map[uint32]*opening{}, claims: claims, latest: claims}
	c.open(hello.Queries, hello.Position.Version)
	c.socket.hello = slices.Collect(maps.Keys(c.socket.queries))
	if s := c.resumedState(hello.Position); s != nil {
		c.current = s
	} else {
		c.socket = nil
	}
}

// resumedState returns the state that a hello names. If the client never had it, that is a violation, and the result is nil.
func (c *client) resumedState(position protocol.Position) *state {
	if position == (protocol.Position{}) {
		s := c.emptyState()
		s.settled = c.base
		return s
	}
	s := c.latestState(func(s *state) bool { return s.position == position })
	if s == nil {
		c.violate(verdict.RightPatches, "", "it resumed from %+v, where no patch had taken it", position)
	}
	return s
}

func (c *client) welcome(welcome *protocol.Welcome) {
	c.socket.epoch, c.socket.history, c.socket.welcomed = welcome.Epoch, welcome.History, c.socket.schema
	c.socket.grace = time.Duration(welcome.GraceMS) * time.Millisecond
	c.socket.clock.interval = time.Duration(cmp.Or(welcome.QuickBeatMS, welcome.BeatMS)) * time.Millisecond
	if c.group != "" && c.group != welcome.Client {
		c.base = max(c.base, c.current.settled)
		for c.base < uint64(len(c.writes)) && c.writes[c.base].outcome != "" {
			c.base++
		}
	}
	c.group = welcome.Client
}

func (c *client) patch(frame []byte) {
	next, patch, err := c.nextState(frame)
	if err != nil {
		// As a client does, the checker applies none of it and leaves the socket.
		c.violate(verdict.RightPatches, "", "the next patch is wrong: %v", err)
		c.socket = nil
		return
	}
	c.checkReset(patch)
	before := c.current
	c.current, c.states = next, append(c.states, next)
	if next.position.Epoch == before.position.Epoch && patch.Version < before.position.Version {
		c.violate(verdict.OnlyForward, "", "its version went back from %d", before.position.Version)
	}
	if patch.Claims {
		c.socket.claims = c.socket.latest
	}
	next.claims = c.socket.claims
	c.takeQueries(patch, before)
	if !c.beyondGap(patch.Version) {
		if i, real := slices.BinarySearch(c.commits, patch.Version); real {
			c.socket.clock.patch(time.UnixMicro(c.micros[i]))
		} else if patch.Version > c.manifest.Start {
			c.violate(verdict.OneVersion, "", "no commit ends at its version")
		}
		c.checkLedger(patch)
	}
	if patch.Ledger != nil {
		next.settled = c.base + patch.Ledger.Last
	}
	c.socket.patched, c.socket.patchedUnder = true, c.socket.schema
}

func (c *client) nextState(frame []byte) (*state, *protocol.Patch, error) {
	patch, at := new(protocol.Patch), c.current.position
	if err := patch.Decode(frame); err != nil {
		return nil, nil, err
	}
	switch {
	case patch.FromVersion != at.Version || patch.FromStep != at.Step:
		return nil, nil, fmt.Errorf("it starts from version %d, step %d, and the replica is at step %d",
			patch.FromVersion, patch.FromStep, at.Step)
	case c.socket.schema == nil:
		return nil, nil, errors.New("no welcome has come")
	case patch.First == c.socket.patched:
		return nil, nil, fmt.Errorf("its flag first is %v", patch.First)
	case patch.ByContent && (!patch.First || len(c.socket.content) == 0):
		return nil, nil, errors.New("it is by content, but is not the first patch or no content was given")
	case (at.Epoch != c.socket.epoch || at.History != c.socket.history) && !patch.Reset && !patch.ByContent &&
		c.current.rows.Len() > 0:
		return nil, nil, fmt.Errorf("it trusts a version of epoch %q, history %q, in epoch %q, history %q",
			at.Epoch, at.History, c.socket.epoch, c.socket.history)
	}
	under, err := c.socket.schema.in(c.eraAt(patch.Version))
	if err != nil {
		return nil, nil, err
	}
	next, err := c.current.apply(patch, under, c.socket.content)
	if err != nil {
		return nil, nil, err
	}
	if next.wholeDigest() != patch.Digest {
		return nil, nil, fmt.Errorf("its digest for version %d is %08x, and its rows give %08x",
			patch.Version, patch.Digest, next.wholeDigest())
	}
	next.position = protocol.Position{
		Epoch: c.socket.epoch, History: c.socket.history, Version: patch.Version, Step: at.Step + 1,
	}
	next.checkAt = patch.Version
	return next, patch, nil
}

func (c *client) takeQueries(patch *protocol.Patch, before *state) {
	if patch.First {
		clear(c.current.complete)
		for _, id := range c.socket.hello {
			if !slices.ContainsFunc(patch.Queries, func(q protocol.QueryState) bool { return q.ID == id }) {
				c.violate(verdict.QueriesAnswered, "", "the first patch has no state for query %d of the hello", id)
			}
		}
	}
	for _, told := range patch.Queries {
		q := c.socket.queries[told.ID]
		if q != nil {
			c.answered(q)
		}
		if q != nil && told.State == protocol.Refused {
			c.refused(q, told, before)
		}
		switch {
		case told.State == protocol.Complete && (q == nil || q.Err != nil):
			c.violate(verdict.QueriesAnswered, "", "query %d is called complete, but is not open or not well formed", told.ID)
			continue
		case told.State == protocol.Complete:
			c.current.complete[told.ID] = q.Asked
			c.answers.LoadOrStore(c.identity(q.Asked), c.name)
			continue
		case told.State == protocol.Loading:
			if q == nil || !c.socket.offer.Parts || c.current.complete[told.ID] != nil || patch.First && !q.mayLoad {
				c.violate(verdict.QueriesAnswered, "", "query %d is left loading, but is complete, is not open or may not be", told.ID)
			}
			continue
		case told.State == protocol.Refused && told.Code == protocol.Migrating: // the node keeps it
			delete(c.current.complete, told.ID)
			continue
		case told.State == protocol.Refused || q == nil:
		case q.closed.sent.IsZero():
			c.violate(verdict.QueriesAnswered, "", "query %d was dropped while open: %s", told.ID, q.Text)
		case c.now.Sub(q.closed.sent) < c.socket.grace-graceEarly && c.current.complete[told.ID] != nil:
			c.violate(verdict.GraceEnds, "", "query %d was dropped only %v after its close", told.ID, c.now.Sub(q.closed.sent))
		}
		delete(c.current.complete, told.ID)
		delete(c.socket.queries, told.ID)
	}
}

// converged checks a client that stayed, and adds its last state again, to be compared with the last commit.
func (c *client) converged() {
	for _, w := range c.writes {
		if w.outcome == "" {
			c.violate(verdict.Converges, "", "write %d never had an outcome", w.number)
		}
	}
	if c.socket == nil || !c.socket.patched {
		c.violate(verdict.Converges, "", "it ended with no working socket")
		return
	}
	c.checkGrace(true)
	for id, q := range c.socket.queries {
		if q.closed.sent.IsZero() && c.current.complete[id] == nil {
			c.violate(verdict.Converges, "", "query %d was never complete or refused: %s", id, q.Text)
		}
	}
	if _, err := c.socket.schema.in(c.eraAt(c.manifest.End)); err != nil {
		c.violate(verdict.Converges, "", "by the last commit, %v", err)
		return
	}
	last := *c.current
	last.final, last.checkAt, last.shows, last.rows = true, c.manifest.End, nil, last.rows.Copy()
	c.states = append(c.states, &last)
}
