package changelog

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
)

// The host is a name, or an address with IPv6 in brackets.
var carrierPattern = regexp.MustCompile(`^([\w.-]+|\[[\w:.%]+\])(?::(\d{1,5}):(\d{1,5}))?$`)

// HostOf returns the host of a carrier that Carried has taken, without the brackets of an IPv6 address.
func HostOf(carrier string) string {
	parts := carrierPattern.FindStringSubmatch(strings.TrimSpace(carrier))
	if parts == nil {
		return ""
	}
	return strings.Trim(parts[1], "[]")
}

// Carried describes a log whose servers run inside nodes. Each carrier is HOST or HOST:PORT:PORT, and self is this node's
// entry. It returns the URLs of all the servers, and the addresses of this node's.
func Carried(carriers []string, self string) (urls string, own ServerConfig, _ error) {
	var all []string
	for _, carrier := range carriers {
		carrier = strings.TrimSpace(carrier)
		parts := carrierPattern.FindStringSubmatch(carrier)
		if parts == nil {
			return "", own, fmt.Errorf("--cluster: write %q as HOST, or as HOST:PORT:PORT in place of the ports 4222 and 6222", carrier)
		}
		host, port, routePort := parts[1], cmp.Or(parts[2], "4222"), cmp.Or(parts[3], "6222")
		url := "nats://" + host + ":" + port
		if slices.Contains(all, url) {
			return "", own, fmt.Errorf("--cluster has %s twice: give nodes on one machine their own ports, as HOST:PORT:PORT", carrier)
		}
		all, own.Routes = append(all, url), append(own.Routes, host+":"+routePort)
		if carrier == strings.TrimSpace(self) {
			if host != "localhost" && !net.ParseIP(strings.Trim(host, "[]")).IsLoopback() {
				host = "" // others may know this machine by an address that it does not have
			}
			own.Name, own.Listen, own.RouteListen = carrier, host+":"+port, host+":"+routePort
		}
	}
	switch {
	case len(all) < 3:
		return "", own, fmt.Errorf("--cluster names %d nodes, and the log needs three to outlive one", len(all))
	case own.Name == "":
		return "", own, fmt.Errorf("--name must say which of --cluster this node is, and %q is none of them; "+
			"a further node takes --log %s instead", self, strings.Join(all, ","))
	}
	return strings.Join(all, ","), own, nil
}
