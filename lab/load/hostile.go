package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"github.com/golang-jwt/jwt/v5"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/network"
	"github.com/levada-sync/levada/protocol"
)

const (
	attacked = "a hostile client made an attack"

	attackLength = 4 * time.Second
	attackGap    = 20 * time.Millisecond // between two messages of a flood, which is far over every rate
	floodSockets = 8
	idleSockets  = 50
)

// attacker is a hostile user's sockets beside its device. It knows the schema, and has a valid token of its own.
type attacker struct {
	user   *user
	addr   string
	tables []*row.Table
}

var attacks = []func(*attacker, context.Context){
	(*attacker).forgeTokens, (*attacker).stealGroup, (*attacker).sendGarbage, (*attacker).connectAndIdle,
	(*attacker).reconnect, (*attacker).openBombs, (*attacker).neverRead, (*attacker).stormTokens,
	(*attacker).floodWrites,
}

// attack has a full client pry, so that the checker compares all that it gets with the read rules. A thin one makes
// every attack in turn, and keeps some costly queries open all the while.
func attack(ctx context.Context, u *user) {
	u.mu.Lock()
	_, isThin := u.device.(*thin)
	schema := u.replica.schema
	u.mu.Unlock()
	if !isThin || schema == nil {
		keepAsking(ctx, u, prying, func(protocol.QueryState) { u.crowd.tally.Event("a prying query was answered") })
		return
	}
	nodes := u.crowd.plan.Nodes
	a := &attacker{user: u, addr: nodes[rand.N(len(nodes))], tables: schema.queried}
	a.greet(ctx, a.hello(a.bombs(100)), true)
	for turn := rand.N(len(attacks)); ctx.Err() == nil; turn++ {
		ctx, cancel := context.WithTimeout(ctx, attackLength)
		attacks[turn%len(attacks)](a, ctx)
		u.crowd.tally.Event(attacked)
		<-ctx.Done()
		cancel()
	}
}

func (a *attacker) hello(queries []protocol.Query) *protocol.Hello {
	return &protocol.Hello{Protocol: protocol.Version, Token: a.user.token(), Queries: queries, Holds: true}
}

// dial returns a socket that lasts as long as ctx, or nil.
func (a *attacker) dial(ctx context.Context) *network.Socket {
	dialing, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	s, err := network.DialSocket(dialing, &network.Uplink{Dialer: a.user.crowd.dialer}, a.addr, "", nil)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, s.Close)
	return s
}

func (a *attacker) greet(ctx context.Context, hello *protocol.Hello, read bool) *network.Socket {
	s := a.dial(ctx)
	if s == nil {
		return nil
	}
	s.Send(hello)
	if read {
		go func() {
			for s.Receive(func([]byte, bool) error { return nil }) == nil {
			}
		}()
	}
	return s
}

// mustBeRefused counts anything but an error or a beat as a violation.
func (a *attacker) mustBeRefused(ctx context.Context, promise verdict.Promise, what string, hello *protocol.Hello) {
	s := a.greet(ctx, hello, false)
	for s != nil && s.Receive(func(frame []byte, _ bool) error {
		switch message, _ := protocol.Unmarshal(frame); message.(type) {
		case *protocol.Beat:
			return nil
		case *protocol.Error:
			a.user.crowd.tally.Event("a hostile hello was refused")
		default:
			a.user.crowd.violation(a.user, promise, "a node took "+what, fmt.Sprintf("%.100q", frame))
		}
		return errors.New("done")
	}) == nil {
	}
}

func (a *attacker) forgeTokens(ctx context.Context) {
	sign := func(method jwt.SigningMethod, key any, life time.Duration) string {
		claims := jwt.MapClaims{"sub": a.user.claims["sub"], "exp": time.Now().Add(life).Unix()}
		token, _ := jwt.NewWithClaims(method, claims).SignedString(key) // the key fits the method
		return token
	}
	secret := []byte(a.user.crowd.plan.Secret)
	spliced := strings.Split(a.user.token(), ".")
	spliced[1] = strings.Split(sign(jwt.SigningMethodHS256, secret, time.Hour), ".")[1]
	for what, token := range map[string]string{
		"an unsigned token":           sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, time.Hour),
		"a wrongly signed token":      sign(jwt.SigningMethodHS256, []byte("a guess"), time.Hour),
		"an expired token":            sign(jwt.SigningMethodHS256, secret, -time.Hour),
		"a token with other's claims": strings.Join(spliced, "."),
	} {
		a.mustBeRefused(ctx, verdict.OnlyGoodTokens, what, &protocol.Hello{Protocol: protocol.Version, Token: token})
	}
}

// stealGroup would get another user's record and ledger, and end its socket.
func (a *attacker) stealGroup(ctx context.Context) {
	seats := a.user.crowd.seats
	for range 10 {
		victim, hello := seats[rand.N(len(seats))].Load(), a.hello(nil)
		victim.mu.Lock()
		if t, ok := victim.device.(*thin); ok && !bytes.Equal(victim.claims["sub"], a.user.claims["sub"]) {
			hello.Client, hello.Position, hello.Held = t.client, victim.replica.position, new(protocol.Held)
		}
		victim.mu.Unlock()
		if hello.Client != "" {
			a.mustBeRefused(ctx, verdict.OwnClientID, "another user's client id", hello)
		}
	}
}

// sendGarbage sends good messages with a few bytes changed, and then noise in place of a frame.
func (a *attacker) sendGarbage(ctx context.Context) {
	for range 20 {
		s := a.greet(ctx, a.hello(nil), true)
		if s == nil || !measure.Sleep(ctx, attackGap) {
			return
		}
		text, _ := protocol.Marshal(&protocol.Open{Queries: []protocol.Query{{Query: prying(a.tables)}}})
		for range 1 + rand.N(3) {
			text[rand.N(len(text))] = byte(rand.N(128))
		}
		s.SendFrame(ws.NewTextFrame(text))
		measure.Sleep(ctx, attackGap)
		_, _ = s.Conn.Write(text)
	}
}

func (a *attacker) connectAndIdle(ctx context.Context) {
	for range idleSockets {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", a.addr); err == nil {
			context.AfterFunc(ctx, func() { _ = conn.Close() })
		}
	}
}

// reconnect hangs up on each load as soon as it has begun.
func (a *attacker) reconnect(ctx context.Context) {
	for hello := a.hello(a.bombs(5)); ctx.Err() == nil; {
		brief, cancel := context.WithTimeout(ctx, 5*attackGap)
		a.greet(brief, hello, true)
		<-brief.Done()
		cancel()
	}
}

// flood sends a message on each of several sockets, again and again. A socket whose backlog grows too long closes.
func (a *attacker) flood(ctx context.Context, queries int, message func(n int) protocol.Message) {
	var sockets []*network.Socket
	for range floodSockets {
		if s := a.greet(ctx, a.hello(a.bombs(queries)), true); s != nil {
			sockets = append(sockets, s)
		}
	}
	for n := 1; measure.Sleep(ctx, attackGap); n++ {
		frame := network.CompileMessage(message(n)) // once, since the attackers share their process with the clients that are timed
		for _, s := range sockets {
			s.SendBytes(frame)
		}
	}
}

func (a *attacker) openBombs(ctx context.Context) {
	a.flood(ctx, 0, func(int) protocol.Message { return &protocol.Open{Queries: a.bombs(3)} })
}

func (a *attacker) stormTokens(ctx context.Context) {
	a.flood(ctx, 30, func(int) protocol.Message { return &protocol.Token{Token: a.user.token()} })
}

// floodWrites names a column that no table has, so each write is a rejection to be committed.
func (a *attacker) floodWrites(ctx context.Context) {
	a.flood(ctx, 0, func(n int) protocol.Message {
		op := protocol.Op{Insert: pick(a.tables).Name, Row: map[string]json.RawMessage{`"); DROP --`: []byte("1")}}
		return &protocol.Write{ID: uint64(n), Settled: uint64(n - 1), Ops: []protocol.Op{op}}
	})
}

func (a *attacker) neverRead(ctx context.Context) {
	var queries []protocol.Query
	for i, table := range a.tables {
		whole := encode(object{"from": table.Name, "limit": 20_000})
		queries = append(queries, protocol.Query{ID: uint32(i), Query: whole})
	}
	for range floodSockets {
		a.greet(ctx, a.hello(queries), false)
	}
}
