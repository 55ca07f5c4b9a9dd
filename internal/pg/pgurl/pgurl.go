// Package pgurl reads the URL of a Postgres as an app's own tools write it. Every command and pool goes through it.
//
// It never asks for less TLS than the URL does, and its errors never show a password. It has no state, and any goroutine
// may use it.
package pgurl

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

var (
	variable  = regexp.MustCompile(`\$\{\w+\}`)
	quoted    = regexp.MustCompile(`^(?:"(.*)"|'(.*)')$`)
	anyScheme = regexp.MustCompile(`^[A-Za-z][\w+:.-]*://`)
	// JDBC puts its name first, and SQLAlchemy its driver's last. Rails and Django have a scheme for PostGIS.
	ourScheme = regexp.MustCompile(`(?i)^(jdbc:)?(postgres|postgresql|postgis)(\+\w+)?://$`)
	// keywords matches the start of libpq's other form, "host=db user=app".
	keywords = regexp.MustCompile(`^([a-z_]+\s*=|$)`)
)

// Clean returns the text as libpq would have it. It drops the options that only tune another driver, and translates
// those that mean something here too. Any other option is a setting for Postgres, which refuses one that it does not know.
func Clean(text string) (string, error) {
	for _, reference := range variable.FindAllString(text, -1) {
		value := os.ExpandEnv(reference)
		if value == "" {
			return "", fmt.Errorf("the URL has %s: set that environment variable", reference)
		}
		text = strings.Replace(text, reference, value, 1)
	}
	text = strings.TrimSpace(quoted.ReplaceAllString(strings.TrimSpace(text), "$1$2"))
	scheme := anyScheme.FindString(text)
	switch {
	case keywords.MatchString(text):
		return text, nil
	case scheme == "":
		return "", errors.New("the URL must start with postgres:// and have nothing before it")
	case !ourScheme.MatchString(scheme):
		return "", fmt.Errorf("the URL has the scheme %s: give the direct one, whose scheme is postgres", strings.TrimSuffix(scheme, "://"))
	}
	rest, login := text[len(scheme):], ""
	if at := strings.IndexAny(rest, "@/"); at >= 0 && rest[at] == '@' { // a password may have a "?"
		login, rest = rest[:at], rest[at:]
	}
	address, query, _ := strings.Cut(rest, "?")
	if query = cleanOptions(query); query != "" {
		address += "?" + query
	}
	return "postgres://" + login + address, nil
}

// Parse reads any text that Clean accepts. Unlike pgx.ParseConfig, it keeps a pool's settings from Postgres.
//
// The names in RuntimeParams are in lower case. What a caller sets there under such a name overrides the URL, its
// "options", and the settings of the role and of the database.
//
// Each login reads the password file and the service file again, as libpq does, and writes what it finds into the
// configuration. So connect with pgx or package pghosts, which copy that.
func Parse(text string) (*pgxpool.Config, error) {
	url, err := Clean(text)
	if err != nil {
		return nil, err
	}
	config, err := pgxpool.ParseConfig(url)
	if splitsPassword(url, config) {
		return nil, errors.New(`the URL has a "/" or an "@" too many; in a password or a name, write %2F and %40 for them`)
	} else if err != nil {
		return nil, err
	}
	config.ConnConfig.RuntimeParams = lowerNames(config.ConnConfig.RuntimeParams)
	config.ConnConfig.AfterNetConnect = func(_ context.Context, login *pgconn.Config, conn net.Conn) (net.Conn, error) {
		latest, err := pgconn.ParseConfig(url)
		if err == nil {
			login.User, login.Password = latest.User, latest.Password
		}
		return conn, err
	}
	return config, nil
}

// Failure says that no host of a configuration has given a connection.
type Failure struct {
	Config *pgconn.Config
	Err    error
}

func (f *Failure) Error() string { return f.Err.Error() }
func (f *Failure) Unwrap() error { return f.Err }

// failureOf also takes the error of a connection that the driver has made by itself.
func failureOf(err error) (*Failure, bool) {
	if failure, ok := errors.AsType[*Failure](err); ok {
		return failure, true
	} else if failure, ok := errors.AsType[*pgconn.ConnectError](err); ok {
		return &Failure{failure.Config, failure}, true
	}
	return nil, false
}

// lowerNames gives each setting one spelling. Postgres ignores case, so of two spellings it would take whichever came last.
func lowerNames(settings map[string]string) map[string]string {
	lowered := make(map[string]string, len(settings))
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(settings))) { // the URL's TimeZone overrides PGTZ's timezone
		lowered[strings.ToLower(name)] = settings[name]
	}
	return lowered
}

// splitsPassword reports whether a part of a URL's password seems to have been taken for something that errors show, such as the
// host or the database's name. The result of parsing the URL is nil if that failed.
func splitsPassword(url string, parsed *pgxpool.Config) bool {
	before, after, found := strings.Cut(url, "@")
	if !found || !strings.Contains(before, "://") {
		return false
	}
	slashFirst := strings.Count(before, "/") > 2
	if parsed == nil {
		return slashFirst || strings.Contains(after, "@")
	}
	host, database := parsed.ConnConfig.Host, parsed.ConnConfig.Database
	_, rest, inName := strings.Cut(database, "@")
	return inName && (slashFirst && !strings.Contains(before, "?") || strings.Contains(rest, "/")) ||
		strings.Index(host, "@") > 0 && !strings.HasPrefix(host, "/")
}
