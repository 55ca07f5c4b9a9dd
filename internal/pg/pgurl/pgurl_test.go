package pgurl

import (
	"strings"
	"testing"
)

const plain = "postgres://u:secret@db/app"

func TestURLsOfOtherToolsBecomeLibpqs(t *testing.T) {
	t.Setenv("PASSWORD", "secret")
	for _, c := range [][2]string{
		{` "` + plain + `"` + "\r\n", plain},
		{`'` + plain + `'`, plain},
		{"postgresql+asyncpg://u:${PASSWORD}@db/app?ssl=verify-full", plain + "?sslmode=verify-full"},
		{plain + "?schema=public&connection_limit=5&pgbouncer=true&", plain},
		{plain + "?sslaccept=strict&sslmode=require", plain + "?sslmode=verify-full"},
		{plain + "?sslmode=no-verify", plain + "?sslmode=require"},
		{plain + "?sslmode=verify-full&ssl=true", plain + "?sslmode=verify-full"},
		{plain + "?ssl=false", plain + "?sslmode=disable"},
		{plain + "?channel_binding=require&options=-c+jit%3Doff", plain + "?channel_binding=require&options=-c%20jit%3Doff"},
		{"jdbc:postgresql://a:1,b:2/app?user=u&password=p%26&ssl=true&currentSchema=x&connectTimeout=3",
			"postgres://a:1,b:2/app?user=u&password=p%26&connect_timeout=3&sslmode=verify-full"},
		{plain + "?ssl=true&sslfactory=org.postgresql.ssl.NonValidatingFactory", plain + "?sslmode=require"},
		{plain + "?ssl=true&sslmode=require", plain + "?sslmode=require"},
		{"postgres://u:a?max=$b@db/app", "postgres://u:a?max=$b@db/app"},
		{"host=db password='a b'", "host=db password='a b'"},
	} {
		for _, text := range c {
			if got, err := Clean(text); got != c[1] || err != nil {
				t.Errorf("%s became %s, %v", text, got, err)
			}
			if _, err := Parse(text); err != nil {
				t.Errorf("%s: %v", text, err)
			}
		}
	}
}

func TestARefusalNamesItsCauseAndNoPassword(t *testing.T) {
	for text, cause := range map[string]string{
		"prisma+postgres://db/?api_key=secret": "prisma+postgres",
		"psql '" + plain + "'":                 "must start with",
		"DATABASE_URL=" + plain:                "must start with",
		plain + "${NEVER_SET}":                 "${NEVER_SET}",
		plain + "?sslmode=perhaps":             "sslmode",
		"postgres://u:a/secret@db/app":         "%2F",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", text, err)
		}
	}
}
