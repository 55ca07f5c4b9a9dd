package pgurl

import (
	"cmp"
	"slices"
	"strings"
)

// dropped has the options with which other tools set what Levada sets for itself: pools, timeouts, statement caches and
// the search path. The rows are those of Prisma, Node's drivers, JDBC, libpq, and the rest.
var dropped = strings.Fields(`
	schema connection_limit pool_timeout socket_timeout statement_cache_size pgbouncer max_connection_lifetime max_idle_connection_lifetime
	uselibpqcompat query_timeout max idle_timeout max_lifetime prepare connectionTimeoutMillis idleTimeoutMillis keepAlive
	currentSchema ApplicationName prepareThreshold reWriteBatchedInserts socketTimeout loginTimeout tcpKeepAlive stringtype targetServerType loadBalanceHosts
	keepalives keepalives_idle keepalives_interval keepalives_count tcp_user_timeout fallback_application_name sslcompression load_balance_hosts
	pool pool_size encoding prepared_statements prepared_statement_cache_size serverVersion charset supa`)

// renamed maps JDBC's names to libpq's.
var renamed = map[string]string{"connectTimeout": "connect_timeout", "channelBinding": "channel_binding"}

// translated maps an option with its value to libpq's, or to "" if that is what happens anyway.
var translated = map[string]string{
	"sslmode=no-verify":  "sslmode=require",
	"gssencmode=disable": "",
	"gssencmode=prefer":  "",
}

// unchecked has the options with which Prisma and JDBC accept any certificate.
var unchecked = []string{"sslaccept=accept_invalid_certs", "sslfactory=org.postgresql.ssl.NonValidatingFactory"}

// sslModes maps the values of "ssl" that are not libpq's modes already. For "true", node-postgres and JDBC check the
// certificate and libpq does not, so the stricter meaning holds.
var sslModes = map[string]string{"true": "verify-full", "1": "verify-full", "no-verify": "require", "false": "disable", "0": "disable"}

// cleanOptions leaves each value escaped as it was.
func cleanOptions(query string) string {
	var kept []string
	var sslmode, ssl string
	var strict, lax bool
	for option := range strings.SplitSeq(query, "&") {
		if ours, known := translated[option]; known {
			option = ours
		}
		switch name, value, _ := strings.Cut(option, "="); {
		case option == "" || slices.Contains(dropped, name):
		case option == "sslaccept=strict":
			strict = true
		case slices.Contains(unchecked, option):
			lax = true
		case name == "sslmode" && value != "":
			sslmode = value
		case name == "ssl" && value != "":
			ssl = value
		case name == "options": // most tools write a space as "+"
			kept = append(kept, strings.ReplaceAll(option, "+", "%20"))
		case renamed[name] != "":
			kept = append(kept, renamed[name]+"="+value)
		default:
			kept = append(kept, option)
		}
	}
	if lax && sslModes[ssl] == "verify-full" {
		ssl = "require"
	}
	if sslmode = cmp.Or(sslmode, sslModes[ssl], ssl); strict && sslmode != "disable" {
		sslmode = "verify-full"
	}
	if sslmode != "" {
		kept = append(kept, "sslmode="+sslmode)
	}
	return strings.Join(kept, "&")
}
