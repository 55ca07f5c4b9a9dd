package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"github.com/levada-sync/levada/internal/redact"
)

// publicMethods has no HMAC, with which anyone could sign by using a public key as the secret.
var publicMethods = []string{
	"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA",
}

const (
	keyRefresh      = 10 * time.Minute // how long a withdrawn key may still be accepted
	unknownKeyGap   = 5 * time.Second  // between fetches that tokens with an unknown key id can cause
	keyFetchTimeout = 2 * time.Second
)

// keySet is the keys behind a JWKS URL. While the URL is out of reach, those fetched last stay in use.
type keySet struct {
	keys     keyfunc.Keyfunc
	failures atomic.Int64 // of fetching
}

func fetchKeys(ctx context.Context, url string, log *slog.Logger) (*keySet, error) {
	s := new(keySet)
	failed := func(_ context.Context, err error) {
		s.failures.Add(1)
		cmp.Or(log, slog.Default()).Warn("cannot fetch the keys for tokens; check auth.jwks_url", "error", redact.Error(err))
	}
	var err error
	s.keys, err = keyfunc.NewDefaultOverrideCtx(ctx, []string{url}, keyfunc.Override{
		HTTPTimeout:             keyFetchTimeout,
		RateLimitWaitMax:        keyFetchTimeout,
		RefreshInterval:         keyRefresh,
		RefreshUnknownKID:       rate.NewLimiter(rate.Every(unknownKeyGap), 1),
		RefreshErrorHandlerFunc: func(string) func(context.Context, error) { return failed },
	})
	if err != nil {
		return nil, fmt.Errorf("auth.jwks_url: %w", redact.Error(err))
	}
	return s, nil
}

// find calls a key unknown only if the URL was just asked for it. Otherwise the issuer may have added it since.
func (s *keySet) find(ctx context.Context, token *jwt.Token) (any, error) {
	failures := s.failures.Load()
	key, err := s.keys.KeyfuncCtx(ctx)(token)
	if errors.Is(err, jwkset.ErrKeyNotFound) && s.failures.Load() == failures {
		return nil, errors.New("auth.jwks_url has no key with the token's key id")
	}
	if all, unnamed := key.(jwt.VerificationKeySet); err != nil || unnamed && len(all.Keys) == 0 {
		return nil, ErrNoKeys
	}
	return key, nil
}
