package pg

import (
	"log/slog"
	"strings"
	"testing"
)

func TestAPasswordWithASlashIsNotTakenForTheDatabasesName(t *testing.T) {
	for _, password := range []string{"123/SECRET", "/SECRET", "12/a?SECRET", "a@SECRET", "a@b/SECRET", "a@b:SECRET", "a@b?SECRET"} {
		_, err := New("postgres://u:"+password+"@host/db", nil, slog.Default())
		if err == nil || strings.Contains(err.Error(), "SECRET") || !strings.Contains(err.Error(), "%40") {
			t.Errorf("with %s the error is %v", password, err)
		}
	}
	for _, url := range []string{
		"postgres://u:123%2FS@host/db", "postgres://u@host/d@b", "postgres://host/d%40b", "postgres://host/db?user=a@b",
		"postgres://u%40server:a%40b@host/db", "postgres://u:p@/db?host=/run/postgresql@17", "host=h user=a@b password=c/d@e",
	} {
		if _, err := New(url, nil, slog.Default()); err != nil {
			t.Errorf("%s: %v", url, err)
		}
	}
}
