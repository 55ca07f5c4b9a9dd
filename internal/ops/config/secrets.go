package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
)

const (
	// leastSigningBytes is what HS256 asks for. Any user can test guesses against a token of their own, at any speed.
	leastSigningBytes = 32
	// leastPasswordBytes is for a secret that can be guessed only by asking a server.
	leastPasswordBytes = 16
	leastDistinctBytes = 5
)

// placeholder matches the secrets that documentation hands out: ours, and that of common sign-in services.
var placeholder = regexp.MustCompile(`(?i)change.?(me|it|this)|example|levada-dev|super.?secret|your.{0,10}secret|256.bit`)

// CheckPassword says why a secret that is shown to a server, such as the cluster's, could be guessed.
func CheckPassword(secret string) error { return checkSecret(secret, leastPasswordBytes) }

func checkSecret(secret string, leastBytes int) error {
	const advice = "make one with: openssl rand -hex 32"
	switch distinct := slices.Compact(slices.Sorted(slices.Values([]byte(secret)))); {
	case len(secret) < leastBytes:
		return fmt.Errorf("a secret of under %d bytes can be guessed; %s", leastBytes, advice)
	case len(distinct) < leastDistinctBytes || placeholder.MatchString(secret):
		return errors.New("this secret looks like a placeholder, which others know too; " + advice)
	}
	return nil
}

// Weaknesses returns the settings that will do in development, but with which a stranger could sign in as any user, or
// call the app's mutators.
func (c *Config) Weaknesses() (weak []error) {
	note := func(path string, err error) {
		if err != nil {
			weak = append(weak, c.file.mistake(path, "%v", err))
		}
	}
	if c.Auth.Secret != "" {
		note("auth.secret", checkSecret(c.Auth.Secret, leastSigningBytes))
	}
	for i, secret := range c.Auth.OtherSecrets {
		note(otherSecret(i), checkSecret(secret, leastSigningBytes))
	}
	if c.Mutators.Secret != "" {
		note("mutators.secret", CheckPassword(c.Mutators.Secret))
	}
	if c.Auth.JWKSURL == "" {
		return weak
	}
	if c.Auth.Audience == "" {
		note("auth.audience", errors.New(`without it, a token that this issuer signed for any other app is accepted; `+
			`give your app's, or "*" if these keys sign tokens for your app alone`))
	}
	keys, _ := url.Parse(c.Auth.JWKSURL) // checkAuth has parsed it
	if host := keys.Hostname(); keys.Scheme != "https" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		note("auth.jwks_url", errors.New("whoever is on the way could replace the keys; use https://"))
	}
	return weak
}
