package peer

import (
	"crypto/x509"
	"net"
	"testing"
)

func TestANodeNamesItselfAsItsCertificateDoes(t *testing.T) {
	const address, hostname = "10.0.0.2", "b"
	for want, leaf := range map[string]x509.Certificate{
		address:            {DNSNames: []string{"b.example.com"}, IPAddresses: []net.IP{net.ParseIP(address)}},
		hostname:           {DNSNames: []string{"a", "b", "c"}},
		"b.example.com":    {DNSNames: []string{"localhost", "a.example.com", "b.example.com"}},
		"outside.nat.test": {DNSNames: []string{"localhost", "*.example.com", "outside.nat.test"}},
	} {
		isThisMachine := func(name string) bool { return name == "b.example.com" || name == "localhost" }
		if got := certifiedName(&leaf, []string{address, "", hostname}, isThisMachine); got != want {
			t.Errorf("with a certificate for %v, it is %s, and not %s", leaf.DNSNames, got, want)
		}
	}
	local := &x509.Certificate{DNSNames: []string{"localhost"}}
	for own, want := range map[string]string{address: address, "127.0.0.1": "localhost"} {
		if got := certifiedName(local, []string{own}, func(string) bool { return true }); got != want {
			t.Errorf("at %s, with a certificate for localhost, it is %s", own, got)
		}
	}
}

func TestANodeIsReachedWhereItReachesTheLog(t *testing.T) {
	for connected, want := range map[string]string{"10.0.0.2:5000": "10.0.0.2", "127.0.0.1:5000": "127.0.0.1"} {
		if got := addressTowards(connected, []string{"nats://127.0.0.1:4222"}); got != want {
			t.Errorf("connected from %s, it is at %s", connected, got)
		}
	}
}
