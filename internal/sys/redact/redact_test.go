package redact

import "testing"

func TestURLsLoseTheirCredentialsAndNothingElse(t *testing.T) {
	for text, want := range map[string]string{
		`Post "http://svc:p@ss@app:80/m?key=k": EOF`: `Post "http://…@app:80/m?…": EOF`,
		"nats://token@a:4222,nats://u:p@b:4222":      "nats://…@a:4222,nats://…@b:4222",
		"https://app/m answered 500; ask a@b.c?":     "https://app/m answered 500; ask a@b.c?",
	} {
		if got := URLs(text); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
