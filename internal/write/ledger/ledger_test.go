package ledger

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestOnlyAnOldIDNeedsARowToConnect(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		age     time.Duration
		verdict string
		err     error
		want    protocol.Code
	}{
		{89 * day, "", errors.New("down"), ""},
		{91 * day, VerdictOK, nil, ""},
		{91 * day, "", nil, protocol.ClientExpired},
		{91 * day, "", errors.New("down"), protocol.Unavailable},
	} {
		k := Keeper{Ask: func(context.Context, string, Statement) (string, error) { return c.verdict, c.err }}
		if got := cmp.Or(k.Admit(t.Context(), "c", time.Now().Add(-c.age)), new(protocol.Error)); got.Code != c.want {
			t.Errorf("%+v gave %q", c, got.Code)
		}
	}
}

// Backends pass a ticket on unread, to a levada.claim that may be a later release's.
func TestATicketKeepsItsSpelling(t *testing.T) {
	plain := Ticket{Client: "a:b", Issued: time.Unix(9, 0), ID: 3, Settled: 2, Owner: "me", MostRows: 5}
	full := plain
	full.Origin, full.History, full.Ledger = "run.4", 7, 8
	if plain.String() != "3:2:9:5/me:a:b" || full.String() != "7.8@3:2:9:5/me/run.4:a:b" {
		t.Errorf("the tickets are %s and %s", plain, full)
	}
}
