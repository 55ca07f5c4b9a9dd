package pgurl

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// The SQLSTATEs with which Postgres refuses a connection for what its URL says.
const (
	badAuthorization = "28000"
	badPassword      = "28P01"
	unknownDatabase  = "3D000"
	noPrivilege      = "42501"
	unknownSetting   = "42704"
	badSettingName   = "42602"
	badSettingValue  = "22023"
	fixedSetting     = "55P02"
	badOptions       = "42601"
)

// LoginRefused reports whether Postgres has answered a connection, and does not accept its user or password.
func LoginRefused(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (refusal.Code == badAuthorization || refusal.Code == badPassword)
}

// Advice says what to correct, if a connection failed for a reason that waiting does not cure. Otherwise it returns "".
// The flag is the one that gave the URL.
func Advice(err error, flag string) string {
	failure, ok := failureOf(err)
	if !ok {
		return ""
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		switch refusal.Code {
		case badAuthorization, badPassword, unknownDatabase:
			return "correct the " + flag + " URL, or pg_hba.conf"
		case noPrivilege:
			return "grant the role what that names, or correct the " + flag + " URL"
		case unknownSetting, badSettingName, badSettingValue, fixedSetting, badOptions:
			return "correct that option of the URL, or take it out"
		}
	}
	// pgconn has no types for its own errors.
	switch text := err.Error(); {
	case errors.As(err, new(x509.UnknownAuthorityError)), errors.As(err, new(*tls.CertificateVerificationError)):
		return "the URL's sslmode or ssl=true asks for this check; use the host that the certificate names, and give its authority's " +
			"file as sslrootcert, or give sslmode=require to skip the check"
	case strings.Contains(text, "server refused TLS connection") && needsTLS(failure.Config):
		return cmp.Or(adviseOnPath(failure), "turn on ssl in Postgres, or take sslmode and ssl out of the URL")
	case strings.Contains(text, "channel binding required"):
		return "have Postgres use TLS and scram-sha-256, or take channel_binding out of the URL"
	case strings.Contains(text, "authentication method requirement"):
		return "correct require_auth in the URL, or pg_hba.conf"
	}
	return adviseOnPath(failure)
}

// needsTLS is false under sslmode=prefer, whose errors list the refusal of TLS beside the true cause.
func needsTLS(config *pgconn.Config) bool {
	return config.TLSConfig != nil && !slices.ContainsFunc(config.Fallbacks, func(f *pgconn.FallbackConfig) bool { return f.TLSConfig == nil })
}
