package write

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/url"
	"testing"
)

// The first installation's connection goes silent while it has the lock, and Postgres never sees it close (G402).
func TestASilentInstallationHoldsUpNoOther(t *testing.T) {
	f := newFixture(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	proxied, err := url.Parse(f.url)
	must(err)
	server, err := net.Dial("tcp", proxied.Host)
	must(err)
	defer server.Close()
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer proxy.Close()
	proxied.Host = proxy.Addr().String()

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	go func() {
		client, err := proxy.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		go func() { _, _ = io.Copy(client, server) }()
		for data := make([]byte, 1<<16); err == nil; {
			var n int
			if n, err = client.Read(data); bytes.Contains(data[:n], []byte("levada.claim(text)")) {
				giveUp()
				return
			}
			_, _ = server.Write(data[:n])
		}
	}()
	if err := Install(ctx, proxied.String()); ctx.Err() == nil {
		t.Fatalf("the connection did not go silent: %v", err)
	}
	must(Install(t.Context(), f.url))
}
