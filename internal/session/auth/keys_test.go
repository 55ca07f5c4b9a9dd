package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// newKey returns a key as an issuer lists it, with further members, and a function that signs tokens with it.
func newKey(t *testing.T, id, members string) (listed string, sign func(life time.Duration) string) {
	public, private, _ := ed25519.GenerateKey(nil)
	if id != "" {
		members += fmt.Sprintf(`,"kid":%q`, id)
	}
	listed = fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","x":%q%s}`, base64.RawURLEncoding.EncodeToString(public), members)
	return listed, func(life time.Duration) string {
		token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"sub": 7, "exp": time.Now().Add(life).Unix()})
		if id != "" {
			token.Header["kid"] = id
		}
		text, err := token.SignedString(private)
		if err != nil {
			t.Error(err)
		}
		return text
	}
}

func (i *issuer) list(keys ...string) {
	i.keys.Store(new(`{"keys":[` + strings.Join(keys, ",") + `]}`))
}

func TestAnExpiredTokenOfARetiredKeyIsOnlyExpired(t *testing.T) {
	for _, ids := range [][2]string{{"old", "new"}, {"same", "same"}, {"", ""}} {
		_, signOld := newKey(t, ids[0], "")
		present, _ := newKey(t, ids[1], "")
		i := newIssuer(t)
		i.list(present)
		v := verifier(t, Config{JWKSURL: i.url})
		if _, err := v.Verify(t.Context(), signOld(-time.Second)); !errors.Is(err, ErrExpired) {
			t.Errorf("key ids %q: %v", ids, err)
		}
		who, err := v.Verify(t.Context(), signOld(time.Hour))
		if err == nil || who.User != "" || errors.Is(err, ErrExpired) || errors.Is(err, ErrNoKeys) {
			t.Errorf("key ids %q, before its expiry: %v", ids, err)
		}
	}
}

func TestANewKeyNeedsNoIDOfItsOwn(t *testing.T) {
	for _, id := range []string{"", "same"} {
		old, signOld := newKey(t, id, "")
		added, signAdded := newKey(t, id, "")
		i := newIssuer(t)
		i.list(old)
		v, unaware := verifier(t, Config{JWKSURL: i.url}), verifier(t, Config{JWKSURL: i.url})
		i.list(old, added)
		for _, token := range []string{signAdded(time.Hour), signOld(time.Hour)} {
			if _, err := v.Verify(t.Context(), token); err != nil {
				t.Errorf("key id %q: %v", id, err)
			}
		}
		i.keys.Store(nil)
		if _, err := unaware.Verify(t.Context(), signAdded(time.Hour)); !errors.Is(err, ErrNoKeys) {
			t.Errorf("key id %q, during an outage: %v", id, err)
		}
	}
}

func TestAChangeOfKeysRefusesNoneOfACrowd(t *testing.T) {
	old, _ := newKey(t, "", "")
	added, sign := newKey(t, "", "")
	i := newIssuer(t)
	i.list(old)
	v := verifier(t, Config{JWKSURL: i.url})
	i.list(old, added)
	var crowd sync.WaitGroup
	for range 50 {
		crowd.Go(func() {
			if _, err := v.Verify(t.Context(), sign(time.Hour)); err != nil {
				t.Error(err)
			}
		})
	}
	crowd.Wait()
}

func TestOneMalformedKeyLeavesTheOthersInUse(t *testing.T) {
	good, signGood := newKey(t, "good", "")
	odd, signOdd := newKey(t, "odd", `,"x5t":"no thumbprint","x5c":["no certificate"]`)
	i := newIssuer(t)
	i.list(`{"kty":"RSA","n":"?","e":"AQAB"}`, `{"kty":7}`, `{"kty":"OKP","crv":"Ed25519","x":"AA"}`, odd, good)
	v := verifier(t, Config{JWKSURL: i.url})
	for _, token := range []string{signGood(time.Hour), signOdd(time.Hour)} {
		if _, err := v.Verify(t.Context(), token); err != nil {
			t.Error(err)
		}
	}
}

func TestOnlyAKeySetWithdrawsKeys(t *testing.T) {
	key, sign := newKey(t, "key", "")
	for answer, want := range map[string]error{
		`{"error": "rate limited"}`: nil, `{}`: nil, `null`: nil, `{"keys": null}`: nil, `{"keys": []}`: errUnknownKey,
	} {
		i := newIssuer(t)
		i.list(key)
		keys, _ := fetchKeys(t.Context(), i.url, nil)
		i.keys.Store(&answer)
		keys.refresh(t.Context())
		if _, err := jwt.Parse(sign(time.Hour), keys.find); !errors.Is(err, want) {
			t.Errorf("after the answer %s: %v", answer, err)
		}
	}
}

func TestAKeyForEncryptionVerifiesNoToken(t *testing.T) {
	for members, want := range map[string]error{
		`,"use":"enc"`: errUnknownKey, `,"key_ops":["encrypt","wrapKey"]`: errUnknownKey,
		`,"use":"sig"`: nil, `,"key_ops":["verify"]`: nil, `,"key_ops":["sign"]`: nil, `,"key_ops":[]`: nil,
	} {
		key, sign := newKey(t, "key", members)
		i := newIssuer(t)
		i.list(key)
		keys, _ := fetchKeys(t.Context(), i.url, nil)
		if _, err := jwt.Parse(sign(time.Hour), keys.find); !errors.Is(err, want) {
			t.Errorf("a key with %s: %v", members, err)
		}
	}
}

// untilAccepted offers a token as clients do, again and again.
func untilAccepted(t *testing.T, v *Verifier, token string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		if _, err := v.Verify(t.Context(), token); err == nil {
			return
		}
	}
	t.Error("the token was never accepted")
}

func TestKeysArriveThoughNoTokenWaitsThatLong(t *testing.T) {
	t.Parallel()
	key, sign := newKey(t, "key", "")
	i := newIssuer(t)
	i.list(key)
	i.delay = keyWait + time.Second
	untilAccepted(t, verifier(t, Config{JWKSURL: i.url}), sign(time.Hour))
}

func TestACrowdOutlastsAKeyServiceThatWasDownAtTheStartAndCostsItLittle(t *testing.T) {
	t.Parallel()
	key, sign := newKey(t, "key", "")
	i := newIssuer(t)
	v := verifier(t, Config{JWKSURL: i.url})
	if _, err := v.Verify(t.Context(), sign(time.Hour)); !errors.Is(err, ErrNoKeys) {
		t.Fatalf("while it is down: %v", err)
	}
	i.list(key)
	var crowd sync.WaitGroup
	for range 200 {
		crowd.Go(func() { untilAccepted(t, v, sign(time.Hour)) })
	}
	if crowd.Wait(); i.asked.Load() != 3 {
		t.Errorf("it was asked %d times, want once each for the start, the first token and the crowd", i.asked.Load())
	}
}

// A client gives up a silent node within seconds, so a token that waited as long as a fetch may would wait for nobody.
func TestATokenIsAnsweredWhileTheKeyServiceHangs(t *testing.T) {
	t.Parallel()
	_, sign := newKey(t, "key", "")
	var givenUp atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Done():
		case <-time.After(keyFetchTimeout / 2):
		}
		givenUp.Store(true)
	}))
	t.Cleanup(server.Close)
	_, err := verifier(t, Config{JWKSURL: server.URL}).Verify(t.Context(), sign(time.Hour))
	if !errors.Is(err, ErrNoKeys) || givenUp.Load() {
		t.Errorf("got %v; the fetch had ended: %v", err, givenUp.Load())
	}
}
