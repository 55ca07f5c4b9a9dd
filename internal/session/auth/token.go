// Package auth says who a client is. It verifies the app's JWTs, and issues and checks client ids.
//
// Nothing here changes after it is made, except the keys fetched from a JWKS URL. Any goroutine may use any of it.
package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/levada-sync/levada/internal/query"
)

// MaxTokenBytes bounds what a socket keeps of its token, and the work that a stranger can ask for.
const MaxTokenBytes = 16 << 10

// anyAudience is how a configuration says that it leaves the audience unchecked on purpose.
const anyAudience = "*"

// clockLeeway is how far the issuer's clock may be ahead of ours. Expiry gets none.
const clockLeeway = time.Minute

var (
	// ErrExpired is returned for a token that is right but for its age, or has expired and may be of a retired key.
	ErrExpired = errors.New("the token has expired")
	// ErrNoKeys is returned when a token cannot be judged yet, so that the client should try again.
	ErrNoKeys = errors.New("the token's key could not be fetched from auth.jwks_url")
)

// Config says which tokens are accepted. Exactly one of Secret and JWKSURL is set.
type Config struct {
	Secret   string `json:"secret,omitempty"`
	JWKSURL  string `json:"jwks_url,omitempty"`
	Issuer   string `json:"issuer,omitempty"`
	Audience string `json:"audience,omitempty"`

	// OtherSecrets are accepted beside Secret, so that the nodes and the backend need not change theirs at the same time.
	OtherSecrets []string `json:"other_secrets,omitempty"`
}

// Identity is what a verified token says.
type Identity struct {
	SignedOut bool // there is no token, and User is empty

	User    string       // the sub claim; 7 and "7" are the same user
	Claims  query.Values // as they were signed, so that large numbers stay exact
	Token   string
	Expires time.Time
}

// Verifier checks tokens.
type Verifier struct {
	parser *jwt.Parser
	key    jwt.Keyfunc
	keys   *keySet // nil with a secret
}

// NewVerifier returns a Verifier, which keeps the keys of a JWKS URL fresh until ctx ends.
func NewVerifier(ctx context.Context, cfg Config, log *slog.Logger) (*Verifier, error) {
	if (cfg.Secret == "") == (cfg.JWKSURL == "") {
		return nil, errors.New("set exactly one of auth.secret and auth.jwks_url")
	}
	options := []jwt.ParserOption{jwt.WithExpirationRequired(), jwt.WithLeeway(clockLeeway)}
	if cfg.Issuer != "" {
		options = append(options, jwt.WithIssuer(cfg.Issuer))
	}
	if cfg.Audience != "" && cfg.Audience != anyAudience {
		options = append(options, jwt.WithAudience(cfg.Audience))
	}
	if cfg.Secret != "" {
		secrets := jwt.VerificationKeySet{Keys: []jwt.VerificationKey{[]byte(cfg.Secret)}}
		for _, other := range cfg.OtherSecrets {
			secrets.Keys = append(secrets.Keys, []byte(other))
		}
		return &Verifier{
			parser: jwt.NewParser(append(options, jwt.WithValidMethods([]string{"HS256"}))...),
			key:    func(*jwt.Token) (any, error) { return secrets, nil },
		}, nil
	}
	keys, err := fetchKeys(ctx, cfg.JWKSURL, log)
	if err != nil {
		return nil, err
	}
	options = append(options, jwt.WithValidMethods(publicMethods))
	return &Verifier{parser: jwt.NewParser(options...), key: keys.find, keys: keys}, nil
}

// Verify checks a token's signature, algorithm, expiry, issuer and audience.
func (v *Verifier) Verify(ctx context.Context, token string) (Identity, error) {
	if len(token) > MaxTokenBytes {
		return Identity{}, fmt.Errorf("the token is longer than %d bytes", MaxTokenBytes)
	}
	c, err := v.parse(ctx, token)
	switch {
	case errors.Is(err, jwt.ErrTokenExpired):
		return Identity{}, ErrExpired
	case err != nil:
		return Identity{}, err
	case !time.Now().Before(c.ExpiresAt.Time):
		return Identity{}, ErrExpired
	}
	user, ok := userOf(c.all["sub"])
	if !ok {
		return Identity{}, errors.New("the token needs a sub claim that is a string or an integer")
	}
	return Identity{User: user, Claims: c.all, Token: token, Expires: c.ExpiresAt.Time}, nil
}

// parse allows for an issuer that adds and retires keys.
func (v *Verifier) parse(ctx context.Context, token string) (c claims, err error) {
	wellFormed := false // and of an accepted algorithm
	signed := func() bool {
		c = claims{}
		_, err = v.parser.ParseWithClaims(token, &c, func(t *jwt.Token) (any, error) {
			wellFormed = true
			return v.key(t)
		})
		return !errors.Is(err, errUnknownKey) && !errors.Is(err, jwt.ErrTokenSignatureInvalid)
	}
	if signed() || !wellFormed || v.keys == nil {
		return c, err
	}
	// A key is retired when its tokens have expired, but a device that was away still has one, and needs a fresh one.
	if c.ExpiresAt != nil && !time.Now().Before(c.ExpiresAt.Time) {
		return c, ErrExpired
	}
	if doubt := v.keys.lookAgain(ctx, signed); doubt != nil {
		return c, doubt
	}
	return c, err
}

// claims keeps every claim as raw JSON, beside those that the parser validates.
type claims struct {
	jwt.RegisteredClaims
	all query.Values
}

func (c *claims) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, &c.all); err != nil {
		return err
	}
	for name, field := range map[string]any{
		"exp": &c.ExpiresAt, "nbf": &c.NotBefore, "iss": &c.Issuer, "aud": &c.Audience,
	} {
		if raw, ok := c.all[name]; ok {
			if err := json.Unmarshal(raw, field); err != nil {
				return fmt.Errorf("claim %s: %w", name, err)
			}
		}
	}
	return nil
}

func userOf(sub json.RawMessage) (user string, ok bool) {
	if json.Unmarshal(sub, &user) == nil {
		return user, user != ""
	}
	return string(sub), plainInteger.Match(sub)
}

// plainInteger has one spelling of each integer. JSON has more, such as 2.0 and 2e0, which would count as other users.
var plainInteger = regexp.MustCompile(`^(0|-?[1-9][0-9]*)$`)

// Sign makes a development token that a Verifier with the same Config accepts.
func Sign(cfg Config, values query.Values, expires time.Time) (string, error) {
	if cfg.Secret == "" {
		return "", errors.New("only a configuration with auth.secret can sign tokens")
	}
	signed := jwt.MapClaims{"exp": json.RawMessage(strconv.FormatInt(expires.Unix(), 10))}
	if cfg.Issuer != "" {
		signed["iss"] = cfg.Issuer
	}
	if cfg.Audience != "" {
		signed["aud"] = cfg.Audience
	}
	for name, value := range values {
		signed[name] = value
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, signed).SignedString([]byte(cfg.Secret))
}
