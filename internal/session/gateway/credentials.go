package gateway

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

var errTokenExpired = protocol.Errorf(protocol.TokenExpired, "the token has expired")

// unauthorized refuses a token for now. A node cannot tell a forged token from one whose key is not listed yet, or whose secret
// or issuer the next node has. So the client tries again with a fresh token, but no sooner than in a second.
func unauthorized(reason string) *protocol.Error {
	refusal := protocol.Errorf(protocol.Unauthorized, "%.200s", reason)
	refusal.RetryMS = time.Second.Milliseconds()
	return refusal
}

// credentials is who is at the other end of a socket. It belongs to the session's goroutine, but any may call expired.
//
// Invariant: from the first good token on, the user never changes.
type credentials struct {
	server  *Server
	source  netip.Addr // of the client, as far as the node can tell
	who     auth.Identity
	expires atomic.Int64 // when the token does, or the last that extends it, in Unix milliseconds
	own     atomic.Int64 // the same without extensions
	claims  atomic.Value // who.Claims, for any goroutine

	client string
	suffix string    // that its id has after what is signed
	issued time.Time // when that id was
	holds  bool      // as in protocol.Hello

}

// expired disregards extensions if the rules have come to tell the tokens apart since.
func (c *credentials) expired(now time.Time) bool {
	at := now.UnixMilli()
	return at >= c.expires.Load() || at >= c.own.Load() && c.server.claims.readsOwn(c.server.schema())
}

// accept takes a socket's first token.
func (c *credentials) accept(ctx context.Context, token string) (err error) {
	if c.who, err = c.verify(ctx, token); err == nil {
		c.claims.Store(c.who.Claims)
		c.own.Store(c.who.Expires.UnixMilli())
		c.expires.Store(c.who.Expires.UnixMilli())
	}
	return err
}

// renew takes a further token, and calls apply with its claims.
func (c *credentials) renew(ctx context.Context, token string, apply func(query.Values)) error {
	who, err := c.verify(ctx, token)
	if err != nil {
		return err
	}
	if who.User != c.who.User {
		return protocol.Errorf(protocol.WrongUser, "a fresh token must have the sub of the first")
	}
	c.who = who
	c.claims.Store(who.Claims)
	// The engine may keep us waiting, and serves the old claims meanwhile. They must not outlive their own token.
	c.expires.Store(min(c.expires.Load(), who.Expires.UnixMilli()))
	apply(who.Claims)
	c.own.Store(who.Expires.UnixMilli())
	c.expires.Store(who.Expires.UnixMilli())
	return nil
}

// extend lets the claims in force last as long as a token that has the same, and returns that token's identity. It passes
// over any other token, which the client will offer in earnest later. It may run while the session waits for the engine.
func (c *credentials) extend(ctx context.Context, token string) (_ auth.Identity, ok bool) {
	who, err := c.verify(ctx, token)
	if err != nil || !maps.EqualFunc(lasting(who.Claims), lasting(c.who.Claims), slices.Equal) {
		return who, false
	}
	if c.server.claims.readsOwn(c.server.schema()) {
		return who, false
	}
	c.expires.Store(max(c.expires.Load(), who.Expires.UnixMilli()))
	return who, true
}

// ownClaims describe a token, and not its user. A configuration that reads one can tell any two tokens apart.
var (
	ownClaims     = []string{"exp", "iat", "nbf", "jti"}
	readsOwnClaim = regexp.MustCompile(`"auth"\s*:\s*"(` + strings.Join(ownClaims, "|") + `)[".]`)
)

func lasting(claims query.Values) query.Values {
	claims = maps.Clone(claims)
	for _, name := range ownClaims {
		delete(claims, name)
	}
	return claims
}

func (c *credentials) verify(ctx context.Context, token string) (auth.Identity, error) {
	if token == protocol.SignedOut {
		return c.server.signedOut()
	}
	who, err := c.server.cfg.Verifier.Verify(ctx, token)
	switch {
	case errors.Is(err, auth.ErrExpired):
		return who, errTokenExpired
	case errors.Is(err, auth.ErrNoKeys):
		return who, unavailable("%v", auth.ErrNoKeys)
	case err != nil:
		return who, unauthorized(err.Error())
	}
	c.server.claims.check(c.server.schema(), who, &c.server.cfg)
	return who, nil
}

// lastWrites returns how far the ledger has come under the ids that a client has given up. It passes over an id that this
// installation has not issued to the user: the ledger may outlive tables that a restore has replaced, but its secret does not.
func (c *credentials) lastWrites(former []string) (map[string]uint64, error) {
	var own []string
	for _, client := range former[:min(len(former), protocol.MaxFormer)] {
		_, err := auth.CheckClient(c.server.cfg.Secret(), c.who.User, client)
		if earlier := c.server.cfg.EarlierSecret; err != nil && earlier != nil && earlier() != nil {
			_, err = auth.CheckClient(earlier(), c.who.User, client)
		}
		if err == nil {
			own = append(own, client)
		}
	}
	if len(own) == 0 {
		return nil, nil
	}
	last := c.server.cfg.LastWrites(own)
	if last == nil {
		return nil, errNotReady
	}
	return last, nil
}

// identify checks that a hello's client id is the user's, or issues one if the hello has none.
func (c *credentials) identify(ctx context.Context, hello *protocol.Hello) (err error) {
	secret := c.server.cfg.Secret()
	if secret == nil {
		return errNotReady
	}
	if c.client, c.holds = hello.Client, hello.Holds; c.client == "" {
		c.client = auth.IssueClient(secret, c.who.User, c.server.issueTime(ctx)) + c.suffix
	} else if !c.holds {
		return errCannotHold
	}
	switch c.issued, err = auth.CheckClient(secret, c.who.User, strings.TrimSuffix(c.client, c.suffix)); {
	case errors.Is(err, auth.ErrForeignClient):
		return c.answerForeign(ctx)
	case err != nil:
		return protocol.Errorf(protocol.WrongUser, "%v", err)
	}
	return nil
}

func (s *Server) issueTime(ctx context.Context) time.Time {
	if s.cfg.IssueTime == nil {
		return time.Now()
	}
	return s.cfg.IssueTime(ctx)
}

// answerForeign answers an id that the node's secret has not signed.
func (c *credentials) answerForeign(ctx context.Context) *protocol.Error {
	answer := protocol.Errorf(protocol.ClientExpired, "%v", auth.ErrForeignClient)
	if c.server.cfg.Expiry != nil && !c.who.SignedOut {
		answer = c.server.cfg.Expiry(ctx, *answer, c.who.User, func(secret []byte) bool {
			_, err := auth.CheckClient(secret, c.who.User, strings.TrimSuffix(c.client, c.suffix))
			return err == nil
		})
	}
	return answer
}

// errCannotHold is for a client that would lose a held write, as soon as it may have one: when it writes, or comes back with an id.
// It stops with its queue and its position as they are, so that the next release can judge those writes.
var errCannotHold = protocol.Errorf(protocol.OldProtocol, "this client cannot keep a write that a restore holds: upgrade the app")
