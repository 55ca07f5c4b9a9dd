package project

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/auth"
)

const tokenLifetime = time.Hour

// TokenHandler signs a token for any user, so that an app can be tried before it has a sign-in. /token?user=17&role=admin
// gives the claims {"sub": "17", "role": "admin"}. Any goroutine may call the handler, and so settings.
//
// A developer's database may have real rows, and their browser visits other sites while this runs. So it answers only
// pages that were loaded from this machine. The Host header is checked too, since a site can point its own name at loopback.
func TokenHandler(settings func() *auth.Config) http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /token", func(w http.ResponseWriter, r *http.Request) {
		origin := r.Header.Get("Origin")
		if !isLocal("http://"+r.Host) || origin != "" && !isLocal(origin) {
			http.Error(w, "levada dev gives tokens only to pages on localhost", http.StatusForbidden)
			return
		}
		w.Header().Set("Access-Control-Allow-Origin", origin)
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if r.FormValue("user") == "" {
			http.Error(w, "name a user, as in /token?user=1", http.StatusBadRequest)
			return
		}
		token, err := auth.Sign(*settings(), claimsOf(r.URL.Query()), time.Now().Add(tokenLifetime))
		if err != nil {
			http.Error(w, err.Error()+": fetch the token from your sign-in provider", http.StatusNotImplemented)
			return
		}
		_, _ = io.WriteString(w, token) // the page has gone
	})
	return routes
}

// claimsOf takes each value as JSON if it can. The user is always a string, which matches a column of any type.
func claimsOf(parameters url.Values) query.Values {
	claims := query.Values{}
	for name := range parameters {
		value := []byte(parameters.Get(name))
		if name == "user" || !json.Valid(value) {
			value, _ = json.Marshal(string(value)) // a string always marshals
		}
		claims[name] = value
	}
	claims["sub"] = claims["user"]
	delete(claims, "user")
	return claims
}

func isLocal(address string) bool {
	parsed, err := url.Parse(address)
	if err != nil {
		return false
	}
	host := parsed.Hostname()
	return host == "localhost" || strings.HasSuffix(host, ".localhost") || net.ParseIP(host).IsLoopback()
}
