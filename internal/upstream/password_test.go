package upstream

import (
	"log/slog"
	"strings"
	"testing"
)

func TestAPasswordWithASlashIsNotTakenForTheDatabasesName(t *testing.T) {
	if _, err := New("postgres://u:123/SECRET@host/db", nil, slog.Default()); err == nil || strings.Contains(err.Error(), "SECRET") {
		t.Errorf("the error is %v", err)
	}
	for _, url := range []string{"postgres://u:123%2FS@host/db", "postgres://u@host/d@b", "postgres://host/d%40b", "postgres://host/db?user=a@b"} {
		if _, err := New(url, nil, slog.Default()); err != nil {
			t.Errorf("%s: %v", url, err)
		}
	}
}
