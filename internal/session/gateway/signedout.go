package gateway

import (
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/internal/session/record"
	"github.com/levada-sync/levada/protocol"
)

var (
	errNothingPublic = unauthorized("no table is public, so a client needs a token")
	// The client would send the same write on its next socket, so it is given no time to retry.
	errSignedOutWrite = protocol.Errorf(protocol.Unauthorized, "a signed-out client cannot write")

	signedOutIdentity = auth.Identity{
		SignedOut: true, Claims: permit.SignedOutClaims(), Expires: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC),
	}
)

// signedOut returns the identity of a client with no token, if the rules give such a client anything to read.
func (s *Server) signedOut() (auth.Identity, error) {
	schema := s.schema()
	switch {
	case schema == nil:
		return auth.Identity{}, errNotReady
	case !s.claims.rulesOf(schema).HasPublicTables():
		return auth.Identity{}, errNothingPublic
	}
	return signedOutIdentity, nil
}

// account names who is charged for all that the client takes of the node. A signed-out client could make up any number
// of names or client ids, so it is charged by its network address. Its client id is not tied to that, so it can roam.
func (c *credentials) account() string {
	if !c.who.SignedOut {
		return c.who.User
	}
	return "signed out at " + admit.NetworkOf(c.source).String()
}

// records returns where the client's record is kept, or nil. Nobody unknown must be able to make a node write to
// Postgres, so a signed-out client has none, and is resumed by the contents of its replica.
func (c *credentials) records() *record.Store {
	if c.who.SignedOut {
		return nil
	}
	return c.server.cfg.Records
}

// sourceOf returns the address that the outermost of so many proxies saw. Each appends the address of its peer to
// X-Forwarded-For, so whatever comes before those entries is the client's own claim.
func sourceOf(r *http.Request, proxies int) netip.Addr {
	source := r.RemoteAddr
	if forwarded := r.Header.Values("X-Forwarded-For"); proxies > 0 && len(forwarded) > 0 {
		hops := strings.Split(strings.Join(forwarded, ","), ",")
		source = strings.TrimSpace(hops[max(len(hops)-proxies, 0)])
	}
	if withPort, err := netip.ParseAddrPort(source); err == nil {
		return withPort.Addr().Unmap()
	}
	addr, _ := netip.ParseAddr(source) // all that cannot be read share one account
	return addr.Unmap()
}
