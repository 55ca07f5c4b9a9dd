package run

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

var (
	bindLine    = regexp.MustCompile(`(?m)^ *bind .*$`)
	serverLines = regexp.MustCompile(`(?m)(^ *server .*\n)+`)
)

// startHAProxy runs a configuration like examples/haproxy's in front of the nodes, and gives the clients only its address.
func (r *runner) startHAProxy(ctx context.Context, nodes []string) (stop func(), err error) {
	config, err := os.ReadFile(r.HAProxy)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	var servers strings.Builder
	for i, addr := range nodes {
		fmt.Fprintf(&servers, "    server node%d %s\n", i, addr)
	}
	config = serverLines.ReplaceAllLiteral(bindLine.ReplaceAllLiteral(config, []byte("    bind fd@3")), []byte(servers.String()))
	file := filepath.Join(r.dir, "haproxy.cfg")
	if err := os.WriteFile(file, config, 0o644); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	proxy := exec.CommandContext(ctx, cmp.Or(os.Getenv("LEVADA_HAPROXY"), "haproxy"), "-db", "-f", file)
	proxy.Stderr, proxy.ExtraFiles = os.Stderr, []*os.File{socket}
	if err := proxy.Start(); err != nil {
		cancel()
		return nil, fmt.Errorf("name HAProxy's program in LEVADA_HAPROXY: %w", err)
	}
	r.plan.Nodes = []string{listener.Addr().String()}
	return func() { cancel(); _ = proxy.Wait() }, nil
}
