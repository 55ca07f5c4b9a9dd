package admin

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

// TokenFile returns where a node with this data folder keeps the token that it made for itself. Whoever can read that
// folder can read every synced row anyway.
func TokenFile(dataDir string) string { return filepath.Join(dataDir, "admin-token") }

// ReadToken returns the token in a node's folder, or "" if there is none that this user may read.
func ReadToken(dataDir string) string {
	text, _ := os.ReadFile(TokenFile(dataDir))
	return strings.TrimSpace(string(text))
}

// EnsureToken returns the token in a node's folder, and first makes one if there is none.
func EnsureToken(dataDir string) (string, error) {
	if token := ReadToken(dataDir); token != "" {
		return token, nil
	}
	token := rand.Text()
	return token, os.WriteFile(TokenFile(dataDir), []byte(token+"\n"), 0o600)
}

// requireToken lets anyone read /metrics and /healthz, which name no user and no value. All else needs the token: as a bearer
// token, or as the password of any user, which is how a browser can give it. With no token set, nothing else is served.
func requireToken(handler http.Handler, token string) http.Handler {
	want := sha256.Sum256([]byte(token))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, given, isBasic := r.BasicAuth()
		if !isBasic {
			given = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
		}
		got := sha256.Sum256([]byte(given)) // so that the time to compare tells nothing, not even the length
		if r.URL.Path == "/metrics" || r.URL.Path == "/healthz" || token != "" && subtle.ConstantTimeCompare(got[:], want[:]) == 1 {
			handler.ServeHTTP(w, r)
			return
		}
		w.Header().Set("WWW-Authenticate", `Basic realm="Levada"`)
		http.Error(w, "this needs the process's --admin-token, which by default is in the file admin-token in a node's "+
			"--data folder. In a browser, give it as the password, with any user name.", http.StatusUnauthorized)
	})
}
