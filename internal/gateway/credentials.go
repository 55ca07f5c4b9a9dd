package gateway

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/auth"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

var errTokenExpired = protocol.Errorf(protocol.TokenExpired, "the token has expired")

// credentials is who is at the other end of a socket. It belongs to the session's goroutine, but any may call expired.
//
// Invariant: from the first good token on, the user never changes.
type credentials struct {
	server  *Server
	source  netip.Addr // of the client, as far as the node can tell
	who     auth.Identity
	expires atomic.Int64 // when the token does, in Unix milliseconds

	client string
	issued time.Time // when that id was
}

func (c *credentials) expired(now time.Time) bool { return now.UnixMilli() >= c.expires.Load() }

// accept takes a socket's first token.
func (c *credentials) accept(ctx context.Context, token string) (err error) {
	if c.who, err = c.verify(ctx, token); err == nil {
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
	// The engine may keep us waiting, and serves the old claims meanwhile. They must not outlive their own token.
	c.expires.Store(min(c.expires.Load(), who.Expires.UnixMilli()))
	apply(who.Claims)
	c.expires.Store(who.Expires.UnixMilli())
	return nil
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
		return who, protocol.Errorf(protocol.Unauthorized, "%.200s", err)
	}
	c.server.claims.check(c.server.schema(), who, c.server.cfg.Log)
	return who, nil
}

// identify checks that a hello's client id is the user's, or issues one if the hello has none.
func (c *credentials) identify(client string) (err error) {
	secret := c.server.cfg.Secret()
	if secret == nil {
		return errNotReady
	}
	if c.client = client; c.client == "" {
		c.client = auth.IssueClient(secret, c.who.User, time.Now())
	}
	switch c.issued, err = auth.CheckClient(secret, c.who.User, c.client); {
	case errors.Is(err, auth.ErrForeignClient):
		return protocol.Errorf(protocol.ClientExpired, "%v", err)
	case err != nil:
		return protocol.Errorf(protocol.WrongUser, "%v", err)
	}
	return nil
}
