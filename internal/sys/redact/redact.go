// Package redact takes credentials out of text that is about to be logged or shown. Any goroutine may use it.
package redact

import "regexp"

var (
	// The user goes too, since some services take a token in its place. A password may have an "@" of its own.
	userInfo = regexp.MustCompile(`(://)[^\s/"]*@`)
	urlQuery = regexp.MustCompile(`(://[^\s"?]*\?)[^\s"]+`)
)

// URLs returns text without the user, the password and the query of any URL in it.
func URLs(text string) string {
	return urlQuery.ReplaceAllString(userInfo.ReplaceAllString(text, "${1}…@"), "${1}…")
}

// Error returns an error whose message has been through URLs, and which wraps err. It returns nil for nil.
func Error(err error) error {
	if err == nil {
		return nil
	}
	return redacted{err}
}

type redacted struct{ error }

func (r redacted) Error() string { return URLs(r.error.Error()) }
func (r redacted) Unwrap() error { return r.error }
