package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/levada-sync/levada/internal/query"
)

var testConfig = Config{Secret: "the secret", Issuer: "app", Audience: "levada"}

func verifier(t testing.TB, cfg Config) *Verifier {
	v, err := NewVerifier(t.Context(), cfg, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// signed returns a good token for testConfig, but for the changes. A nil claim is left out.
func signed(t testing.TB, method jwt.SigningMethod, key any, keyID string, changes jwt.MapClaims) string {
	all := jwt.MapClaims{"sub": 7, "exp": time.Now().Add(time.Hour).Unix(), "iss": "app", "aud": []string{"levada"}}
	for name, value := range changes {
		all[name] = value
		if value == nil {
			delete(all, name)
		}
	}
	token := jwt.NewWithClaims(method, all)
	token.Header["kid"] = keyID
	text, err := token.SignedString(key)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestClaimsStayExact(t *testing.T) {
	const big = "9007199254740993"
	values := query.Values{"sub": json.RawMessage(big), "teams": json.RawMessage("[" + big + "]")}
	token, err := Sign(testConfig, values, time.Now().Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	who, err := verifier(t, testConfig).Verify(t.Context(), token)
	if err != nil || who.User != big || string(who.Claims["teams"]) != "["+big+"]" {
		t.Fatalf("got %+v, %v", who, err)
	}
}

func TestOnlyGoodTokensPass(t *testing.T) {
	v, secret, now := verifier(t, testConfig), []byte(testConfig.Secret), time.Now().Unix()
	with := func(changes jwt.MapClaims) string { return signed(t, jwt.SigningMethodHS256, secret, "", changes) }
	for _, token := range []string{with(nil), with(jwt.MapClaims{"sub": "7"}), with(jwt.MapClaims{"nbf": now + 5})} {
		if who, err := v.Verify(t.Context(), token); err != nil || who.User != "7" {
			t.Errorf("got %+v, %v", who, err)
		}
	}
	for _, age := range []int64{1, 3600} {
		if _, err := v.Verify(t.Context(), with(jwt.MapClaims{"exp": now - age})); !errors.Is(err, ErrExpired) {
			t.Errorf("%d s past its expiry: %v", age, err)
		}
	}
	good, other := strings.Split(with(nil), "."), strings.Split(with(jwt.MapClaims{"sub": 8}), ".")
	for name, token := range map[string]string{
		"empty":             "",
		"unsigned":          signed(t, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "", nil),
		"another algorithm": signed(t, jwt.SigningMethodHS512, secret, "", nil),
		"another secret":    signed(t, jwt.SigningMethodHS256, []byte("guess"), "", nil),
		"forged, expired":   signed(t, jwt.SigningMethodHS256, []byte("guess"), "", jwt.MapClaims{"exp": 1}),
		"swapped claims":    good[0] + "." + other[1] + "." + good[2],
		"no expiry":         with(jwt.MapClaims{"exp": nil}),
		"null expiry":       with(jwt.MapClaims{"exp": json.RawMessage("null")}),
		"not yet valid":     with(jwt.MapClaims{"nbf": now + 600}),
		"another issuer":    with(jwt.MapClaims{"iss": "other"}),
		"no issuer":         with(jwt.MapClaims{"iss": nil}),
		"another audience":  with(jwt.MapClaims{"aud": "other"}),
		"no audience":       with(jwt.MapClaims{"aud": nil}),
		"no sub":            with(jwt.MapClaims{"sub": nil}),
		"empty sub":         with(jwt.MapClaims{"sub": ""}),
		"null sub":          with(jwt.MapClaims{"sub": json.RawMessage("null")}),
		"2.0 as sub":        with(jwt.MapClaims{"sub": json.RawMessage("2.0")}),
		"list as sub":       with(jwt.MapClaims{"sub": []int{7}}),
		"too long":          with(jwt.MapClaims{"pad": strings.Repeat("x", MaxTokenBytes)}),
	} {
		if _, err := v.Verify(t.Context(), token); err == nil || errors.Is(err, ErrExpired) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOtherSecretsAreAcceptedToo(t *testing.T) {
	v := verifier(t, Config{Secret: "new", OtherSecrets: []string{"old", "older"}})
	for secret, good := range map[string]bool{"new": true, "old": true, "older": true, "oldest": false} {
		if _, err := v.Verify(t.Context(), signed(t, jwt.SigningMethodHS256, []byte(secret), "", nil)); (err == nil) != good {
			t.Errorf("%s: %v", secret, err)
		}
	}
}

// issuer serves one key of a JWKS URL, or fails while it has none.
type issuer struct {
	url   string
	keys  atomic.Pointer[string]
	delay time.Duration // before each answer
	asked atomic.Int64
}

func newIssuer(t *testing.T) *issuer {
	i := new(issuer)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		i.asked.Add(1)
		time.Sleep(i.delay)
		if keys := i.keys.Load(); keys != nil {
			fmt.Fprint(w, *keys)
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(server.Close)
	i.url = server.URL
	return i
}

func (i *issuer) rotate(id string) (ed25519.PublicKey, ed25519.PrivateKey) {
	public, private, _ := ed25519.GenerateKey(nil)
	i.keys.Store(new(fmt.Sprintf(`{"keys":[{"kty":"OKP","crv":"Ed25519","kid":%q,"x":%q}]}`,
		id, base64.RawURLEncoding.EncodeToString(public))))
	return public, private
}

func TestKeysOfAURL(t *testing.T) {
	i := newIssuer(t)
	public, first := i.rotate("first")
	v, unaware := verifier(t, Config{JWKSURL: i.url}), verifier(t, Config{JWKSURL: i.url})
	check := func(v *Verifier, method jwt.SigningMethod, key any, id string) error {
		_, err := v.Verify(t.Context(), signed(t, method, key, id, nil))
		return err
	}
	if err := check(v, jwt.SigningMethodHS256, []byte(public), "first"); err == nil {
		t.Error("the public key was taken as a secret")
	}
	if err := check(verifier(t, Config{JWKSURL: i.url}), jwt.SigningMethodEdDSA, first, "made up"); err == nil ||
		errors.Is(err, ErrNoKeys) {
		t.Errorf("a key that the issuer does not have: %v", err)
	}
	_, second := i.rotate("second")
	if err := check(v, jwt.SigningMethodEdDSA, second, "second"); err != nil {
		t.Errorf("a new key: %v", err)
	}
	i.keys.Store(nil)
	if err := check(unaware, jwt.SigningMethodEdDSA, second, "second"); !errors.Is(err, ErrNoKeys) {
		t.Errorf("a new key during an outage: %v", err)
	}
	if err := check(unaware, jwt.SigningMethodEdDSA, first, "first"); err != nil {
		t.Errorf("a known key during an outage: %v", err)
	}
}

func TestAStolenClientIDYieldsNothing(t *testing.T) {
	secret, now := []byte("installation"), time.Unix(1_800_000_000, 0)
	id := IssueClient(secret, "7", now)
	if issued, err := CheckClient(secret, "7", id); err != nil || !issued.Equal(now) {
		t.Fatalf("got %v, %v", issued, err)
	}
	if id == IssueClient(secret, "7", now) {
		t.Error("two ids are the same")
	}
	if _, err := CheckClient(secret, "8", id); !errors.Is(err, ErrWrongUser) {
		t.Errorf("another user: %v", err)
	}
	if _, err := CheckClient([]byte("another"), "7", id); !errors.Is(err, ErrForeignClient) {
		t.Errorf("another installation: %v", err)
	}
	for i := range id {
		for _, changed := range []string{id[:i] + string(id[i]^1) + id[i+1:], id[:i] + "\n" + id[i:], id[:i]} {
			if _, err := CheckClient(secret, "7", changed); err == nil {
				t.Errorf("%q passed for %q", changed, id)
			}
		}
	}
}

// FuzzVerify signs whatever claims it is given, since those are read before the signature is.
func FuzzVerify(f *testing.F) {
	f.Add(`{"sub":7,"exp":99999999999,"aud":["a"],"nbf":1.5}`)
	f.Add(`null`)
	v := verifier(f, Config{Secret: "s"})
	f.Fuzz(func(t *testing.T, claims string) {
		encode := base64.RawURLEncoding.EncodeToString
		body := encode([]byte(`{"alg":"HS256"}`)) + "." + encode([]byte(claims))
		signature, _ := jwt.SigningMethodHS256.Sign(body, []byte("s"))
		if who, err := v.Verify(t.Context(), body+"."+encode(signature)); err == nil && who.User == "" {
			t.Error("a token passed without a user")
		}
		if _, err := v.Verify(t.Context(), claims); err == nil {
			t.Error("an unsigned token passed")
		}
		if _, err := CheckClient([]byte("s"), "7", claims); err == nil {
			t.Error("a made-up client id passed")
		}
	})
}
