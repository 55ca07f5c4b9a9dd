package e2e

import (
	"crypto/x509"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// offerToANewNode starts the manual's cluster, with a name for its hosts, and gives one node an empty folder. It
// returns what that node then says of another's copy.
func offerToANewNode(t *testing.T, host string, flags ...string) string {
	w := start(t, bank, devcluster.Options{CarriedLog: true, Nodes: 3, Tune: func(p *devcluster.Process) {
		for _, flag := range []string{"--cluster", "--name"} {
			value := &p.Args[slices.Index(p.Args, flag)+1]
			*value = strings.ReplaceAll(*value, "127.0.0.1", host)
		}
		p.Args = append(append(p.Args, "--peer-listen", ":0"), flags...) // as with the default --listen
	}})
	node := w.Nodes[2]
	w.must(node.Wipe())
	said := len(node.Output())
	w.must(node.Start())
	var offers []string
	w.until("it has tried another node", func() bool {
		offers = find(node.Output()[said:], `msg="((?:took a|no) checkpoint.*)`)
		return len(offers) > 0
	})
	return offers[0]
}

func TestNodesReachEachOtherWithCertificatesForTheirNames(t *testing.T) {
	flags := certificateOf(t, x509.Certificate{DNSNames: []string{"localhost"}})
	if said := offerToANewNode(t, "localhost", flags...); !strings.HasPrefix(said, "took") {
		t.Errorf("a node distrusts its peer: %s", said)
	}
}

// Debian gives a machine's own name a loopback address, so its connection to its own log comes from 127.0.0.1.
func TestANodeIsReachedByItsNameAndNotByTheAddressFromWhichItDials(t *testing.T) {
	const name = "127.0.1.1"
	listener, err := net.Listen("tcp", name+":0")
	if err != nil {
		t.Skip(err)
	}
	listener.Close()
	if said := offerToANewNode(t, name); !strings.Contains(said, "from=http://"+name+":") {
		t.Errorf("a node is offered by an address that is not its name: %s", said)
	}
}
