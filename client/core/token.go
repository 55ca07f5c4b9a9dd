package core

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

const (
	minTokenGap     = 100 * time.Millisecond
	maxTokenBackoff = 5 * time.Second
	// A token that looks expired may only show that this device's clock is wrong. The node is the judge of that.
	expiredTokenGap = 30 * time.Second
	// All of an app's clients may be refused at once, and its token endpoint is not sized as the nodes are.
	refusalsPerToken = 4
)

// token is the client's credential.
type token struct {
	driver *driver

	refusal  *protocol.Error // as Status.Unauthorized
	refusals int             // since the client was last live

	text      string    // empty while a fresh one is needed
	expiry    float64   // its "exp", or 0
	refreshAt time.Time // zero while the app is being asked, or if the token never expires
	failures  int
	user      string // the "sub" of the tokens under which the pending writes were made, once there has been one
	vouched   bool   // the user is from Config.User or a token, and not only from the saved state, which may be the last user's

	offered string // the last one sent on the present socket
	// unanswered is set until a patch follows the offered token. No other is offered meanwhile, since a patch does
	// not say which token it follows.
	unanswered bool
	lasts      float64 // the latest expiry that the node has been shown
}

func (t *token) offer() string {
	t.offered, t.unanswered, t.lasts = t.text, true, t.expiry
	return t.text
}

// SetToken gives the client a token, asked for or not. A live socket gets it at once.
func (c *Core) SetToken(now time.Time, text string) {
	if text == "" {
		c.TokenFailed(now)
		return
	}
	if text == protocol.SignedOut && c.token.user == "" {
		c.writes.rejectOwnerless(c.client)
	}
	// A node refuses another user's token on a live socket. But the next hello may have no id, or one that has expired.
	user := userOf(claimsOf(text))
	if !c.token.vouched && isSavedAs(user, c.token.user) {
		c.token.user = user
	}
	if c.config.User != "" && user != "" && user != c.config.User && !c.driver.live() {
		c.stopped = anothersToken(user, c.config.User)
		return
	}
	if !c.driver.live() && (user != "" || text == protocol.SignedOut) && user != c.token.user {
		if c.token.user != "" && c.writes.unsaved() {
			c.stopped = anothersWrites(c.token.user)
			return
		}
		if c.token.user != "" && !c.token.vouched { // the saved state has proved to be another user's
			c.client, c.position, c.synced = "", protocol.Position{}, syncedRows{driver: &c.driver, salt: c.synced.salt}
			c.writes.forgetGroup()
			c.queries.empty()
		} else if c.token.user != "" && user != "" && c.client != "" {
			c.stopped = anothersToken(user, c.token.user)
			return
		}
		c.writes.kept = keptList{changed: true} // any rejected writes are the last user's
		c.writes.log.marks = markList{}
		c.token.user, c.driver.out.Save = user, c.driver.out.Save || len(c.writes.pending) > 0
	}
	c.token.vouched = c.token.vouched || user != ""
	c.driver.now, c.token.text, c.token.expiry, c.token.failures, c.token.refreshAt = now, text, 0, 0, time.Time{}
	if json.Unmarshal(claimsOf(text)["exp"], &c.token.expiry) != nil {
		return
	}
	const year = 365 * 24 * 3600
	left := time.Duration(min(max(c.token.expiry-float64(now.UnixMilli())/1e3, 0), year) * float64(time.Second))
	if left == 0 {
		c.token.refreshAt = now.Add(expiredTokenGap)
		return
	}
	c.token.refreshAt = now.Add(max(c.driver.between(left/10*6, left/10*8), minTokenGap))
}

// userOf returns the claim "sub", which is a string or a number.
func userOf(claims replica.Values) (user string) {
	sub := claims["sub"]
	if json.Unmarshal(sub, &user) != nil {
		return string(sub)
	}
	return user
}

// isSavedAs reports whether a saved state's user is this one. An earlier client saved it with the escapes of its token's JSON.
func isSavedAs(user, saved string) bool {
	var decoded string
	return user == saved || json.Unmarshal([]byte(`"`+saved+`"`), &decoded) == nil && user == decoded
}

// forgetGroup leaves what belongs to this process. No write may be pending or held.
func (ws *writes) forgetGroup() {
	*ws = writes{driver: ws.driver, synced: ws.synced, mutators: ws.mutators, lastRef: ws.lastRef, seen: ws.seen, launch: ws.launch}
}

func anothersToken(user, own string) *protocol.Error {
	return protocol.Errorf(protocol.WrongUser, "the token is that of the user %s, and not of %s", user, own)
}

func anothersWrites(user string) *protocol.Error {
	return protocol.Errorf(protocol.WrongUser, "the pending or held writes are those of the user %s; give each user a Storage of their own", user)
}

// TokenFailed reports that the app could not give a token. The client keeps the one that it has, and asks again.
func (c *Core) TokenFailed(now time.Time) {
	backoff := min(2*minTokenGap<<min(c.token.failures, 16), maxTokenBackoff)
	c.driver.now, c.token.refreshAt = now, now.Add(c.driver.between(backoff/2, backoff))
	c.token.failures++
}

// RefreshToken asks the app for a token now, as when the user's claims have changed.
func (c *Core) RefreshToken(now time.Time) { c.driver.now, c.token.refreshAt = now, now }

// IsSignedOut reports whether the app has said that there is no user.
func (c *Core) IsSignedOut() bool { return c.token.text == protocol.SignedOut }

func (t *token) discard() { t.text, t.refreshAt = "", t.driver.now }

// refused asks for a fresh token after each of the first two refusals, and then only now and then.
func (t *token) refused(reason *protocol.Error) {
	if t.refusal, t.refusals = reason, t.refusals+1; t.refusals <= 2 || t.refusals%refusalsPerToken == 0 {
		t.discard()
	}
}

// send follows a welcome. A busy node may take longer to answer a token than that lasts, so a newer one extends it.
func (t *token) send() {
	switch {
	case t.text == t.offered:
	case !t.unanswered:
		t.driver.send(&protocol.Token{Token: t.offer()})
	case t.expiry > t.lasts:
		t.lasts = t.expiry
		t.driver.send(&protocol.Token{Token: t.text, Extend: true})
	}
}

// waits reports whether the node has yet to be offered the latest token. A write would then run under former claims.
func (t *token) waits() bool { return t.text != "" && t.text != t.offered }

// claimsOf reads a JWT without checking it, which is the node's job. Queries need the claims to be answered here.
func claimsOf(text string) (claims replica.Values) {
	if parts := strings.Split(text, "."); len(parts) == 3 {
		if payload, err := base64.RawURLEncoding.DecodeString(parts[1]); err == nil {
			_ = json.Unmarshal(payload, &claims) // the node will refuse such a token
		}
	}
	return claims
}
