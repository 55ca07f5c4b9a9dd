package gateway

import (
	"net/http"
	"testing"
)

func TestASignedOutClientCannotChooseItsAccount(t *testing.T) {
	for _, c := range []struct {
		proxies   int
		forwarded []string
		want      string
	}{
		{0, []string{"1.1.1.1"}, "10.0.0.1"},
		{1, nil, "10.0.0.1"},
		{1, []string{"6.6.6.6, 1.1.1.1"}, "1.1.1.1"},
		{1, []string{"6.6.6.6", "1.1.1.1:4000"}, "1.1.1.1"},
		{2, []string{"6.6.6.6, ::ffff:1.1.1.1, 10.0.0.2"}, "1.1.1.1"},
		{1, []string{"2001:db8:0:1ff:1:2:3:4"}, "2001:db8:0:100::"},
	} {
		r := &http.Request{RemoteAddr: "10.0.0.1:5000", Header: http.Header{"X-Forwarded-For": c.forwarded}}
		s := credentials{who: signedOutIdentity, source: sourceOf(r, c.proxies)}
		if got := s.account(); got != "signed out at "+c.want {
			t.Errorf("%q behind %d proxies is charged to %q", c.forwarded, c.proxies, got)
		}
	}
}
