package auth

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"

	"github.com/levada-sync/levada/internal/sys/redact"
)

// publicMethods has no HMAC, with which anyone could sign by using a public key as the secret.
var publicMethods = []string{
	"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA",
}

const (
	keyRefresh      = 10 * time.Minute // how long a withdrawn key may still be accepted
	keyRetry        = 30 * time.Second // replaces keyRefresh after a fetch that failed
	keyFetchGap     = 5 * time.Second  // between fetches, however many tokens of unknown keys come
	keyFetchTimeout = 30 * time.Second
	keyWait         = 2 * time.Second // how long a token, or a node that starts, waits for a fetch; the fetch goes on
	maxKeySetBytes  = 16 << 20
)

var errUnknownKey = errors.New("auth.jwks_url has no key with the token's key id and algorithm")

// keySet is the keys behind a JWKS URL. While the URL is out of reach, those fetched last stay in use.
// Only one goroutine fetches at a time.
type keySet struct {
	request *http.Request
	log     *slog.Logger
	keys    atomic.Pointer[[]jwkset.JWK]
	next    atomic.Pointer[fetch] // has not begun
	latest  atomic.Pointer[fetch] // has begun, and may have ended
}

// fetch is one request to the URL, which all tokens that wait for it share.
type fetch struct {
	wanted chan struct{} // has a value once a token waits
	done   chan struct{}
	ok     bool // set before done is closed
}

func newFetch() *fetch { return &fetch{wanted: make(chan struct{}, 1), done: make(chan struct{})} }

func fetchKeys(ctx context.Context, url string, log *slog.Logger) (*keySet, error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, fmt.Errorf("auth.jwks_url: %w", redact.Error(err))
	}
	request.Close = true // a kept connection that has died silently would fail every later fetch
	s := &keySet{request: request, log: cmp.Or(log, slog.Default())}
	first := newFetch()
	s.keys.Store(new([]jwkset.JWK))
	s.next.Store(first)
	s.latest.Store(first)
	go s.keepFresh(ctx)
	select {
	case <-first.done:
	case <-time.After(keyWait):
	}
	return s, nil
}

func (s *keySet) keepFresh(ctx context.Context) {
	ok := s.refresh(ctx)
	for {
		due := keyRefresh
		if !ok {
			due = keyRetry
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(due):
		case <-s.next.Load().wanted:
		}
		ok = s.refresh(ctx)
		select {
		case <-ctx.Done():
			return
		case <-time.After(keyFetchGap):
		}
	}
}

func (s *keySet) refresh(ctx context.Context) (ok bool) {
	f := s.next.Load()
	s.latest.Store(f)
	s.next.Store(newFetch())
	defer close(f.done)
	keys, err := s.download(ctx)
	if err == nil {
		s.keys.Store(&keys)
		if len(keys) == 0 {
			err = errors.New("it lists no key that can be used")
		}
	}
	if f.ok = err == nil; !f.ok {
		s.log.Warn("cannot fetch the keys for tokens; check auth.jwks_url", "error", redact.Error(err))
	}
	return f.ok
}

// download leaves out the keys that it cannot read, as RFC 7517 asks.
func (s *keySet) download(ctx context.Context) (keys []jwkset.JWK, err error) {
	ctx, cancel := context.WithTimeout(ctx, keyFetchTimeout)
	defer cancel()
	response, err := http.DefaultClient.Do(s.request.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answered with the status %d", response.StatusCode)
	}
	var listed struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(&listed); err != nil {
		return nil, fmt.Errorf("its answer is no key set: %w", err)
	}
	if listed.Keys == nil { // an empty list withdraws every key, but this is more likely the text of an error
		return nil, errors.New(`its answer is no key set: it has no "keys"`)
	}
	for i, text := range listed.Keys {
		if key, err := parseKey(text); err == nil && forSignatures(key.Marshal()) {
			keys = append(keys, key)
		} else if err != nil && !errors.Is(err, jwkset.ErrUnsupportedKey) {
			s.log.Warn("a key at auth.jwks_url is malformed, and is left out", "number", i+1, "error", err)
		}
	}
	return keys, nil
}

// parseKey ignores a key's certificates and their thumbprints. It is the URL that vouches for the key.
func parseKey(text []byte) (jwkset.JWK, error) {
	var key jwkset.JWKMarshal
	if err := json.Unmarshal(text, &key); err != nil {
		return jwkset.JWK{}, err
	}
	key.X5C, key.X5T, key.X5TS256, key.X5U = nil, "", "", ""
	return jwkset.NewJWKFromMarshal(key, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
}

// forSignatures reports whether a key's issuer has not set it aside for something else, such as encryption.
func forSignatures(key jwkset.JWKMarshal) bool {
	signs := slices.Contains(key.KEYOPS, jwkset.KeyOpsVerify) || slices.Contains(key.KEYOPS, jwkset.KeyOpsSign)
	return key.USE != jwkset.UseEnc && (len(key.KEYOPS) == 0 || signs)
}

// find returns the known keys that may have signed a token. A key id is optional, and need not be unique.
func (s *keySet) find(token *jwt.Token) (any, error) {
	id, named := token.Header["kid"]
	var found jwt.VerificationKeySet
	for _, key := range *s.keys.Load() {
		listed := key.Marshal()
		if (!named || id == listed.KID) && (listed.ALG == "" || listed.ALG.String() == token.Method.Alg()) {
			found.Keys = append(found.Keys, key.Key())
		}
	}
	if len(found.Keys) == 0 {
		return nil, errUnknownKey
	}
	return found, nil
}

// lookAgain is for a token that no known key has signed, and calls signed whenever the keys may have changed. It returns
// nil if that succeeds, or has failed after a fetch that began after this call. Until then the key may just be new.
func (s *keySet) lookAgain(ctx context.Context, signed func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, keyWait)
	defer cancel()
	next := s.next.Load()
	select {
	case <-s.latest.Load().done:
	case <-ctx.Done():
	}
	if signed() {
		return nil
	}
	select {
	case next.wanted <- struct{}{}:
	default:
	}
	select {
	case <-next.done:
		if signed() || next.ok {
			return nil
		}
	case <-ctx.Done():
	}
	return ErrNoKeys
}
