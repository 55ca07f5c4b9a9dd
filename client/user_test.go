package client

import (
	"context"
	"encoding/base64"
	"errors"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/protocol"
)

func tokenOf(user string) func(context.Context) (string, error) {
	return StaticToken("." + base64.RawURLEncoding.EncodeToString([]byte(`{"sub": `+user+`}`)) + ".")
}

func noToken(context.Context) (string, error) { return "", errors.New("offline") }

func lateToken(ctx context.Context) (string, error) {
	<-ctx.Done()
	return "", ctx.Err()
}

// Each step is a process that opens the same Storage, cannot reach a node, and writes at once.
func TestAStoredWriteAlwaysHasItsOwnUser(t *testing.T) {
	wrongUser := errors.New("the code protocol.WrongUser")
	type step struct {
		options Options
		want    error
	}
	for name, steps := range map[string][]step{
		"there never was a token":     {{Options{Token: noToken}, ErrNoUser}, {Options{Token: tokenOf("2")}, nil}},
		"the user is signed out":      {{Options{Token: SignedOut}, core.ErrSignedOut}},
		"the token names nobody":      {{Options{Token: StaticToken("junk")}, ErrNoUser}},
		"the next names the user":     {{Options{Token: tokenOf("1")}, nil}, {Options{Token: noToken, User: "1"}, nil}},
		"the next may be anybody":     {{Options{Token: tokenOf("1")}, nil}, {Options{Token: noToken}, ErrNoUser}},
		"the next has a late token":   {{Options{Token: tokenOf("1")}, nil}, {Options{Token: lateToken}, ErrNoUser}},
		"the next has a junk token":   {{Options{Token: tokenOf("1")}, nil}, {Options{Token: StaticToken("junk")}, ErrNoUser}},
		"the next has another token":  {{Options{Token: noToken, User: "1"}, nil}, {Options{Token: tokenOf("2")}, wrongUser}},
		"the next names another user": {{Options{Token: tokenOf("1")}, nil}, {Options{Token: noToken, User: "2"}, wrongUser}},
	} {
		storage := File(filepath.Join(t.TempDir(), "state"))
		for i, s := range steps {
			s.options.Addrs, s.options.Storage = []string{"127.0.0.1:1"}, storage
			c, err := New(s.options)
			if err == nil {
				_, err = c.Write(Delete("note", Values{"id": 1}))
				c.Close()
			}
			if refusal := new(protocol.Error); errors.As(err, &refusal) && refusal.Code == protocol.WrongUser {
				err = wrongUser
			}
			if !errors.Is(err, s.want) {
				t.Errorf("%s: step %d gave %v, want %v", name, i, err, s.want)
			}
		}
	}
}
