package peer

import (
	"context"
	"crypto/x509"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const lookupTime = 2 * time.Second

// reachable returns the address by which other nodes can reach a listener, and if there is TLS, trust it.
func reachable(listening *net.TCPAddr, config Config) string {
	host := listening.IP.String()
	if listening.IP.IsUnspecified() {
		if host = config.Name; host == "" {
			bus := config.Bus()
			host = addressTowards(bus.LocalAddr(), bus.Servers())
		}
	}
	if config.TLS != nil && config.TLS.Certificates[0].Leaf != nil {
		own, _ := os.Hostname() // it is only one of the candidates
		host = certifiedName(config.TLS.Certificates[0].Leaf, []string{host, config.Name, own}, isThisMachine)
	}
	return net.JoinHostPort(host, strconv.Itoa(listening.Port))
}

// addressTowards returns the address by which this machine reaches the log's servers. The one that it is connected to
// may be on this machine, and its address for that means nothing to another.
func addressTowards(connected string, servers []string) string {
	host, _, err := net.SplitHostPort(connected)
	if err == nil && !net.ParseIP(host).IsLoopback() {
		return host
	}
	for _, server := range servers {
		if u, err := url.Parse(server); err == nil {
			if source := sourceFor(u.Hostname()); source != nil && !source.IsLoopback() {
				return source.String()
			}
		}
	}
	if err != nil {
		host, _ = os.Hostname()
	}
	return host
}

// sourceFor returns the address from which this machine would send to a host, or nil. Nothing is sent there.
func sourceFor(host string) net.IP {
	conn, err := net.DialTimeout("udp", net.JoinHostPort(host, "9"), lookupTime)
	if err != nil {
		return nil
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).IP
}

// certifiedName returns the first of some names for this machine that a certificate is good for, or else the
// certificate's own name for it. If the certificate has none, it returns the first, and the other nodes then say what
// is wrong with that.
func certifiedName(leaf *x509.Certificate, names []string, isThisMachine func(name string) bool) string {
	isWildcard := func(name string) bool { return strings.HasPrefix(name, "*") }
	own := slices.DeleteFunc(slices.Clone(leaf.DNSNames), isWildcard)
	for _, ip := range leaf.IPAddresses {
		own = append(own, ip.String())
	}
	isCertified := func(name string) bool { return name != "" && leaf.VerifyHostname(name) == nil }
	if i := slices.IndexFunc(names, isCertified); i >= 0 {
		return names[i]
	}
	// Many certificates are also for localhost, which would lead every other machine to itself.
	afar := slices.DeleteFunc(slices.Clone(own), IsLoopback)
	if i := slices.IndexFunc(afar, isThisMachine); i >= 0 {
		return afar[i]
	} else if len(afar) == 1 { // others may know this machine by an address that it does not have
		return afar[0]
	} else if len(own) > len(afar) && IsLoopback(names[0]) {
		return own[slices.IndexFunc(own, IsLoopback)]
	}
	return names[0]
}

// IsLoopback reports whether a host means the same machine wherever it is used.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func isThisMachine(name string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTime)
	defer cancel()
	found, _ := net.DefaultResolver.LookupIP(ctx, "ip", name) // a name that leads nowhere is not this machine's
	own, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(found, func(ip net.IP) bool {
		return ip.IsLoopback() || slices.ContainsFunc(own, func(a net.Addr) bool {
			network, ok := a.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		})
	})
}
